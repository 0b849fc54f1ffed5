"""A standby coordinator forwards API requests to the leader."""

import pytest
from harness.api import Api, wait_for_leader
from harness.program import run_pipesort
from harness.records import make_records
from harness.waiting import wait_until


def request_until_answered(api, *arguments):
    """Repeats the request after a 503, as docs/api.md says."""

    def find_response():
        response = api.request(*arguments)
        return response if response.status != 503 else None

    return wait_until(find_response, "a leader answers")


@pytest.mark.core
def test_standby_serves_the_api_and_its_own_metrics_through_a_failover(start_cluster):
    cluster = start_cluster(nodes=1, disks=1, coordinators=2)
    leader_index = wait_for_leader(cluster)
    standby = Api(cluster, 1 - leader_index)
    assert [standby.request("GET", path).status for path in ["/healthz", "/readyz"]] == [200, 503]
    metrics = standby.get_metrics()
    assert metrics["pipesort_leader"] == 0 and 'pipesort_workers{state="up"}' not in metrics

    job = {"job_id": "a+b:c", "put": {"name": "upload"}}
    assert request_until_answered(standby, "POST", "/v1/jobs", job).parse_json()["job_id"] == "a+b:c"
    assert request_until_answered(standby, "GET", "/v1/jobs/a%2Bb:c?view=summary").status == 200
    assert request_until_answered(standby, "DELETE", "/v1/datasets/missing").status == 404
    assert standby.request("GET", "/v1/jobs", token="wrong").status == 401

    # The request that goes to the paused leader ends when the standby takes over.
    cluster.pause("coordinator", leader_index)
    assert request_until_answered(standby, "GET", "/v1/jobs").parse_json()["jobs"][0]["job_id"] == "a+b:c"
    cluster.resume("coordinator", leader_index)
    assert request_until_answered(Api(cluster, leader_index), "GET", "/v1/jobs").status == 200


def test_client_that_knows_only_the_standby_works_with_tls(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, disks=1, coordinators=2, tls=True)
    records = make_records(1000)
    (tmp_path / "input").write_bytes(records)
    for index in range(2):
        config = tmp_path / f"client-{index}.toml"
        config.write_text(
            f'coordinators = ["{Api(cluster, index).address}"]\ntls = true\n'
            f'credentials_directory = "{cluster.directory}/credentials"\n'
        )
        run_pipesort("put", f"input-{index}", tmp_path / "input", client_config=config)
        assert run_pipesort("get", f"input-{index}", "-", client_config=config).stdout == records
