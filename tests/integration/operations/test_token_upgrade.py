"""The dated tokens of releases up to 0.5.0 stay valid after the upgrade, and the revoked ones stay revoked.

With release 0.5.0 as PIPESORT_BINARY, and with bench and tests/integration in PYTHONPATH, this file writes its archive.
"""

import tempfile
import time
from pathlib import Path

import pytest
from harness.api import Api
from harness.archives import use_archived_cluster, write_cluster_archive
from harness.backups import restart_under_prefix, restore_under_new_prefix, run_catalog_command
from harness.clients import NamedClient, get_listing_status, make_dated_token
from harness.cluster import Cluster
from harness.records import make_records
from harness.snapshots import wait_for_refusal, wait_for_workers

DATA_DIRECTORY = Path(__file__).parents[1] / "data"
ARCHIVE_PATH = DATA_DIRECTORY / "tokens-0.5.0.tar.xz"
RECORDS = make_records(10)
LATIN_1_LIMIT = "~r" + "équipe-".encode("latin-1").hex()


def write_archive():
    cluster = Cluster(tempfile.mkdtemp(prefix="pipesort-")).start(nodes=1, disks=1, memory="64MiB")

    def present_token(name, offset_ms=0):
        time.sleep(0.1)
        return get_listing_status(cluster, make_dated_token(cluster, name, time.time_ns() // 10**6 + offset_ms))

    cluster.put_bytes("data", RECORDS)
    assert present_token("before-restore") == 200
    run_catalog_command(cluster, "backup", cluster.directory / "backup")
    restart_under_prefix(cluster, "/restored/", cluster.directory / "backup")
    wait_for_workers(cluster, 1)
    for name in ("valid", "revoked", "renewed"):
        assert present_token(name) == 200
    assert present_token("fast", offset_ms=5000) == 401
    for name in ("revoked", "renewed"):
        Api(cluster).call("POST", f"/v1/clients/{name}/revoke")
    assert present_token("renewed") == 200
    # This revocation is dated 20 hours ahead.
    Api(cluster).call("POST", "/v1/clients/blocked/revoke", {"unix_ms": time.time_ns() // 10**6 + 20 * 3_600_000})
    time.sleep(5)
    run_catalog_command(cluster, "backup", cluster.directory / "backup")
    write_cluster_archive(cluster, ARCHIVE_PATH)


@pytest.fixture
def cluster(tmp_path):
    with use_archived_cluster(ARCHIVE_PATH, tmp_path) as cluster:
        yield cluster.start()


def list_dated_tokens(cluster):
    """Returns the tokens that release 0.5.0 accepted, and those that it refused."""
    clients = {client["name"]: client for client in Api(cluster).call("GET", "/v1/clients")["clients"]}
    created_ms = {name: int(client["created_unix_ms"]) for name, client in clients.items()}
    restored_ms = int(clients["before-restore"]["revoked_unix_ms"])
    accepted = [("valid", created_ms["valid"]), ("valid", created_ms["valid"] - 1), ("unused", restored_ms + 1),
                ("renewed", created_ms["renewed"]), ("latin-1", f"{restored_ms + 1}{LATIN_1_LIMIT}")]
    refused = [("before-restore", created_ms["before-restore"]), ("unused", restored_ms),
               ("revoked", created_ms["revoked"]), ("renewed", clients["renewed"]["revoked_unix_ms"]),
               ("fast", clients["fast"]["postdated_unix_ms"][0]), ("blocked", clients["blocked"]["revoked_unix_ms"])]
    return [[make_dated_token(cluster, *claims) for claims in group] for group in (accepted, refused)]


def list_statuses(cluster, tokens):
    return [get_listing_status(cluster, token) for token in tokens]


@pytest.mark.core
def test_upgrade_keeps_valid_tokens_and_revives_none(cluster):
    accepted, refused = list_dated_tokens(cluster)
    later_token = make_dated_token(cluster, "later", time.time_ns() // 10**6 + 1)
    for _ in range(2):
        assert list_statuses(cluster, accepted) == [200] * len(accepted)
        assert list_statuses(cluster, [*refused, later_token]) == [401] * (len(refused) + 1)
        cluster.restart("coordinator", 0)
    assert get_listing_status(cluster, NamedClient(cluster, "reader", "blocked").token) == 200
    assert get_listing_status(cluster, refused[-1]) == 401


def test_first_use_of_a_dated_token_reads_from_a_worker(cluster):
    client = NamedClient(cluster, "reader", "other")
    (client.directory / "credentials" / "token").write_text(list_dated_tokens(cluster)[0][2])
    assert client.run("get", "data", "-").stdout == RECORDS


def test_revocation_covers_used_and_unused_dated_tokens(cluster):
    tokens = list_dated_tokens(cluster)[0][:3]
    for name in ("valid", "unused"):
        cluster.run("credentials", "token", "revoke", "--name", name)
        assert get_listing_status(cluster, NamedClient(cluster, "reader", name).token) == 200
    assert list_statuses(cluster, tokens) == [401] * 3


@pytest.mark.parametrize("catalog", ["backup-of-0.5.0", "new-backup", "empty", "replaced"])
def test_other_catalog_accepts_no_dated_token(cluster, catalog):
    accepted, refused = list_dated_tokens(cluster)
    if catalog == "new-backup":
        run_catalog_command(cluster, "backup", cluster.directory / "backup")
    if "backup" in catalog:
        restore_under_new_prefix(cluster, cluster.directory / "backup", "/second/")
        assert cluster.get_bytes("data") == RECORDS
    else:
        restart_under_prefix(cluster, "/empty/" if catalog == "empty" else "/pipesort/")
        wait_for_refusal(cluster, "worker-0")
    # The replaced catalog is that from before the archive's restore. It has no revocations, but no worker either.
    assert set(list_statuses(cluster, accepted + refused)) <= ({401, 503} if catalog == "replaced" else {401})


def test_catalog_without_a_record_of_clients_accepts_its_dated_tokens(tmp_path):
    with use_archived_cluster(DATA_DIRECTORY / "cluster-0.2.0.tar.xz", tmp_path) as cluster:
        cluster.start()
        assert get_listing_status(cluster, make_dated_token(cluster, "analyst", 1_700_000_000_000)) == 200


if __name__ == "__main__":
    write_archive()
