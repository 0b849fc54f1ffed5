"""A cluster whose memory is held by a slow job, so that the jobs that need memory stay unfinished."""


def start_idle_cluster(start_cluster, nodes=2):
    return start_cluster(nodes=nodes, disks=1, disk_bandwidth="500MB/s")


def start_blocking_job(cluster):
    cluster.throttle_workers("2MB/s")
    cluster.run("generate", "blocker", "--records", 5_000_000, "--replicas", 1, "--job-id", "blocker", "--detach")


def end_blocking_job(cluster):
    cluster.run("cancel", "blocker")
    cluster.throttle_workers("500MB/s")
