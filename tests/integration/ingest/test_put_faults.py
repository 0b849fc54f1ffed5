"""A put with replicas outlasts faults that follow each other, and keeps its protection."""

from harness.puts import start_stream_put
from harness.records import make_records
from harness.waiting import wait_until

CHUNK = make_records(20_000)


def test_put_uses_a_worker_again_after_its_restart(start_cluster):
    cluster = start_cluster(nodes=2, disks=1)
    client = start_stream_put(cluster, "data", "upload")

    def upload_until_stored(node_index, file_count):
        disk = cluster.list_disks(node_index)[0]

        def write_chunk():
            client.process.stdin.write(CHUNK)
            return len(list(disk.glob("data/*/*.dat"))) >= file_count

        wait_until(write_chunk, f"worker {node_index} has {file_count=}")

    upload_until_stored(0, file_count=1)
    cluster.kill("worker", 0)
    upload_until_stored(1, file_count=len(cluster.list_managed_files()) + 2)
    cluster.start()
    upload_until_stored(0, file_count=len(list(cluster.list_disks(0)[0].glob("data/*/*.dat"))) + 1)
    client.wait()
    cluster.run("verify", "data")


def test_new_leader_continues_a_put_although_a_target_is_down(start_cluster):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="2s")
    client = start_stream_put(cluster, "data", "upload", "--replicas", 3)
    cluster.kill_workers_and_wait(1)
    cluster.kill("coordinator", 0)
    cluster.start_process("coordinator", 0)
    client.wait(stdin_bytes=CHUNK)
    assert cluster.list_datasets()["data"]["replica_count"] == 3
