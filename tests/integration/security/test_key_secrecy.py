"""No key is readable in etcd's files, catalog backups, logs or metrics."""

import base64
import shutil
from pathlib import Path

import pytest
from harness.api import Api, configure_coordinator, get_coordinator_config
from harness.program import EXIT_FAILED, EXIT_INVALID_INPUT, run_pipesort

KEY_PREFIX = b"4111111111"
KEY = ("--key", "0:16")
SORTED_RECORDS = [b"%s%06d%83s\n" % (KEY_PREFIX, index, b"") for index in range(30_000)]
# Written by release 0.2.0. Its dataset `sorted` has the first 1,000 of these records.
PLAIN_TEXT_BACKUP = Path(__file__).parents[1] / "data" / "catalog-backup-0.2.0"


def contains_key(data):
    encodings = [KEY_PREFIX, bytes(255 - byte for byte in KEY_PREFIX), KEY_PREFIX.hex().encode()]
    encodings += [base64.b64encode(KEY_PREFIX[offset:offset + 6]) for offset in range(3)]
    return any(encoding in data for encoding in encodings)


def list_files_with_keys(cluster, *other_paths):
    etcd_paths = [path for path in cluster.directory.glob("etcd-*/data/**/*") if path.is_file()]
    assert any(b"entries/dataset/" in path.read_bytes() for path in etcd_paths)
    return [path for path in [*etcd_paths, *cluster.list_logs(), *other_paths] if contains_key(path.read_bytes())]


def run_catalog_command(cluster, command, path, **wait_options):
    return run_pipesort("catalog", command, "--config", get_coordinator_config(cluster), path, **wait_options)


def restore_under_prefix(cluster, prefix, backup_path):
    cluster.kill("coordinator", 0)
    configure_coordinator(cluster, catalog_prefix=prefix)
    run_catalog_command(cluster, "restore", backup_path)
    cluster.start()


def get_key_bounds(cluster):
    partitions = cluster.run_json("manifest", "sorted")["partitions"]
    return bytes.fromhex(partitions[0]["first_key"]), bytes.fromhex(partitions[-1]["last_key"])


def assert_keys_are_usable(cluster):
    assert get_key_bounds(cluster) == (SORTED_RECORDS[0][:16], SORTED_RECORDS[-1][:16])
    key_range = ["--from-key", SORTED_RECORDS[100][:16].hex(), "--to-key", SORTED_RECORDS[20_000][:16].hex()]
    assert cluster.get_bytes("sorted", *key_range) == b"".join(SORTED_RECORDS[100:20_000])


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(nodes=2, disks=1)
    cluster.stop()
    for role, index in [("coordinator", 0), ("worker", 0), ("worker", 1)]:
        cluster.configure(role, index, log_level="debug")
    cluster.start()
    cluster.put_bytes("input", b"".join(reversed(SORTED_RECORDS)))
    cluster.run("sort", "input", "sorted", *KEY)
    return cluster


def test_successful_and_failed_jobs_leave_no_key_outside_the_datasets(cluster, tmp_path):
    cluster.run("sort", "input", "descending", "--key", "0:16:desc")
    assert not contains_key(cluster.run("verify", "input", *KEY, expected_exit_code=EXIT_FAILED).stderr.encode())
    assert_keys_are_usable(cluster)
    run_catalog_command(cluster, "backup", tmp_path / "backup")
    assert not contains_key(Api(cluster).request("GET", "/metrics").text.encode())
    cluster.run("rm", "sorted")
    cluster.stop()
    assert list_files_with_keys(cluster, tmp_path / "backup") == []


@pytest.mark.core
def test_catalog_and_older_backup_open_after_two_rotations(cluster, tmp_path):
    run_catalog_command(cluster, "backup", tmp_path / "backup")
    for _ in range(2):
        cluster.stop()
        for _ in range(3):
            run_pipesort("credentials", "rotate", "--directory", cluster.directory / "credentials")
        cluster.start()
        assert_keys_are_usable(cluster)
    restore_under_prefix(cluster, "/restored/", tmp_path / "backup")
    assert_keys_are_usable(cluster)
    assert list_files_with_keys(cluster, tmp_path / "backup") == []


def test_unrelated_credentials_are_refused_until_they_have_the_earlier_token(cluster):
    cluster.stop()
    directory = cluster.directory / "credentials"
    old_token = (directory / "token").read_text()
    shutil.rmtree(directory)
    etcd_host = cluster.get_process("etcd", 0)["address"].split(":")[0]
    run_pipesort("credentials", "create", "--directory", directory, "--host", etcd_host)
    start = run_pipesort("cluster", "start", "--directory", cluster.directory, expected_exit_code=EXIT_INVALID_INPUT)
    assert "retired_tokens" in start.stderr
    (directory / "retired_tokens").touch(0o600)
    (directory / "retired_tokens").write_text(old_token)
    cluster.start()
    assert_keys_are_usable(cluster)


def test_plain_text_backup_is_restored_whole_and_encrypted(start_cluster, tmp_path):
    assert contains_key(PLAIN_TEXT_BACKUP.read_bytes())
    cluster = start_cluster(nodes=1, disks=1)
    restore_under_prefix(cluster, "/restored/", PLAIN_TEXT_BACKUP)
    cluster.run("catalog", "adopt", "--workers", 1)
    assert cluster.list_datasets().keys() == {"cards", "sorted"}
    assert cluster.run_json("status", "sort-cards")["state"] == "succeeded"
    assert get_key_bounds(cluster) == (SORTED_RECORDS[0][:16], SORTED_RECORDS[999][:16])
    run_catalog_command(cluster, "backup", tmp_path / "backup")
    assert list_files_with_keys(cluster, tmp_path / "backup") == []
