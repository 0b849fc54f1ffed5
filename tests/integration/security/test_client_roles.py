"""Named clients: their roles, their revocation and the audit log."""

import http.client
import json
import re
import signal
import ssl

import pytest
import yaml
from harness.api import Api, wait_for_leader
from harness.clients import NamedClient, list_audit_events
from harness.mounts import mount_cluster, read_partitions, requires_fuse
from harness.program import EXIT_FAILED, EXIT_INVALID_INPUT, EXIT_REFUSED, REPOSITORY, run_pipesort
from harness.records import assert_same_records, make_records, sort_records
from harness.waiting import wait_until

ROLES = ["monitor", "reader", "writer", "administrator"]
PATHS = yaml.safe_load((REPOSITORY / "docs" / "openapi.yaml").read_text())["paths"]
RECORDS = make_records(20_000)


@pytest.mark.parametrize("role", ROLES[:3])
def test_each_route_needs_the_role_of_its_specification(cluster, role):
    token = NamedClient(cluster, role, f"routes-{role}").token
    denied_count = 0
    for path, item in PATHS.items():
        for method, operation in item.items():
            if method == "parameters" or operation.get("security") == []:
                continue
            status = Api(cluster).request(method.upper(), re.sub(r"{\w+}", "1", path), token=token).status
            is_denied = ROLES.index(role) < ROLES.index(operation["x-role"])
            assert status == 403 if is_denied else status in (200, 400, 404), (method, path, status)
            denied_count += is_denied
    assert len(list_audit_events(cluster, client=f"routes-{role}", role=role, outcome="denied")) == denied_count > 0


def test_writer_runs_the_nightly_commands_and_all_are_audited(cluster):
    writer = NamedClient(cluster, "writer", "nightly")
    cluster.write_import_file(0, 0, "part-0", RECORDS)
    writer.run("import", "imported", "--glob", "part-*")
    writer.run("put", "uploaded", "-", stdin_bytes=RECORDS)
    writer.run("sort", "uploaded", "sorted", "--job-id", "audited-sort")
    writer.run("verify", "sorted", "--input", "imported")
    writer.run("export", "sorted", "delivery")
    writer.run("unexport", "delivery")
    assert_same_records(writer.run("get", "imported", "-").stdout, RECORDS)
    writer.run("rm", "uploaded")
    writer.run("expire", "--prefix", "import", "--older-than", "1ms")
    for command in [["repair"], ["calibrate"], ["nodes", "drain", "worker-0"], ["credentials", "token", "list"]]:
        assert "role=administrator" in writer.run(*command, expected_exit_code=EXIT_REFUSED).stderr

    events = list_audit_events(cluster, client="nightly", role="writer", address="127.0.0.1", outcome="ok")
    assert [(event["action"], event.get("kind"), event.get("datasets")) for event in events] == [
        ("submit_job", "import", "imported"),
        ("submit_job", "put", "uploaded"),
        ("commit_put", None, None),
        ("submit_job", "sort", "uploaded sorted"),
        ("submit_job", "verify", "sorted imported"),
        ("submit_job", "export", "sorted"),
        ("submit_job", "unexport", ""),
        ("read_dataset", None, "imported"),
        ("report_reads", None, "imported"),
        ("remove_dataset", None, "uploaded"),
        ("expire_datasets", None, "imported"),
    ]
    assert events[3]["job_id"] == "audited-sort"
    assert json.loads(events[5]["request"])["export"]["directory"] == "delivery"
    assert not any(writer.token.split(".")[-1] in path.read_text() for path in cluster.list_logs())


def test_reader_changes_nothing_and_monitor_sees_no_key(cluster):
    key_prefix = "4111111111"
    records = b"".join(b"%s%06d%83s\n" % (key_prefix.encode(), 999 - index, b"") for index in range(1000))
    cluster.put_bytes("cards", records)
    cluster.run("sort", "cards", "sorted", "--key", "0:16")
    cluster.run("verify", "cards", "--key", "0:16", expected_exit_code=EXIT_FAILED)
    assert cluster.run("sort", "cards", "typed", "--key", "0:16:packed", expected_exit_code=None).exit_code != 0

    reader = NamedClient(cluster, "reader", "analyst")
    assert reader.run("get", "sorted", "-", "--equals", key_prefix + "000999").stdout == records[:100]
    assert key_prefix.encode().hex() in reader.run("manifest", "sorted").stdout.decode()
    for command in [["rm", "cards"], ["sort", "cards", "other"], ["put", "other", "-"], ["export", "cards", "out"]]:
        reader.run(*command, stdin_bytes=records, expected_exit_code=EXIT_REFUSED)
    assert cluster.list_datasets().keys() == {"cards", "sorted"}

    monitor = NamedClient(cluster, "monitor", "prometheus")
    for command in [["get", "sorted", "-"], ["manifest", "sorted"]]:
        monitor.run(*command, expected_exit_code=EXIT_REFUSED)
    job_ids = [job["job_id"] for job in monitor.run("jobs", "--json").parse_json()["jobs"]]
    outputs = [monitor.run(*command, "--json").stdout.decode() for command in [["ls"], ["nodes"]]]
    paths = ["/metrics", *(f"/v1/jobs/{job_id}" for job_id in job_ids)]
    outputs += [Api(cluster).request("GET", path, token=monitor.token).text for path in paths]
    assert '"state":"failed"' in "".join(outputs)
    for text in [*outputs, json.dumps(list_audit_events(cluster))]:
        assert key_prefix not in text and key_prefix.encode().hex() not in text


@requires_fuse
def test_reader_mounts_a_dataset(cluster, tmp_path):
    cluster.put_bytes("input", RECORDS)
    with mount_cluster(NamedClient(cluster, "reader", "mounter"), tmp_path / "mount") as directory:
        assert_same_records(read_partitions(directory / "input"), RECORDS)
    assert list_audit_events(cluster, client="mounter", action="read_dataset", datasets="input")


def test_unknown_token_is_audited_without_the_token(cluster):
    assert Api(cluster).request("DELETE", "/v1/datasets/a%0A%22b", token="mistyped-secret").status == 401
    [event] = list_audit_events(cluster, client="", outcome="denied", path='/v1/datasets/a\n"b')
    assert "mistyped-secret" not in json.dumps(event)


def test_named_client_cannot_be_a_worker_or_reach_etcd(cluster, tmp_path):
    credentials = NamedClient(cluster, "writer", "not-a-worker").directory / "credentials"
    config = tmp_path / "worker.toml"
    config.write_text(
        f'credentials_directory = "{credentials}"\ncoordinators = ["{Api(cluster).address}"]\n'
        f'disks = ["{tmp_path}"]\nmemory = "64MiB"\nlisten_address = "127.0.0.1:0"\n'
    )
    assert "named client" in run_pipesort("worker", "--config", config, expected_exit_code=EXIT_INVALID_INPUT).stderr

    def get_etcd_status(directory):
        context = ssl.create_default_context(cafile=directory / "ca.pem")
        if (directory / "key.pem").exists():
            context.load_cert_chain(directory / "certificate.pem", directory / "key.pem")
        connection = http.client.HTTPSConnection(cluster.get_process("etcd", 0)["address"], context=context)
        connection.request("GET", "/version")
        return connection.getresponse().status

    assert get_etcd_status(cluster.directory / "credentials") == 200
    with pytest.raises(OSError):
        get_etcd_status(credentials)


def test_named_clients_use_tls_and_parity_without_a_worker(start_cluster):
    cluster = start_cluster(nodes=5, disks=1, tls=True)
    NamedClient(cluster, "writer", "loader").run("put", "input", "-", "--parity", stdin_bytes=RECORDS)
    cluster.run("sort", "input", "output", "--parity")
    cluster.kill("worker", 0)
    reader = NamedClient(cluster, "reader", "analyst")
    assert_same_records(reader.run("get", "output", "-").stdout, sort_records(RECORDS))
    assert list_audit_events(cluster, outcome="denied") == []


@pytest.mark.core
def test_revocation_ends_a_transfer_and_survives_a_failover(start_cluster):
    cluster = start_cluster(nodes=1, disks=1, coordinators=2)
    cluster.put_bytes("input", RECORDS)
    revoked, other = NamedClient(cluster, "writer", "batch"), NamedClient(cluster, "reader", "other")
    upload = revoked.spawn("put", "upload", "-")
    # More than a pipe holds, so the client has its job once this returns.
    upload.process.stdin.write(RECORDS)
    upload.process.stdin.flush()
    assert "warning" in cluster.run("credentials", "token", "revoke", "--name", "btach").stderr
    assert "warning" not in cluster.run("credentials", "token", "revoke", "--name", "batch").stderr
    assert upload.wait(expected_exit_code=None).exit_code != 0 and "revoked" in upload.stderr
    assert cluster.list_datasets().keys() == {"input"}

    leader_index = wait_for_leader(cluster)
    standby = Api(cluster, 1 - leader_index)
    for path in ["/metrics", "/v1/jobs"]:
        wait_until(lambda: standby.request("GET", path, token=revoked.token).status == 401, f"{path} is refused")
    assert standby.request("GET", "/metrics", token=other.token).status == 200
    cluster.send_signal("coordinator", leader_index, signal.SIGTERM)
    wait_until(lambda: standby.get_role() == "leader", "the standby leads")
    assert "revoked" in revoked.run("ls", expected_exit_code=EXIT_REFUSED).stderr
    assert re.search(r"batch +writer +revoked", cluster.run("credentials", "token", "list").stdout.decode())
    for client in [other, NamedClient(cluster, "reader", "batch")]:
        assert_same_records(client.run("get", "input", "-").stdout, RECORDS)
    assert list_audit_events(cluster, client="administrator", action="revoke_client", name="batch", outcome="ok")


def test_worker_refuses_a_download_whose_token_is_revoked(start_cluster):
    cluster = start_cluster(nodes=1, disks=1)
    cluster.configure("worker", 0, log_level="error")
    cluster.restart("worker", 0)
    cluster.run("generate", "input", "--records", 1_000_000)
    cluster.throttle_workers("100kB/s")
    download = NamedClient(cluster, "reader", "leaver").spawn("get", "input", "-")
    wait_until(lambda: list_audit_events(cluster, client="leaver", action="read_dataset"), "the client has a lease")
    cluster.run("credentials", "token", "revoke", "--name", "leaver")
    # The worker has the revocation once it has answered the leader's next command.
    cluster.write_import_file(0, 0, "part-0", RECORDS)
    cluster.run("import", "later", "--glob", "part-0")
    cluster.throttle_workers("1GB/s")
    assert "revoked" in download.wait(expected_exit_code=EXIT_REFUSED).stderr
    assert len(download.stdout) < 100_000_000
    assert list_audit_events(cluster, process="worker-0", client="leaver", action="call_worker", outcome="denied")
