"""Workers reach only their endpoint and roots, and reveal no credentials."""

import pytest

from harness.clients import NamedClient
from harness.object_store import ROOT, Bucket, RequestGate, create_certificate, make_s3_options
from harness.program import EXIT_FAILED, EXIT_INVALID_INPUT, EXIT_REFUSED, run_pipesort
from harness.records import make_records
from s3_mock import Credentials, MockStore, Response

RECORDS = make_records(1000)


def start_with_dataset(start, **options):
    cluster = start(**options)
    cluster.put_bytes("data", RECORDS)
    return cluster


def test_addresses_outside_the_roots_cause_no_request(start_s3_cluster, store):
    cluster = start_with_dataset(start_s3_cluster, s3_root=f"{ROOT}/team")
    for address in [ROOT, f"{ROOT}/teams", f"{ROOT}/team/../other", f"{ROOT}/team//x", "s3://other/team/x", "s3://"]:
        cluster.run("export", "data", address, expected_exit_code=EXIT_INVALID_INPUT)
    assert store.history == []
    cluster.run("export", "data", f"{ROOT}/team")


def test_worker_without_settings_names_them(start_cluster):
    cluster = start_with_dataset(start_cluster, nodes=1)
    assert "s3_endpoint" in cluster.run("export", "data", f"{ROOT}/x", expected_exit_code=EXIT_INVALID_INPUT).stderr


def test_prefixes_of_a_token_apply(start_s3_cluster, store):
    cluster = start_with_dataset(start_s3_cluster)
    limits = ["--read-prefix", "data", "--read-prefix", f"{ROOT}/in/", "--write-prefix", "s"]
    client = NamedClient(cluster, "writer", "team", *limits, "--write-prefix", f"{ROOT}/out/")
    for address in [f"{ROOT}/in/x", f"{ROOT}/outside", ROOT]:
        assert "prefixes" in client.run("export", "data", address, expected_exit_code=EXIT_REFUSED).stderr
    client.run("export", "data", f"{ROOT}/out/../in/x", expected_exit_code=EXIT_INVALID_INPUT)
    assert store.history == []
    client.run("export", "data", f"{ROOT}/out")


def test_redirects_and_the_environment_are_ignored(start_s3_cluster, store, monkeypatch):
    with MockStore() as other_server:
        with monkeypatch.context() as patch:
            for name in ["http_proxy", "https_proxy", "all_proxy", "ALL_PROXY", "AWS_ENDPOINT_URL"]:
                patch.setenv(name, other_server.endpoint)
            for name in ["no_proxy", "NO_PROXY"]:
                patch.delenv(name, raising=False)
            patch.setenv("AWS_ACCESS_KEY_ID", "other")
            patch.setenv("AWS_SECRET_ACCESS_KEY", "other")
            cluster = start_with_dataset(start_s3_cluster)
        cluster.run("export", "data", f"{ROOT}/direct")
        store.intercept = lambda request: Response(307, headers={"Location": other_server.endpoint + request.path})
        assert "redirects" in cluster.run("export", "data", f"{ROOT}/moved", expected_exit_code=EXIT_FAILED).stderr
        assert other_server.history == []


@pytest.mark.parametrize(
    "name, is_trusted, is_accepted",
    [("IP:127.0.0.1", True, True), ("IP:127.0.0.1", False, False), ("IP:127.0.0.2", True, False)],
)
def test_certificate_is_verified(start_cluster, tmp_path, name, is_trusted, is_accepted):
    context, certificate = create_certificate(tmp_path, name)
    with MockStore(context) as store:
        options = make_s3_options(store.endpoint, tmp_path) | ({"s3_ca_file": certificate} if is_trusted else {})
        cluster = start_with_dataset(start_cluster, nodes=1, **options)
        export = cluster.run("export", "data", f"{ROOT}/night", expected_exit_code=0 if is_accepted else EXIT_FAILED)
        assert ("cannot verify the certificate" not in export.stderr) == is_accepted
        assert bool(store.history) == ("night/_SUCCESS" in store.objects) == is_accepted


def test_incomplete_or_unsafe_options_start_nothing(store, tmp_path):
    start = ["cluster", "start", "--directory", tmp_path / "cluster", "--nodes", 1, "--s3-root", ROOT]
    credentials = ["--s3-credentials-file", Credentials().write_file(tmp_path / "credentials")]
    for arguments, expected_text in [
        (["--s3-endpoint", store.endpoint], "--s3-credentials-file"),
        (["--s3-endpoint", store.endpoint, "--s3-credentials-file", tmp_path / "missing"], "missing"),
        (["--s3-endpoint", store.endpoint.replace("//", "//name:password@"), *credentials], "without a user"),
    ]:
        message = run_pipesort(*start, *arguments, expected_exit_code=EXIT_INVALID_INPUT).stderr
        assert expected_text in message and "password" not in message


def test_credentials_appear_in_no_log_status_or_catalog(start_s3_cluster, store, tmp_path):
    cluster = start_with_dataset(start_s3_cluster)
    store.credentials = Credentials(session_token="example-session-token")
    store.credentials.write_file(tmp_path / "s3-credentials")
    cluster.run("export", "data", f"{ROOT}/night")
    used_credentials, store.credentials = store.credentials, Credentials("other", "other")
    failure = cluster.run("export", "data", f"{ROOT}/other", "--job-id", "job", expected_exit_code=EXIT_FAILED)
    assert "SignatureDoesNotMatch" in failure.stderr
    cluster.run("catalog", "backup", "--config", cluster.get_process("coordinator", 0)["config"], tmp_path / "backup")
    paths = [tmp_path / "backup", *cluster.list_logs(), *cluster.directory.glob("*.*")]
    paths += cluster.directory.glob("*/*.toml")
    texts = [failure.stderr.encode(), cluster.run("status", "job", "--json").stdout]
    texts.append(store.objects["night/_SUCCESS"].data)
    for text in texts + [path.read_bytes() for path in paths]:
        assert not [value for value in vars(used_credentials).values() if value.encode() in text]


def test_credentials_can_be_rotated_during_a_job(start_s3_cluster, store, tmp_path):
    cluster = start_with_dataset(start_s3_cluster, nodes=1)
    gate = RequestGate(store, lambda request: request.operation == "create_upload" and "part-" in request.key)
    export = cluster.spawn("export", "data", f"{ROOT}/night")
    gate.wait_for_request()
    new_credentials = Credentials("NEWKEY", "new-secret", "new-token")
    new_credentials.write_file(tmp_path / "s3-credentials")
    store.credentials = new_credentials
    gate.open()
    export.wait()
    store.credentials = Credentials()
    assert b"".join(Bucket(store.endpoint).read_export("night")) == RECORDS
