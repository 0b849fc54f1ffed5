"""Evaluates packaging/alerts.yml with promtool."""

import subprocess

import pytest
import yaml

from harness.program import REPOSITORY

RULES_PATH = REPOSITORY / "packaging" / "alerts.yml"
DAY_MINUTES = 24 * 60
LAST_SORT = 'pipesort_last_job_finish_timestamp_seconds{kind="sort",state="succeeded"}'
COMMIT_BUCKET = 'pipesort_catalog_commit_seconds_bucket{le="%s"}'
DISK = '{worker="a",disk="0"}'

# One sample per minute, for three days. A number is a constant, and a string is in promtool's notation.
HEALTHY_SERIES = {
    "pipesort_leader": 1,
    LAST_SORT: " ".join(f"{day * 86400}+0x{DAY_MINUTES - 1}" for day in range(3)),
    'pipesort_job_deadline_at_risk{job_id="a",kind="sort"}': 0,
    'pipesort_worker_up{worker="a"}': 1,
    "pipesort_disk_failed" + DISK: 0,
    "pipesort_disk_size_bytes" + DISK: 100,
    "pipesort_disk_available_bytes" + DISK: 11,
    "pipesort_catalog_size_bytes": 1_400_000_000,
    "pipesort_catalog_quota_bytes": 2**31,
    **{COMMIT_BUCKET % bound: f"0+1x{3 * DAY_MINUTES}" for bound in ("1", "3", "+Inf")},
}

# The alert, the series that differ, a minute in which nothing fires, and one in which only that alert does.
CASES = [
    ("DeadlineAtRisk", {'pipesort_job_deadline_at_risk{job_id="a",kind="sort"}': 1}, 0, 1),
    ("DeadlineMissed", {'pipesort_last_late_job_finish_timestamp_seconds{kind="sort"}': 60}, 16, 15),
    ("JobFailed", {'pipesort_last_job_finish_timestamp_seconds{kind="put",state="failed"}': 0}, 15, 14),
    ("NoRecentSort", {LAST_SORT: 0}, 26 * 60, 26 * 60 + 1),
    ("NoRecentSort", {LAST_SORT: None}, 26 * 60 - 1, 26 * 60),
    ("DatasetUnavailable", {'pipesort_dataset_unhealthy{dataset="a",health="unavailable"}': 1}, 1, 2),
    ("DatasetDegraded", {'pipesort_dataset_unhealthy{dataset="a",health="degraded"}': 1}, 14, 15),
    ("NoLeader", {"pipesort_leader": 0}, 0, 1),
    ("NoLeader", {"pipesort_leader": None}, 0, 1),
    ("WorkerDown", {'pipesort_worker_up{worker="a"}': 0}, 4, 5),
    ("WorkerSlow", {'pipesort_worker_slow{worker="a"}': 1}, 4, 5),
    ("Straggler", {'pipesort_job_stragglers{job_id="a",kind="sort"}': 2}, 0, 1),
    ("DiskFailed", {"pipesort_disk_failed" + DISK: "0 1+0x20", "pipesort_disk_available_bytes" + DISK: 0}, 0, 20),
    ("DiskAlmostFull", {"pipesort_disk_available_bytes" + DISK: 9}, 14, 15),
    ("SlowCatalog", {COMMIT_BUCKET % "1": 0}, 15, 16),
    ("CatalogAlmostFull", {"pipesort_catalog_size_bytes": "0 1600000000"}, 0, 1),
]


def check_firing_alerts(directory, changed_series, expected_alerts_by_minute):
    test = {
        "input_series": [
            {"series": name, "values": values if isinstance(values, str) else f"{values}+0x{3 * DAY_MINUTES}"}
            for name, values in {**HEALTHY_SERIES, **changed_series}.items()
            if values is not None
        ],
        "promql_expr_test": [
            {
                "expr": 'count by (alertname) (ALERTS{alertstate="firing"})',
                "eval_time": f"{minute}m",
                "exp_samples": [{"labels": f'{{alertname="Pipesort{name}"}}', "value": 1} for name in names],
            }
            for minute, names in expected_alerts_by_minute.items()
        ],
        "interval": "1m",
    }
    path = directory / "test.yml"
    path.write_text(yaml.dump({"rule_files": [str(RULES_PATH)], "evaluation_interval": "1m", "tests": [test]}))
    process = subprocess.run(["promtool", "test", "rules", path], capture_output=True, text=True)
    assert process.returncode == 0, process.stdout + process.stderr


def test_healthy_cluster_has_no_alert(tmp_path):
    check_firing_alerts(tmp_path, {}, {minute: [] for minute in range(0, 3 * DAY_MINUTES, 59)})


@pytest.mark.parametrize("name, changed_series, inactive_minute, firing_minute", CASES)
def test_alert_fires(tmp_path, name, changed_series, inactive_minute, firing_minute):
    check_firing_alerts(tmp_path, changed_series, {inactive_minute: [], firing_minute: [name]})


def test_every_alert_has_a_case():
    [group] = yaml.safe_load(RULES_PATH.read_text())["groups"]
    assert {rule["alert"] for rule in group["rules"]} == {"Pipesort" + case[0] for case in CASES}
