"""A dataset that survives the loss of a rack is replaced only by one that does too."""

import pytest
from harness.api import Api
from harness.program import EXIT_FAILED, EXIT_REFUSED
from harness.puts import hold_upload_reservation
from harness.records import assert_same_records, make_records, sort_records
from harness.small_disks import set_free_space, use_small_disks
from harness.stored_files import wait_for_phase
from harness.waiting import wait_until

RECORDS = make_records(100_000)
MERGE = ["sort", "history", "history", "--replace"]


@pytest.fixture
def start_with_history(start_cluster):
    def start_racks(nodes, racks):
        cluster = start_cluster(nodes=nodes, racks=racks, disks=1, memory="64MiB", failure_timeout="3s")
        cluster.put_bytes("history", RECORDS)
        assert survives_rack_loss(cluster)
        return cluster

    return start_racks


def survives_rack_loss(cluster):
    return cluster.list_datasets()["history"]["survives_rack_loss"]


def prepare_replacement(cluster, command, records=RECORDS):
    """Writes the input of `command`, and returns its arguments."""
    path = cluster.write_import_file(0, 0, "feed", records) if command in ("put", "import") else None
    sources = {"sort": ["history"], "put": [path], "generate": ["--records", len(records) // 100],
               "import": ["--glob", "feed", "--worker", "worker-0"]}
    return [command, "history", *sources[command], "--replace"]


def assert_refused_early(cluster, arguments, cause):
    assert cause in cluster.run(*arguments, "--job-id", "refused", expected_exit_code=EXIT_REFUSED).stderr
    assert not {"exchange", "generate", "upload", "copy", "commit"} & set(
        cluster.run_json("status", "refused").get("phases", {}))


@pytest.mark.parametrize("nodes, racks", [(12, 4), (10, 2)])
def test_merge_survives_a_rack_in_a_cluster_with_few_racks(start_with_history, nodes, racks):
    cluster = start_with_history(nodes, racks)
    cluster.run("sort", "history", "history", "--replace")
    cluster.kill_workers_and_wait(*range(1, nodes, racks))
    assert_same_records(cluster.get_bytes("history"), sort_records(RECORDS))


def test_repair_keeps_the_rack_protection_of_a_replacement(start_with_history):
    cluster = start_with_history(12, 4)
    cluster.run("sort", "history", "history", "--replace")
    cluster.kill_workers_and_wait(5)
    cluster.run("repair")
    assert survives_rack_loss(cluster)


@pytest.mark.parametrize("is_repaired", [True, False])
def test_replacement_keeps_rack_protection(start_with_history, is_repaired):
    cluster = start_with_history(17, 8)
    cluster.kill_workers_and_wait(5)
    if is_repaired:
        cluster.run("repair")
    cluster.run("sort", "history", "history", "--replace")
    assert survives_rack_loss(cluster)
    cluster.kill_workers_and_wait(0, 8, 16)
    assert_same_records(cluster.get_bytes("history"), sort_records(RECORDS))


@pytest.mark.parametrize("command", ["put", "generate", "import"])
@pytest.mark.parametrize("nodes, racks, protection", [(12, 4, "--parity"), (4, 2, "--replicas=2")])
def test_loaded_replacement_survives_a_rack_while_a_worker_is_down(
    start_with_history, command, nodes, racks, protection
):
    cluster = start_with_history(nodes, racks)
    cluster.kill_workers_and_wait(1)
    cluster.run(*prepare_replacement(cluster, command), protection)
    assert survives_rack_loss(cluster)
    cluster.run("verify", "history")


@pytest.mark.parametrize("state", ["down", "draining"])
def test_replicas_of_a_merge_cross_two_racks_that_have_become_unequal(start_with_history, state):
    cluster = start_with_history(4, 2)
    if state == "down":
        cluster.kill_workers_and_wait(3)
    else:
        cluster.run("sort", "history", "history", "--replace", "--replicas", 2)
        cluster.run("nodes", "drain", "worker-3")
    cluster.run("sort", "history", "history", "--replace", "--replicas", 2)
    assert survives_rack_loss(cluster)


def test_merge_during_a_drain_does_not_leave_one_copy(start_with_history):
    cluster = start_with_history(2, 2)
    cluster.run("nodes", "drain", "worker-1")
    result = cluster.run("sort", "history", "history", "--replace", "--replicas", 2, expected_exit_code=EXIT_REFUSED)
    assert "would replace dataset history" in result.stderr and survives_rack_loss(cluster)


def test_merge_during_a_drain_does_not_leave_one_copy_without_racks(start_cluster):
    cluster = start_cluster(nodes=2, disks=1)
    cluster.put_bytes("history", RECORDS)
    cluster.run("nodes", "drain", "worker-1")
    result = cluster.run(*MERGE, "--replicas", 2, expected_exit_code=EXIT_FAILED)
    assert "would replace dataset history" in result.stderr
    assert cluster.list_datasets()["history"]["tolerated_loss_count"] == 1


def test_default_put_during_a_drain_gets_its_second_replica_afterwards(start_cluster):
    cluster = start_cluster(nodes=2, racks=2, disks=1)
    cluster.run("nodes", "drain", "worker-1")
    cluster.put_bytes("history", RECORDS)
    cluster.run("nodes", "undrain", "worker-1")
    cluster.run("repair")
    assert survives_rack_loss(cluster)


def test_request_for_one_copy_ends_the_protection(start_with_history):
    cluster = start_with_history(4, 2)
    cluster.run("sort", "history", "history", "--replace", "--replicas", 1)
    assert not survives_rack_loss(cluster)


def test_merge_outlasts_a_drain_that_lets_parity_survive_a_rack(start_cluster):
    cluster = start_cluster(nodes=6, disks=1, threads=1)
    cluster.stop()
    for index, rack in enumerate("aaabbc"):
        cluster.configure("worker", index, rack=rack)
    cluster.start()
    checksum = cluster.run_json("generate", "history", "--records", 200_000)["checksum"]
    cluster.throttle_workers("1MB/s")
    cluster.run("sort", "history", "history", "--replace", "--job-id", "merge", "--detach")
    wait_for_phase(cluster, "merge", "exchange")
    cluster.run("nodes", "drain", "worker-2")
    cluster.throttle_workers("1GB/s")
    cluster.run("wait", "merge")
    assert cluster.run_json("verify", "history")["checksum"] == checksum


def start_with_locations(start_cluster, racks, failure_domains=""):
    cluster = start_cluster(nodes=len(racks), disks=1, memory="64MiB", failure_timeout="3s")
    cluster.stop()
    for index, rack in enumerate(racks):
        cluster.configure("worker", index, rack=rack)
    for index, failure_domain in enumerate(failure_domains):
        cluster.configure("worker", index, failure_domain=failure_domain)
    cluster.start()
    return cluster


def test_replacement_may_have_fewer_replicas_while_a_rack_is_down(start_with_history):
    cluster = start_with_history(6, 2)
    cluster.run("sort", "history", "history", "--replace", "--replicas", 3)
    cluster.kill_workers_and_wait(1, 3, 5)
    cluster.run("repair")
    cluster.run("sort", "history", "history", "--replace", "--replicas", 2)


@pytest.mark.parametrize("replica_count", [2, 3])
def test_merge_keeps_replicas_if_failure_domains_span_racks(start_cluster, replica_count):
    cluster = start_with_locations(start_cluster, "aaaaabbbbb", "pqrstpqrst")
    cluster.put_bytes("history", RECORDS, "--replicas", replica_count)
    assert_refused_early(cluster, [*MERGE, "--parity"], "each failure_domain to lie in one rack")
    cluster.run(*MERGE)
    assert cluster.list_datasets()["history"]["tolerated_loss_count"] == replica_count - 1
    cluster.kill_workers_and_wait(*range(5))
    assert_same_records(cluster.get_bytes("history"), sort_records(RECORDS))


def test_merge_keeps_replicas_through_a_failover_during_its_sample(start_cluster):
    cluster = start_with_locations(start_cluster, "aaaaabbbbb", "pqrstpqrst")
    cluster.run("generate", "history", "--records", 400_000)
    cluster.throttle_workers("1kB/s")
    cluster.run(*MERGE, "--job-id", "merge", "--detach")
    wait_for_phase(cluster, "merge", "sample")
    cluster.kill("coordinator", 0)
    cluster.throttle_workers("1GB/s")
    cluster.start_process("coordinator", 0)
    cluster.run("wait", "merge")
    assert survives_rack_loss(cluster)


def test_merge_keeps_replicas_while_a_rack_is_down_if_failure_domains_span_racks(start_cluster):
    cluster = start_with_locations(start_cluster, "aaaaabbbbb", "pqrstpqrst")
    cluster.put_bytes("history", RECORDS)
    cluster.kill_workers_and_wait(*range(5, 10))
    cluster.run(*MERGE)
    cluster.start()
    cluster.run("repair")
    assert survives_rack_loss(cluster)


def test_merge_beside_a_worker_without_a_rack_succeeds_if_any_placement_survives(start_cluster):
    cluster = start_with_locations(start_cluster, [*"abcde", None])
    cluster.put_bytes("history", RECORDS, "--parity")
    cluster.run(*MERGE)
    assert_same_records(cluster.get_bytes("history"), sort_records(RECORDS))


def test_first_replacement_keeps_rack_protection_after_one_rack_has_grown(start_cluster):
    cluster = start_with_locations(start_cluster, "aabbaa")
    for index in (4, 5):
        cluster.run("nodes", "drain", f"worker-{index}")
    cluster.put_bytes("history", RECORDS)
    for index in (4, 5):
        cluster.run("nodes", "undrain", f"worker-{index}")
    assert survives_rack_loss(cluster)
    cluster.run(*MERGE)
    assert survives_rack_loss(cluster)


def assert_merge_survives_rack_a(cluster, racks, *options, records=RECORDS):
    cluster.run(*MERGE, *options)
    assert survives_rack_loss(cluster)
    cluster.kill_workers_and_wait(*(index for index, rack in enumerate(racks) if rack == "a"))
    assert_same_records(cluster.get_bytes("history"), sort_records(records))


def change_racks(cluster, racks):
    cluster.stop()
    for index, rack in enumerate(racks):
        cluster.configure("worker", index, rack=rack)
    cluster.start()


@pytest.mark.parametrize("racks", ["aabbaaaaa", [*"aabb", *[None] * 5]], ids=["large-rack", "no-racks"])
@pytest.mark.parametrize("is_repaired", [False, True], ids=["loaded", "repaired"])
def test_first_replacement_after_new_workers_keeps_rack_protection_or_is_refused(start_cluster, racks, is_repaired):
    cluster = start_with_locations(start_cluster, [None] * 9 if is_repaired else racks)
    for index in range(4, 9):
        cluster.run("nodes", "drain", f"worker-{index}")
    cluster.put_bytes("history", RECORDS)
    if is_repaired:
        change_racks(cluster, racks if racks[-1] else "aabbaaaaa")
        cluster.run("repair")
        change_racks(cluster, racks)
    for index in range(4, 9):
        cluster.run("nodes", "undrain", f"worker-{index}")
    if racks[-1] is None:
        assert_refused_early(cluster, MERGE, "no rack")
    else:
        assert_merge_survives_rack_a(cluster, racks)


@pytest.mark.parametrize("is_drained", [False, True], ids=["outage", "drain"])
def test_dataset_written_without_a_part_of_a_large_rack_can_be_replaced(start_cluster, is_drained):
    cluster = start_with_locations(start_cluster, "aaaab")
    drained_workers = [f"worker-{index}" for index in (1, 2, 3) if is_drained]
    for worker in drained_workers:
        cluster.run("nodes", "drain", worker)
    if not is_drained:
        cluster.kill_workers_and_wait(1, 2, 3)
    cluster.put_bytes("history", RECORDS)
    cluster.start()
    for worker in drained_workers:
        cluster.run("nodes", "undrain", worker)
    cluster.run(*MERGE)
    assert_same_records(cluster.get_bytes("history"), sort_records(RECORDS))


@pytest.mark.parametrize("protection", ["--replicas=2", "--parity"])
@pytest.mark.parametrize("racks, down_indexes", [("aabbaaaa", range(4, 8)), ("aaaab", range(1, 4))])
def test_dataset_written_during_an_outage_in_a_large_rack_stays_protected(
        start_cluster, racks, down_indexes, protection):
    cluster = start_with_locations(start_cluster, racks)
    cluster.kill_workers_and_wait(*down_indexes)
    cluster.put_bytes("history", RECORDS)
    assert survives_rack_loss(cluster)
    cluster.start()
    assert_merge_survives_rack_a(cluster, racks, protection)


@pytest.mark.parametrize("racks", ["aaab", "aaaaab"])
def test_repair_keeps_the_rack_protection_of_parity_that_was_written_during_an_outage(start_cluster, racks):
    """The automatic repair can start between the returns of the two workers."""
    cluster = start_with_locations(start_cluster, racks)
    cluster.kill_workers_and_wait(*range(1, len(racks) - 1))
    cluster.put_bytes("history", RECORDS[:2_000_000], "--parity")
    assert survives_rack_loss(cluster)
    cluster.start()
    cluster.run("repair")
    assert survives_rack_loss(cluster), "the repair has lost the protection"


@pytest.fixture
def cluster_with_large_rack(start_cluster):
    """With this much memory, a small job uses only two workers, of different racks."""
    cluster = start_cluster(nodes=5, disks=1, memory="4GiB")
    change_racks(cluster, "aaaab")
    cluster.put_bytes("history", RECORDS[:1000])
    if not survives_rack_loss(cluster):
        pytest.fail("the history does not survive a rack before its replacement")
    return cluster


def test_small_dataset_beside_a_large_rack_can_be_replaced(cluster_with_large_rack):
    cluster_with_large_rack.run(*MERGE)


def test_small_dataset_beside_a_large_rack_stays_protected(cluster_with_large_rack):
    cluster_with_large_rack.run("generate", "history", "--records", 500_000, "--replace")
    assert survives_rack_loss(cluster_with_large_rack)


def test_merge_has_parity_if_each_failure_domain_is_several_racks(start_cluster):
    cluster = start_with_locations(start_cluster, "abcdefghij", "ppqqrrsstt")
    cluster.put_bytes("history", RECORDS)
    cluster.run(*MERGE)
    assert survives_rack_loss(cluster) and cluster.list_datasets()["history"]["tolerated_loss_count"] == 2


def test_rack_protection_returns_after_a_merge_during_a_drain(start_with_history):
    cluster = start_with_history(7, 2)
    cluster.run(*MERGE)
    for worker in ("worker-1", "worker-3", "worker-5"):
        cluster.run("nodes", "drain", worker)
    # Once it has lost its files on these workers, the history survives no rack.
    cluster.kill_workers_and_wait(1, 3, 5)
    cluster.run("repair")
    assert not survives_rack_loss(cluster)
    assert "rack_protection_missing" in cluster.run_json(*MERGE)["counters"]
    cluster.start()
    for worker in ("worker-1", "worker-3", "worker-5"):
        cluster.run("nodes", "undrain", worker)
    cluster.run("repair")
    assert survives_rack_loss(cluster)


def restart_in_racks(cluster, racks):
    """An empty string in `racks` removes the setting."""

    def list_outdated_indexes():
        nodes = cluster.list_nodes().values()
        return [index for index, node in enumerate(nodes) if node.get("rack", "") != racks[index]]

    for index in list_outdated_indexes():
        cluster.kill("worker", index)
        cluster.configure("worker", index, rack=racks[index] or None)
    cluster.start()
    wait_until(lambda: not list_outdated_indexes(), "the workers have registered their racks")


@pytest.mark.parametrize("command", ["sort", "put", "generate", "import"])
@pytest.mark.parametrize("is_first_replacement", [True, False])
def test_replacement_is_refused_while_a_worker_has_no_rack(start_cluster, command, is_first_replacement):
    cluster = start_with_locations(start_cluster, "aaabbb")
    cluster.put_bytes("history", RECORDS)
    if not is_first_replacement:
        cluster.run(*MERGE)
    arguments = [*prepare_replacement(cluster, command), "--parity"]
    restart_in_racks(cluster, [*"aaabb", ""])
    assert_refused_early(cluster, arguments, "worker worker-5 has no rack")
    restart_in_racks(cluster, "aaabbb")
    cluster.run(*arguments)
    assert survives_rack_loss(cluster)


@pytest.mark.parametrize("protection", ["--replicas=2", "--parity"])
def test_merge_survives_a_rack_while_a_drain_leaves_one_large_rack(start_cluster, protection):
    cluster = start_with_locations(start_cluster, "aaaabbbb")
    # The history has no file on the draining workers, so no repair changes it.
    for index in (1, 2, 3, 5, 6, 7):
        cluster.run("nodes", "drain", f"worker-{index}")
    cluster.put_bytes("history", RECORDS)
    for index in (1, 2, 3):
        cluster.run("nodes", "undrain", f"worker-{index}")
    assert_merge_survives_rack_a(cluster, "aaaabbbb", protection)


def test_rack_protection_returns_with_the_rack_settings(start_cluster):
    cluster = start_with_locations(start_cluster, "aaabbb")
    cluster.put_bytes("history", RECORDS)
    cluster.run(*MERGE)
    restart_in_racks(cluster, [""] * 6)
    assert "rack_protection_missing" in cluster.run_json(*MERGE)["counters"]
    restart_in_racks(cluster, "aaabbb")
    cluster.run("repair")
    assert survives_rack_loss(cluster)


@pytest.fixture
def small_cluster(start_cluster):
    """The workers with odd indexes are one of two racks."""
    with use_small_disks(start_cluster(nodes=6, racks=2, disks=1, memory="64MiB")) as cluster:
        cluster.put_bytes("history", RECORDS)
        yield cluster


@pytest.mark.parametrize("command", ["sort", "put", "generate", "import"])
def test_replacement_is_refused_if_a_rack_is_full(small_cluster, command):
    arguments = prepare_replacement(small_cluster, command)
    set_free_space(small_cluster, 500_000, worker_indexes=[1, 3, 5])
    assert_refused_early(small_cluster, [*arguments, "--parity"], "not enough disk space")
    if command == "sort":
        small_cluster.run(*arguments, "--dry-run", expected_exit_code=EXIT_REFUSED)


@pytest.mark.parametrize("command", ["sort", "generate"])
def test_replacement_waits_for_the_space_that_a_put_has_reserved_in_one_rack(small_cluster, tmp_path, command):
    """Each worker has to reserve 80 MB for the two replicas of the put, which is cancelled."""
    arguments = [*prepare_replacement(small_cluster, command, RECORDS * 12), "--parity"]
    set_free_space(small_cluster, 90e6, worker_indexes=[1, 3, 5])
    with hold_upload_reservation(small_cluster, tmp_path, RECORDS * 24):
        small_cluster.run(*arguments, "--job-id", "replacement", "--detach")
        small_cluster.wait_for_status("replacement", lambda status: "space_wait" in status.get("counters", {}),
                                      "the replacement waits for space")
    small_cluster.run("wait", "replacement")
    assert survives_rack_loss(small_cluster)


@pytest.mark.parametrize("command", ["put", "generate", "import"])
def test_load_is_admitted_only_with_space_for_narrow_groups(small_cluster, command):
    """Each worker gets 20 MB of records, and at least as much parity."""
    arguments = [*prepare_replacement(small_cluster, command, RECORDS * 12), "--parity"]
    set_free_space(small_cluster, 35e6)
    assert_refused_early(small_cluster, arguments, "not enough disk space")
    set_free_space(small_cluster, 70e6)
    small_cluster.run(*arguments)
    assert survives_rack_loss(small_cluster)


@pytest.mark.parametrize("command", ["import", "put"])
def test_load_is_refused_early_if_one_rack_lacks_space_for_its_parity(start_cluster, command):
    """Each worker gets 20 MB of records, and at least as much parity."""
    with use_small_disks(start_with_locations(start_cluster, "aaabbb")) as cluster:
        cluster.put_bytes("history", RECORDS)
        arguments = [*prepare_replacement(cluster, command, RECORDS * 12), "--parity"]
        set_free_space(cluster, 44e6, worker_indexes=[3, 4, 5])
        result = cluster.run(*arguments, "--job-id", "load", expected_exit_code=None)
        if result.exit_code != 0:
            assert "encode" not in cluster.run_json("status", "load").get("phases", {})
            assert result.exit_code == EXIT_REFUSED
        assert survives_rack_loss(cluster)


def test_replacement_waits_for_the_space_of_a_rack_beside_a_full_disk(start_cluster):
    with use_small_disks(start_with_locations(start_cluster, "aaaabbb")) as cluster:
        cluster.put_bytes("history", RECORDS * 3)
        arguments = [*prepare_replacement(cluster, "generate", RECORDS * 6), "--replicas", 2]
        set_free_space(cluster, 90e6, worker_indexes=[4, 5, 6])
        set_free_space(cluster, 1e5, worker_indexes=[0])
        request = {"job_id": "other", "put": {"name": "other", "expected_bytes": 245_000_000}}
        Api(cluster).call("POST", "/v1/jobs", request)
        cluster.wait_for_status("other", lambda status: status["state"] == "running", "it has its reservation")
        cluster.run(*arguments, "--job-id", "replacement", "--detach", expected_exit_code=None)
        cluster.wait_for_status("replacement", lambda status: status["state"] != "queued" or status.get("counters"),
                                "the admission is decided")
        cluster.run("cancel", "other")
        cluster.run("wait", "replacement")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the parity of unequal racks exceeds its estimate")
def test_load_on_unequal_racks_is_refused_or_succeeds(start_cluster):
    """Each worker gets 20 MB of records, and one of them 40 MB of parity."""
    with use_small_disks(start_with_locations(start_cluster, "aaabb")) as cluster:
        cluster.put_bytes("history", RECORDS)
        set_free_space(cluster, 57e6)
        status = cluster.run_json("generate", "history", "--records", 1_000_000, "--parity", "--replace",
                                  expected_exit_code=None)
        assert status["state"] == "succeeded" or "generate" not in status.get("phases", {})


def test_parity_is_not_encoded_repeatedly_if_a_rack_has_no_space(small_cluster):
    """A stream has no reservation."""
    set_free_space(small_cluster, 500_000, worker_indexes=[1, 3, 5])
    result = small_cluster.run("put", "history", "-", "--parity", "--replace", "--job-id", "load",
                               stdin_bytes=RECORDS, expected_exit_code=EXIT_REFUSED)
    assert "survives the loss of a rack" in result.stderr
    assert small_cluster.run_json("status", "load")["counters"]["parity_encoded"] == 1
