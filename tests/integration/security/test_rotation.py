"""A rotation of the credentials ends all trust in the old ones, and leaves the new ones usable."""

import http.server
import os
import re
import shutil
import ssl
import subprocess
import threading

import pytest

from harness.acls import ACCESS_ACL, DEFAULT_ACL, make_acl, read_acl
from harness.clients import NamedClient
from harness.program import EXIT_UNAVAILABLE, run_pipesort
from harness.records import make_records

RECORDS = make_records(1000)
SERVICE_USER_ID = 65534


def rotate_and_restart(cluster):
    cluster.stop()
    run_pipesort("credentials", "rotate", "--directory", cluster.directory / "credentials")
    cluster.start()


class RecordingHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.server.request_count += 1
        self.send_error(404)


def test_named_client_works_in_each_stage_and_refuses_the_old_certificate(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, disks=1, tls=True)
    cluster.put_bytes("input", RECORDS)
    old_credentials = shutil.copytree(cluster.directory / "credentials", tmp_path / "old")
    rotate_and_restart(cluster)
    client = NamedClient(cluster, "reader", "analyst")
    assert client.run("get", "input", "-").stdout == RECORDS
    for _ in range(2):
        rotate_and_restart(cluster)
        assert client.run("get", "input", "-").stdout == RECORDS

    address = cluster.get_process("coordinator", 0)["address"]
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(old_credentials / "certificate.pem", old_credentials / "key.pem")
    with http.server.HTTPServer((address.split(":")[0], 0), RecordingHandler) as server:
        server.request_count = 0
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        config = re.sub(re.escape(address), "{}:{}".format(*server.server_address), client.client_config.read_text())
        client.client_config.write_text(config + 'connect_timeout = "0s"\n')
        listing = client.run("ls", expected_exit_code=None)
        server.shutdown()
    assert (server.request_count, listing.exit_code) == (0, EXIT_UNAVAILABLE)
    assert "its certificate is not from the CA" in listing.stderr


def test_client_credentials_ignore_the_next_directory_of_an_earlier_rotation(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, disks=1)
    cluster.stop()
    directory = cluster.directory / "credentials"
    for index in range(6):
        run_pipesort("credentials", "rotate", "--directory", directory)
        if index == 0:
            shutil.copytree(directory / "next", tmp_path / "next")
    shutil.copytree(tmp_path / "next", directory / "next")
    cluster.start()
    assert NamedClient(cluster, "reader", "analyst").run("ls", "--json").parse_json()["datasets"] == []


@pytest.mark.skipif(os.geteuid() != 0, reason="changes the owner of files")
@pytest.mark.parametrize("group_mode", ["g=", "g=rX"])
def test_rotation_as_root_keeps_owner_and_mode(tmp_path, group_mode):
    directory = tmp_path / "credentials"
    run_pipesort("credentials", "create", "--directory", directory)
    owner = f"{SERVICE_USER_ID}:0" if group_mode == "g=" else f"0:{SERVICE_USER_ID}"
    subprocess.run(["chown", "-R", owner, directory], check=True)
    subprocess.run(["chmod", "-R", group_mode, directory], check=True)

    def list_permissions():
        statuses = [path.stat() for path in [directory, *directory.rglob("*")]]
        return {(status.st_uid, status.st_gid, status.st_mode) for status in statuses}

    expected_permissions = list_permissions()
    for _ in range(3):
        run_pipesort("credentials", "rotate", "--directory", directory)
        assert list_permissions() == expected_permissions


def test_rotation_keeps_the_acl_and_mode_of_each_file(tmp_path):
    directory = tmp_path / "credentials"
    run_pipesort("credentials", "create", "--directory", directory)
    os.setxattr(directory, ACCESS_ACL, make_acl(SERVICE_USER_ID, owner_bits=7, user_bits=5))
    os.setxattr(directory, DEFAULT_ACL, make_acl(SERVICE_USER_ID + 1))
    os.setxattr(directory / "token", ACCESS_ACL, make_acl(SERVICE_USER_ID))
    os.setxattr(directory / "key.pem", ACCESS_ACL, make_acl(SERVICE_USER_ID - 1))
    (directory / "ca.pem").chmod(0o644)

    def read_permissions(path):
        return path.stat().st_mode, read_acl(path)

    expected = {path.name: read_permissions(path) for path in directory.iterdir()}
    expected["next"] = read_permissions(directory)
    expected.update(retired_tokens=expected["token"], previous_token=expected["token"])
    for _ in range(3):
        run_pipesort("credentials", "rotate", "--directory", directory)
        for path in directory.rglob("*"):
            assert read_permissions(path) == expected[path.name], path
