"""An automatic repair starts whenever it can help, and only then interrupts a scrub."""

from pathlib import Path

from harness.api import Api
from harness.corruption import flip_byte
from harness.records import make_records
from harness.stored_files import get_condition, get_node_index, list_locations, set_repair_delay
from harness.waiting import wait_until

RECORDS = make_records(60_000)
MAX_JOB_COUNT = 1000


def list_repair_states(cluster):
    return [job["state"] for job in cluster.run_json("jobs")["jobs"] if job["kind"] == "repair"]


def test_dataset_is_available_after_its_file_has_returned(start_cluster):
    cluster = start_cluster(nodes=2, disks=1)
    set_repair_delay(cluster, "1s")
    cluster.put_bytes("data", RECORDS, "--replicas", 1)
    location = list_locations(cluster)[0][0]
    path = Path(location["path"])
    wait_until((path.parent / "published").exists, "the dataset is published")
    moved_path = path.rename(cluster.directory / "moved")
    assert cluster.run("get", "data", "-", expected_exit_code=None).exit_code != 0
    wait_until(lambda: "failed" in list_repair_states(cluster), "the automatic repair has failed")
    moved_path.rename(path)
    cluster.restart("worker", get_node_index(location))
    wait_until(lambda: get_condition(cluster) == ("healthy", 0), "the dataset is available")
    cluster.run("verify", "data")


def test_scrub_is_not_restarted_by_the_damage_that_it_finds(start_cluster):
    cluster = start_cluster(nodes=3, disks=1)
    set_repair_delay(cluster, "1s")
    cluster.put_bytes("data", RECORDS * 4)
    flip_byte(list_locations(cluster)[0][0]["path"], 7)
    # Reading the dataset takes longer than repair_delay.
    cluster.throttle_workers("3MB/s")
    counters = cluster.run_json("repair", "--scrub")["counters"]
    assert "scrub_interrupted" not in counters and "replicas_restored" in counters
    assert get_condition(cluster) == ("healthy", 1)


def test_repair_starts_while_the_queue_is_full(start_cluster):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="3s")
    set_repair_delay(cluster, "1s")
    cluster.put_bytes("data", RECORDS)
    cluster.throttle_workers("1kB/s")
    api = Api(cluster)
    request = {"verify": {"name": "data"}}
    for _ in range(MAX_JOB_COUNT):
        api.call("POST", "/v1/jobs", request)
    assert "max_unfinished_job_count" in api.request("POST", "/v1/jobs", request).text
    # Unlike a loss, a drain fails no job, so the queue stays full.
    cluster.run("nodes", "drain", "worker-0")
    wait_until(lambda: list_repair_states(cluster), "a repair is submitted", 30)


def test_reduced_parity_is_repaired_without_the_delay(start_cluster):
    cluster = start_cluster(nodes=4, disks=1, failure_timeout="3s")
    set_repair_delay(cluster, "1h")
    put = cluster.spawn("put", "data", "-", "--parity", "--record-format", "binary")
    wait_until(lambda: cluster.run_json("jobs", "--state", "running")["jobs"], "the put has started")
    for worker in ("worker-2", "worker-3"):
        cluster.run("nodes", "drain", worker)
    put.process.stdin.write(RECORDS)
    put.wait()
    assert get_condition(cluster) == ("degraded", 1)
    for worker in ("worker-2", "worker-3"):
        cluster.run("nodes", "undrain", worker)
    cluster.put_bytes("next", RECORDS)
    wait_until(lambda: get_condition(cluster) == ("healthy", 2), "the next publication has triggered a repair")


def test_preempted_scrub_does_not_block_the_repair_of_a_known_bad_block(start_cluster):
    cluster = start_cluster(nodes=3, disks=1, memory="64MiB")
    set_repair_delay(cluster, "12s")
    cluster.put_bytes("small", make_records(10))
    cluster.run("generate", "data", "--records", 600_000)
    flip_byte(list_locations(cluster)[0][0]["path"], 7)
    cluster.get_bytes("data")
    # The scrub takes 80 s at this rate.
    cluster.throttle_workers("500kB/s")
    cluster.run("repair", "--scrub", "--job-id", "scrub", "--detach")

    def preempt_scrub_and_find_repair():
        if "job_preempted" not in cluster.run_json("status", "scrub").get("counters", {}):
            cluster.run("verify", "small", "--priority", 1, "--deadline", "1ms")
        return len(list_repair_states(cluster)) > 1

    wait_until(preempt_scrub_and_find_repair, "an automatic repair is submitted", 60)
    cluster.throttle_workers("1GB/s")
    wait_until(lambda: get_condition(cluster) == ("healthy", 1), "the dataset is repaired")
