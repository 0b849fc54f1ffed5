"""The metric behind the alert for missed deadlines."""

from harness.api import Api

LATE_SERIES = 'pipesort_last_late_job_finish_timestamp_seconds{kind="sort"}'
FINISH_SERIES = 'pipesort_last_job_finish_timestamp_seconds{kind="sort",state="succeeded"}'


def test_late_sort_stays_visible_after_a_later_sort(start_cluster):
    cluster = start_cluster(nodes=1, disks=1)
    cluster.run("generate", "input", "--records", 100_000)
    cluster.run("sort", "input", "earlier")
    assert Api(cluster).get_metrics()[LATE_SERIES] == 0
    cluster.throttle_workers("200kB/s")
    cluster.run("sort", "input", "late", "--job-id", "late", "--deadline", "0.01s", "--detach")
    cluster.wait_for_status("late", lambda status: status["elapsed_seconds"] > 0.01, "the deadline has passed")
    cluster.throttle_workers("1GB/s")
    cluster.run("wait", "late")
    finish_time = Api(cluster).get_metrics()[FINISH_SERIES]
    cluster.run("sort", "input", "later")
    assert Api(cluster).get_metrics()[LATE_SERIES] == finish_time
