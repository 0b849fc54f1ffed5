"""The Prometheus metrics, the alerting rules that use them, and the coordinator's log."""

import json
import re
import time
from pathlib import Path

from harness.api import Api
from harness.clients import NamedClient
from harness.program import REPOSITORY
from harness.waiting import wait_until

COMMIT_BUCKET = 'pipesort_catalog_commit_seconds_bucket{le="%s"}'


def find_metric_names(text):
    return {re.sub(r"_(bucket|count|sum)$", "", name) for name in re.findall(r"\bpipesort_\w+", text)}


def test_metrics_report_a_deadline_at_risk_a_lost_worker_and_a_degraded_dataset(start_cluster):
    cluster = start_cluster(nodes=2, disks=1, failure_timeout="2s")
    api = Api(cluster)
    cluster.run("generate", "input", "--records", 100_000, "--replicas", 2)
    metrics = api.get_metrics()
    assert metrics["pipesort_leader"] == 1
    assert metrics['pipesort_workers{state="up"}'] == 2
    assert metrics['pipesort_datasets{health="healthy"}'] == 1
    assert metrics["pipesort_catalog_commit_seconds_count"] > 0
    wait_until(lambda: api.get_metrics()["pipesort_catalog_size_bytes"] > 0, "the size of the catalog is reported")
    written_series = 'pipesort_disk_written_bytes_total{worker="worker-0",disk="0"}'
    wait_until(lambda: api.get_metrics()[written_series] >= 10_000_000, "the written bytes are reported")

    cluster.throttle(0, 0, "500kB/s")
    cluster.kill("worker", 1)
    wait_until(lambda: api.get_metrics()['pipesort_worker_up{worker="worker-1"}'] == 0, "the worker is down")
    cluster.run("sort", "input", "output", "--replicas", 1, "--job-id", "late", "--deadline", "1s", "--detach")
    risk_series = 'pipesort_job_deadline_at_risk{job_id="late",kind="sort",owner="administrator"}'
    wait_until(lambda: api.get_metrics()[risk_series] == 1, "the deadline is at risk")
    metrics = api.get_metrics()
    assert metrics['pipesort_dataset_unhealthy{dataset="input",health="degraded"}'] == 1
    assert metrics['pipesort_events_total{kind="worker_lost"}'] == 1

    served_names = find_metric_names(" ".join(metrics))
    assert find_metric_names((REPOSITORY / "docs" / "monitoring.md").read_text()) == served_names
    assert find_metric_names((REPOSITORY / "packaging" / "alerts.yml").read_text()) <= served_names

    cluster.run("cancel", "late")
    assert risk_series not in api.get_metrics()


def test_monitor_sees_a_slow_catalog_and_no_leader_without_a_quorum(start_cluster):
    cluster = start_cluster(nodes=1, disks=1)
    api = Api(cluster)
    api.token = NamedClient(cluster, "monitor", "prometheus").token

    def has_slow_commit():
        cluster.pause("etcd", 0)
        revocation = cluster.spawn("credentials", "token", "revoke", "--name", "other")
        time.sleep(1.5)
        cluster.resume("etcd", 0)
        revocation.wait()
        metrics = api.get_metrics()
        return metrics[COMMIT_BUCKET % "1"] < metrics[COMMIT_BUCKET % "+Inf"]

    wait_until(has_slow_commit, "a commit has waited for etcd for over a second")
    cluster.kill("etcd", 0)
    # A failed scrape ends the series, so PipesortNoLeader fires on its absence.
    wait_until(lambda: api.request("GET", "/metrics").status == 503, "pipesort_leader is no longer served")


def test_each_log_line_is_a_json_event_without_the_token(cluster):
    cluster.run("generate", "logged", "--records", 10, "--job-id", "logged-job")
    text = Path(cluster.get_process("coordinator", 0)["log"]).read_text()
    entries = [json.loads(line) for line in text.splitlines()]
    assert all({"time", "level", "process", "event"} <= entry.keys() for entry in entries)
    assert any(entry.get("job_id") == "logged-job" for entry in entries)
    assert Api(cluster).token not in text
