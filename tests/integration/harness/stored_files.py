"""Where the files of a dataset are listed and stored."""

from pathlib import Path

from harness.api import Api, configure_coordinator
from harness.waiting import wait_until


def get_condition(cluster, name="data"):
    dataset = cluster.list_datasets()[name]
    return dataset["health"], dataset["tolerated_loss_count"]


def list_locations(cluster, name="data"):
    """Returns the replicas of each data file, as `manifest` prints them."""
    partitions = cluster.run_json("manifest", name)["partitions"]
    return [file["locations"] for partition in partitions for file in partition["files"]]


def list_data_files(cluster, node_pattern="*"):
    return sorted(cluster.directory.glob(f"worker-{node_pattern}/disk-*/data/*/*.dat"))


def list_missing_paths(cluster, name="data"):
    paths = [Path(location["path"]) for locations in list_locations(cluster, name) for location in locations]
    return [path for path in paths if not path.exists()]


def get_node_index(location):
    return int(location["worker"].removeprefix("worker-"))


def acquire_lease(cluster):
    """Returns a function that releases the lease."""
    lease_id = Api(cluster).call("POST", "/v1/datasets/data/leases")["lease_id"]
    return lambda: Api(cluster).call("DELETE", f"/v1/leases/{lease_id}")


def fill_disk(cluster, node_index, disk_index):
    cluster.set_disk_fault(node_index, disk_index, "no_space")
    wait_until(
        lambda: int(cluster.list_nodes()[f"worker-{node_index}"]["disks"][disk_index]["available_bytes"]) == 0,
        "the disk is full",
    )


def set_repair_delay(cluster, repair_delay):
    configure_coordinator(cluster, repair_delay=repair_delay)
    cluster.restart("coordinator", 0)


def wait_for_repair_job(cluster):
    """Returns the ID of a repair, once one has been submitted."""
    return wait_until(
        lambda: [job["job_id"] for job in cluster.run_json("jobs")["jobs"] if job["kind"] == "repair"],
        "a repair exists",
    )[0]


def count_read_bytes(status):
    """Returns what the disks have read for the job of `status`, in the term of the current leader."""
    return sum(int(disk["bytes_read"]) for node in status.get("nodes", []) for disk in node["disks"])


def wait_for_phase(cluster, job_id, phase):
    cluster.wait_for_status(job_id, lambda status: status["phase"] == phase, f"phase={phase}")
