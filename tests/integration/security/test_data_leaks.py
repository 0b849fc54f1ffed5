"""Records reach only those who may read them, and the audit log tells how many have."""

import grp
import os
import pwd
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest
from harness.api import Api
from harness.clients import NamedClient, list_audit_events
from harness.mounts import mount_cluster, requires_fuse
from harness.nightly_script import SCRIPT_TIMEOUT_SECONDS, NightlyScript
from harness.program import EXIT_INVALID_INPUT, EXIT_REFUSED
from harness.records import assert_same_records, make_records
from harness.waiting import wait_until

RECORDS = make_records(20_000)


def test_old_tokens_are_refused_when_each_stage_is_copied_over_the_last(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, disks=1)
    old_tokens = [Api(cluster).token, NamedClient(cluster, "reader", "analyst").token]
    original = shutil.copytree(cluster.directory / "credentials", tmp_path / "credentials")
    # The next rotation must not revive them either.
    for expected_stage, expected_status in [(1, 200), (2, 200), (3, 401), (1, 401), (2, 401)]:
        cluster.stop()
        assert cluster.run_json("credentials", "rotate", "--directory", original)["stage"] == expected_stage
        shutil.copytree(original, cluster.directory / "credentials", dirs_exist_ok=True)
        cluster.start()
        for token in old_tokens:
            assert Api(cluster).request("GET", "/v1/jobs", token=token).status == expected_status


def test_get_creates_a_private_file(cluster, tmp_path):
    cluster.put_bytes("cards", RECORDS)
    cluster.spawn("get", "cards", tmp_path / "cards", umask=0).wait()
    assert (tmp_path / "cards").stat().st_mode & 0o777 == 0o600


def test_url_is_no_export_directory(cluster):
    cluster.put_bytes("cards", RECORDS)
    for url in ("s3://bucket/x", "hdfs:///x"):
        assert "is a URL" in cluster.run("export", "cards", url, expected_exit_code=EXIT_INVALID_INPUT).stderr
    assert list(cluster.directory.glob("worker-*/disk-*/export/*")) == []
    cluster.run("export", "cards", "2027-01-08T20:00/x")


def test_nightly_script_with_a_revoked_token_asks_for_an_operator(cluster, tmp_path):
    script = NightlyScript(NamedClient(cluster, "writer", "nightly"), tmp_path, file_count=1)
    cluster.run("credentials", "token", "revoke", "--name", "nightly")
    assert script.start("2027-01-08").wait(SCRIPT_TIMEOUT_SECONDS) == EXIT_REFUSED


def test_audit_log_tells_a_lookup_from_a_download(start_cluster):
    cluster = start_cluster(nodes=1, disks=1)
    cluster.put_bytes("input", RECORDS)
    cluster.run("sort", "input", "cards")
    served_bytes = {}
    key = RECORDS[:10].hex()
    for name, options, record_count in [("download", [], 20_000), ("lookup", ["--hex", "--equals", key], 1)]:
        assert len(NamedClient(cluster, "reader", name).run("get", "cards", "-", *options).stdout) == 100 * record_count
        [event] = list_audit_events(cluster, client=name, action="report_reads", datasets="cards")
        assert (int(event["record_count"]), int(event["byte_count"])) == (record_count, 100 * record_count)
        fields = {"process": "worker-0", "client": name, "action": "serve_reads", "lease_id": event["lease_id"]}
        [worker_event] = wait_until(lambda: list_audit_events(cluster, **fields), "the worker has logged the lease")
        served_bytes[name] = int(worker_event["byte_count"])
    assert 100 <= served_bytes["lookup"] < served_bytes["download"] == len(RECORDS)


@requires_fuse
@pytest.mark.skipif(os.geteuid() != 0, reason="reads as another user")
def test_audit_log_names_the_local_users_of_a_mount(cluster):
    cluster.put_bytes("mounted", RECORDS[:100])
    nobody = pwd.getpwnam("nobody")
    with tempfile.TemporaryDirectory() as directory:
        with mount_cluster(cluster, Path(directory), "--group", grp.getgrgid(nobody.pw_gid).gr_name) as mount:
            for user_id in (0, nobody.pw_uid):
                command = ["cat", mount / "mounted" / "part-0000000.dat"]
                assert subprocess.check_output(command, user=user_id, group=nobody.pw_gid) == RECORDS[:100]
    events = list_audit_events(cluster, action="report_reads", datasets="mounted")
    assert {event["local_user"]: int(event["byte_count"]) for event in events} == {"root": 100, "nobody": 100}


def test_worker_refuses_a_download_whose_lease_has_expired(start_cluster):
    cluster = start_cluster(nodes=1, disks=1)
    cluster.configure("coordinator", 0, read_lease_ttl="2s")
    cluster.restart("coordinator", 0)
    cluster.run("generate", "input", "--records", 1_000_000)
    cluster.throttle_workers("2MB/s")
    download = NamedClient(cluster, "reader", "analyst").spawn("get", "input", "-")
    # Invocation.wait() would miss the bytes in the buffer of process.stdout.
    first_byte = download.process.stdout.raw.read(1)
    assert first_byte
    download.process.send_signal(signal.SIGSTOP)
    cluster.throttle_workers("1GB/s")
    try:
        wait_until(lambda: list_audit_events(cluster, action="serve_reads", is_final="true"), "the lease has ended")
    finally:
        download.process.send_signal(signal.SIGCONT)
        download.wait(expected_exit_code=None)
    denials = list_audit_events(cluster, process="worker-0", client="analyst", outcome="denied")
    assert denials and all("has expired or been released" in event["error"] for event in denials)
    # The client reads the rest under a new lease.
    assert len(list_audit_events(cluster, client="analyst", action="read_dataset")) > 1
    assert download.exit_code == 0
    assert_same_records(first_byte + download.stdout, cluster.get_bytes("input"))
