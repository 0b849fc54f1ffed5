"""Racks: emulated and measured uplinks, parity inside and across racks, and the loss of a whole rack."""

import shutil
from collections import Counter

import pytest
from harness.program import EXIT_INVALID_INPUT, run_pipesort
from harness.records import assert_same_records, make_records_with_ties, sort_records
from harness.waiting import wait_until

RECORDS = make_records_with_ties(240_000)
RACK_COUNT = 8
LOST_RACK_INDEX = 3
JOB_ID = "nightly"
WAIT_TIMEOUT_SECONDS = 180
PHASES = ["queued", "sample", "exchange", "merge", "sync"]


def start_racks(start_cluster, nodes, racks=RACK_COUNT, **options):
    return start_cluster(nodes=nodes, racks=racks, disks=1, memory="64MiB", failure_timeout="3s", **options)


def destroy_workers(cluster, indexes):
    for index in indexes:
        cluster.kill("worker", index)
    for index in indexes:
        shutil.rmtree(cluster.list_disks(index)[0])


def destroy_rack(cluster, rack_index=LOST_RACK_INDEX, rack_count=RACK_COUNT):
    destroy_workers(cluster, range(rack_index, len(cluster.list_processes("worker")), rack_count))


def wait_until_down(cluster, worker_count):
    wait_until(
        lambda: sum(node["state"] == "down" for node in cluster.list_nodes().values()) == worker_count,
        f"{worker_count} workers are down",
    )


def survives_rack_loss(cluster, name):
    return cluster.list_datasets()[name]["survives_rack_loss"]


def throttle_uplink(cluster, rack_index, rate):
    cluster.run("cluster", "throttle", "--directory", cluster.directory, "--rack", rack_index,
                "--uplink-bandwidth", rate)


def throttle_links(cluster, rate, indexes=None):
    for index in indexes or range(len(cluster.list_processes("worker"))):
        cluster.throttle_link(index, rate)


def test_links_and_uplinks_are_measured_at_start_and_by_calibrate(start_cluster):
    cluster = start_racks(start_cluster, nodes=6, racks=3, uplink_bandwidth="8MB/s")

    def get_rates(name):
        return [node["hardware"][f"{name}_bytes_per_second"] for node in cluster.list_nodes().values()]

    assert Counter(node["rack"] for node in cluster.list_nodes().values()) == {"rack-0": 2, "rack-1": 2, "rack-2": 2}
    assert all(rate > 0 for rate in get_rates("link"))
    initial_rates = get_rates("uplink")
    assert all(0 < rate < 10e6 for rate in initial_rates)

    throttle_uplink(cluster, 1, "2MB/s")
    throttle_links(cluster, "4MB/s", [0])
    cluster.restart("coordinator", 0)
    assert get_rates("uplink") == initial_rates
    assert b"UPLINK" in cluster.run("calibrate").stdout
    assert 0 < get_rates("uplink")[1] < 3e6 and 0 < get_rates("link")[0] < 6e6

    cluster.restart("worker", 4)
    assert 0 < get_rates("uplink")[4] < 3e6


def test_restarted_worker_is_measured_only_after_the_running_job(start_cluster):
    cluster = start_cluster(nodes=3, disks=1, memory="64MiB")
    cluster.throttle_workers("20kB/s", [0, 1])
    cluster.run("generate", "slow", "--records", 300_000, "--job-id", JOB_ID, "--detach")
    cluster.wait_for_status(JOB_ID, lambda status: status["state"] == "running", "it runs")
    cluster.restart("worker", 2)

    def get_link_rate():
        return cluster.list_nodes()["worker-2"]["hardware"]["link_bytes_per_second"]

    assert get_link_rate() == 0
    cluster.throttle_workers("1GB/s")
    cluster.run("wait", JOB_ID)
    wait_until(get_link_rate, "the link is measured")


def test_measurement_against_a_paused_peer_ends_before_its_failure_timeout(start_cluster):
    cluster = start_cluster(nodes=3, disks=1, memory="64MiB", failure_timeout="600s")
    cluster.pause("worker", 1)
    cluster.restart("worker", 2)
    assert cluster.list_nodes()["worker-2"]["hardware"]["link_bytes_per_second"] == 0
    cluster.resume("worker", 1)
    cluster.run("calibrate")
    assert cluster.list_nodes()["worker-2"]["hardware"]["link_bytes_per_second"] > 0


def test_slow_uplinks_keep_parity_in_racks_that_are_too_few_to_survive_one(start_cluster):
    cluster = start_racks(start_cluster, nodes=20, racks=4, uplink_bandwidth="600kB/s")
    cluster.run("generate", "input", "--records", 120_000, "--replicas", 1)
    for prediction in (cluster.run_json("sort", "input", "output", "--dry-run"), cluster.run_json("plan", "input")):
        assert prediction["is_rack_local"] and prediction["bottleneck"] == "uplink"
    cluster.run("generate", "small", "--records", 10_000, "--replicas", 1)
    assert not cluster.run_json("sort", "small", "output", "--parity", "--dry-run")["is_rack_local"]
    status = cluster.run_json("sort", "input", "output", timeout_seconds=WAIT_TIMEOUT_SECONDS)
    assert "parity_inside_racks" in status["counters"]
    assert "member_evicted" not in status["counters"]
    assert cluster.list_datasets()["output"]["tolerated_loss_count"] == 2


def test_output_behind_slow_uplinks_survives_a_rack_when_the_sort_succeeds(start_cluster):
    cluster = start_racks(start_cluster, nodes=40, uplink_bandwidth="600kB/s")
    cluster.run("generate", "input", "--records", 200_000, "--replicas", 1)
    cluster.run("generate", "output", "--records", 100, "--parity")
    for arguments in (["sort", "input", "other", "--dry-run"], ["plan", "input"]):
        prediction = cluster.run_json(*arguments)
        assert not prediction["is_rack_local"] and prediction["bottleneck"] == "uplink"
    assert not cluster.run_json("sort", "input", "input", "--replace", "--dry-run")["is_rack_local"]
    status = cluster.run_json("sort", "input", "output", "--replace", timeout_seconds=WAIT_TIMEOUT_SECONDS)
    assert survives_rack_loss(cluster, "output")
    assert not {"parity_inside_racks", "member_evicted"} & set(status["counters"])
    assert max(sample["uplink"] for sample in status["utilization"]) > 0
    assert cluster.list_datasets()["output"]["tolerated_loss_count"] == 2

    for rack_index in range(RACK_COUNT):
        throttle_uplink(cluster, rack_index, "0B/s")
    expected_records = sort_records(cluster.get_bytes("input"))
    assert not survives_rack_loss(cluster, "input")
    destroy_rack(cluster)
    assert_same_records(cluster.get_bytes("output"), expected_records)
    wait_until_down(cluster, 5)
    cluster.run("verify", "output", timeout_seconds=WAIT_TIMEOUT_SECONDS)
    cluster.run("export", "output", "out", timeout_seconds=WAIT_TIMEOUT_SECONDS)
    paths = sorted(cluster.directory.glob("worker-*/disk-0/export/out/part-*"), key=lambda path: path.name)
    assert_same_records(b"".join(path.read_bytes() for path in paths), expected_records)


def test_repair_covers_racks_that_were_configured_later_and_again_after_losses(start_cluster):
    cluster = start_cluster(nodes=32, disks=1, memory="64MiB", failure_timeout="3s")
    cluster.run("generate", "input", "--records", 320_000, "--parity")
    expected_records = cluster.get_bytes("input")
    assert "survives_rack_loss" not in cluster.list_datasets()["input"]
    cluster.stop()
    cluster.start(racks=RACK_COUNT)
    cluster.run("repair")
    # The automatic repair can finish before `cluster start` returns.
    job_ids = [job["job_id"] for job in cluster.run_json("jobs", "--kind", "repair")["jobs"]]
    assert any("parity_encoded" in cluster.run_json("status", job_id)["counters"] for job_id in job_ids)
    assert cluster.run("ls").stdout.split()[-1] == b"yes"

    # With one machine down, the other racks have more than an eighth of the workers.
    destroy_workers(cluster, [0])
    wait_until_down(cluster, 1)
    assert not survives_rack_loss(cluster, "input")
    assert cluster.run("ls").stdout.split()[-1] == b"no"
    cluster.run("repair")
    assert survives_rack_loss(cluster, "input")
    destroy_rack(cluster)
    assert_same_records(cluster.get_bytes("input"), expected_records)


@pytest.mark.parametrize("first_phase", ["queued", "exchange", "merge", "sync"])
def test_sort_survives_the_loss_of_a_rack(start_cluster, first_phase):
    cluster = start_racks(start_cluster, nodes=24)
    cluster.put_bytes("input", RECORDS, "--parity")
    assert survives_rack_loss(cluster, "input")
    throttle_links(cluster, "400kB/s")
    cluster.run("sort", "input", "output", "--job-id", JOB_ID, "--detach")
    earlier_phases = PHASES[:PHASES.index(first_phase)]
    cluster.wait_for_status(JOB_ID, lambda status: status["phase"] not in earlier_phases, f"it reaches {first_phase}")
    destroy_rack(cluster)
    throttle_links(cluster, "0B/s")
    cluster.run("wait", JOB_ID, timeout_seconds=WAIT_TIMEOUT_SECONDS)
    assert_same_records(cluster.get_bytes("output"), sort_records(RECORDS))


@pytest.mark.parametrize("rack_count, protection", [(RACK_COUNT, "--parity"), (4, "--replicas=2")])
def test_sort_behind_slow_uplinks_survives_the_loss_of_a_rack(start_cluster, rack_count, protection):
    cluster = start_racks(start_cluster, nodes=5 * rack_count, racks=rack_count, uplink_bandwidth="1MB/s")
    cluster.run("generate", "input", "--records", 50_000 * rack_count, protection)
    expected_records = sort_records(cluster.get_bytes("input"))
    throttle_links(cluster, "400kB/s")
    cluster.run("sort", "input", "output", "--job-id", JOB_ID, "--detach")
    cluster.wait_for_status(JOB_ID, lambda status: status["phase"] not in PHASES[:3], "it merges")
    destroy_rack(cluster, rack_count=rack_count)
    throttle_links(cluster, "0B/s")
    for rack_index in range(rack_count):
        throttle_uplink(cluster, rack_index, "0B/s")
    counters = cluster.run_json("wait", JOB_ID, timeout_seconds=WAIT_TIMEOUT_SECONDS)["counters"]
    assert ("parity_inside_racks" in counters) == (rack_count < RACK_COUNT)
    assert_same_records(cluster.get_bytes("output"), expected_records)


@pytest.mark.parametrize(
    "output, rebooted_rack_count, is_encoded_again", [("output", 4, True), ("history", 4, False), ("history", 7, True)]
)
def test_history_survives_a_rack_although_racks_have_rebooted_during_its_merge(
    start_cluster, output, rebooted_rack_count, is_encoded_again
):
    """Four racks are too few for wide parity groups that survive one, but the round of a replacement then forms narrow
    groups. One rack is too few for any."""
    cluster = start_racks(start_cluster, nodes=24)
    rebooted_indexes = [index for index in range(24) if index % RACK_COUNT < rebooted_rack_count]
    cluster.put_bytes("history", RECORDS[:6_000_000], "--replicas", len(rebooted_indexes) + 1)
    for index in rebooted_indexes:
        cluster.pause("worker", index)
    wait_until_down(cluster, len(rebooted_indexes))
    cluster.throttle_workers("20kB/s")
    cluster.run("sort", "history", output, "--parity", "--replace", "--job-id", JOB_ID, "--detach")
    cluster.wait_for_status(JOB_ID, lambda status: status["phase"] != "queued", "it runs")
    for index in rebooted_indexes:
        cluster.resume("worker", index)
    wait_until_down(cluster, 0)
    cluster.throttle_workers("1GB/s")
    counters = cluster.run_json("wait", JOB_ID, timeout_seconds=WAIT_TIMEOUT_SECONDS)["counters"]
    destroy_rack(cluster, RACK_COUNT - 1)
    assert ("parity_encoded" in counters) == is_encoded_again and "rack_protection_missing" not in counters
    assert_same_records(cluster.get_bytes(output), sort_records(RECORDS[:6_000_000]))


@pytest.mark.parametrize("memory", ["64MiB", "2GiB"], ids=["no reserve", "reserve"])
def test_small_datasets_survive_a_rack_without_a_repair(start_cluster, memory):
    cluster = start_cluster(nodes=24, racks=RACK_COUNT, disks=1, memory=memory)
    for index in range(LOST_RACK_INDEX, 24, RACK_COUNT):
        cluster.write_import_file(index, 0, "part", RECORDS[:100_000])
    cluster.run("import", "input", "--glob", "part", "--parity")
    cluster.run("sort", "input", "output")
    cluster.put_bytes("upload", RECORDS[:400_000], "--parity")
    # With a reserve, each of these jobs chooses a few workers at random.
    for index in range(40):
        cluster.run("generate", f"replicated-{index}", "--records", 100)
    assert all(dataset["survives_rack_loss"] for dataset in cluster.list_datasets().values())
    assert cluster.run_json("jobs", "--kind", "repair")["jobs"] == []


def test_parity_survives_a_rack_although_the_workers_of_one_share_a_host(start_cluster):
    cluster = start_racks(start_cluster, nodes=24)
    cluster.stop()
    for index in range(0, 24, RACK_COUNT):
        cluster.configure("worker", index, failure_domain="host-0")
    cluster.start()
    cluster.put_bytes("input", RECORDS)
    cluster.run("sort", "input", "output")
    assert survives_rack_loss(cluster, "output")
    destroy_rack(cluster)
    assert_same_records(cluster.get_bytes("output"), sort_records(RECORDS))


def test_replicas_lie_in_two_racks(start_cluster):
    cluster = start_racks(start_cluster, nodes=6, racks=2)
    cluster.put_bytes("input", RECORDS)
    cluster.run("sort", "input", "output", "--replicas", 2)
    assert survives_rack_loss(cluster, "input") and survives_rack_loss(cluster, "output")
    destroy_rack(cluster, rack_index=1, rack_count=2)
    assert_same_records(cluster.get_bytes("input"), RECORDS)
    assert_same_records(cluster.get_bytes("output"), sort_records(RECORDS))


@pytest.mark.parametrize(
    "arguments, message",
    [
        ("start --nodes 2 --racks 3", "--racks=3 exceeds --nodes=2"),
        ("start --nodes 2 --uplink-bandwidth 1MB/s", "--uplink-bandwidth needs --racks"),
        ("throttle --node 0", "--link-bandwidth is required"),
        ("throttle --node 0 --link-bandwidth 1MB/s", "--node=0 is no worker"),
        ("throttle --rack 0 --link-bandwidth 1MB/s", "--rack with only --uplink-bandwidth"),
    ],
)
def test_invalid_options_are_refused(tmp_path, arguments, message):
    arguments = ["cluster", *arguments.split(), "--directory", tmp_path]
    assert message in run_pipesort(*arguments, expected_exit_code=EXIT_INVALID_INPUT).stderr
