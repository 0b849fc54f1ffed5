"""The example configurations, the etcd runbook and the rotation of credentials."""

import os
import random
import re
import shutil
import subprocess
from contextlib import ExitStack

import pytest

from harness.cluster import Cluster
from harness.program import BINARY, EXIT_UNAVAILABLE, REPOSITORY, assert_no_sanitizer_report, run_pipesort
from harness.records import make_records, sort_records
from harness.waiting import wait_until

ETCD_QUOTA_BYTES = 4 << 20
HOST_NAMES = ["sort1", "sort2", "sort3", "node17"]


class ExampleDeployment:
    """Runs the example configurations with each host replaced by a loopback address and a directory."""

    def __init__(self, directory, teardown):
        self.directory = directory
        self.teardown = teardown
        network = f"127.{random.SystemRandom().randint(1, 254)}.{random.SystemRandom().randint(1, 254)}"
        self.addresses = {name: f"{network}.{index + 1}" for index, name in enumerate(HOST_NAMES)}

    def write_config(self, host_name, file_name, extra_text=""):
        host_directory = self.directory / host_name
        text = (REPOSITORY / "packaging" / "config" / file_name).read_text() + extra_text
        text = text.replace("quota-backend-bytes: 8589934592", f"quota-backend-bytes: {ETCD_QUOTA_BYTES}")
        text = re.sub(r"(?m)^((?:name|\S*advertise\S*):.*)sort1", rf"\1{host_name}", text)
        # This deployment has no object store.
        text = re.sub(r"(?m)^#s3_endpoint .*$", "", text)
        text = re.sub(r"(\w+)\.example\.com", lambda match: self.addresses[match.group(1)], text)
        text = text.replace("0.0.0.0", self.addresses[host_name]).replace("56GB", "256MiB")
        text = text.replace("/etc/pipesort", str(self.directory)).replace("/var/lib/pipesort", str(host_directory))
        for disk_directory in re.findall(r'"/(disk\d/\w+)"', text):
            (host_directory / disk_directory).mkdir(parents=True)
        text = text.replace('"/disk', f'"{host_directory}/disk')
        host_directory.mkdir(exist_ok=True)
        # Off loopback TLS is the default.
        (host_directory / file_name).write_text(text + ("tls = true\n" if file_name.endswith(".toml") else ""))
        return host_directory / file_name

    def start_service(self, host_name, role, file_name, extra_text=""):
        unit = (REPOSITORY / "packaging" / "systemd" / f"pipesort-{role}.service").read_text()
        program, *arguments = re.search(r"ExecStart=\S*/(\w+ .*) /etc/pipesort/" + file_name, unit).group(1).split()
        config_path = self.write_config(host_name, file_name, extra_text)
        command = [BINARY if program == "pipesort" else program, *arguments, config_path]
        log_path = self.directory / host_name / f"{role}.log"
        self.teardown.callback(lambda: assert_no_sanitizer_report(log_path.read_text(), log_path))
        with log_path.open("w") as log:
            process = subprocess.Popen(command, stdout=log, stderr=log)
        self.teardown.callback(process.wait)
        self.teardown.callback(process.kill)
        return process

    def run_on_etcd_host(self, script, **options):
        environment = {
            "PATH": f"{REPOSITORY / 'packaging'}:{os.environ['PATH']}",
            "PIPESORT_ETCD_CONFIG": self.directory / "sort1" / "etcd.yaml",
        }
        script = re.sub(r"(\w+)\.example\.com", lambda match: self.addresses[match.group(1)], script)
        return subprocess.run(["sh", "-euc", script], env=environment, capture_output=True, text=True, **options)


def read_runbook_script(heading):
    runbook = (REPOSITORY / "docs" / "catalog.md").read_text()
    return re.search(f"## {heading}\n.*?```sh\n(.*?)```", runbook, re.DOTALL).group(1)


def replace_etcd_member(deployment, process):
    process.kill()
    process.wait()
    shutil.rmtree(deployment.directory / "sort3" / "etcd")
    list_command, remove_command, add_command = read_runbook_script("Replace an etcd member").splitlines()
    # A change that is forwarded to the lost leader is never answered.
    health_command = "pipesort-etcdctl endpoint health"
    wait_until(lambda: deployment.run_on_etcd_host(health_command).returncode == 0, "etcd has a leader")
    member_id = re.search(r"(\w+), started, sort3", deployment.run_on_etcd_host(list_command).stdout).group(1)

    def count_members_after(command):
        deployment.run_on_etcd_host(command + " --command-timeout 10s")
        return len(deployment.run_on_etcd_host(list_command).stdout.splitlines())

    # etcd refuses changes until its members have been connected for 5 s.
    wait_until(lambda: count_members_after(remove_command.replace("ID", member_id)) == 2, "the member is removed")
    wait_until(lambda: count_members_after(add_command) == 3, "the member is added")
    deployment.start_service("sort3", "etcd", "etcd.yaml", "initial-cluster-state: existing\n")
    health_command += " --cluster"
    wait_until(lambda: deployment.run_on_etcd_host(health_command).stderr.count(" is healthy") == 3, "all are healthy")


def fill_and_recover_etcd(deployment):
    def put_value():
        return deployment.run_on_etcd_host("pipesort-etcdctl put filler", input="x" * (ETCD_QUOTA_BYTES // 16))

    wait_until(lambda: "database space exceeded" in put_value().stderr, "etcd is full")
    process = deployment.run_on_etcd_host(read_runbook_script("etcd is full"))
    assert process.returncode == 0, process.stderr
    wait_until(lambda: put_value().returncode == 0, "etcd accepts writes")


@pytest.fixture
def deployment(tmp_path):
    with ExitStack() as teardown:
        yield ExampleDeployment(tmp_path, teardown)


def test_example_configurations_form_a_cluster_that_survives_the_runbook(deployment, tmp_path):
    host_arguments = [argument for name in HOST_NAMES[:3] for argument in ("--host", deployment.addresses[name])]
    run_pipesort("credentials", "create", "--directory", tmp_path / "credentials", *host_arguments)
    etcd_processes = [deployment.start_service(host_name, "etcd", "etcd.yaml") for host_name in HOST_NAMES[:3]]
    for host_name in HOST_NAMES[:2]:
        deployment.start_service(host_name, "coordinator", "coordinator.toml")
    deployment.start_service("node17", "worker", "worker.toml")
    cluster = Cluster(deployment.write_config("sort3", "client.toml").parent)
    wait_until(cluster.list_nodes, "the worker has registered")
    data = make_records(10_000)
    cluster.put_bytes("input", data)
    replace_etcd_member(deployment, etcd_processes[2])
    fill_and_recover_etcd(deployment)
    cluster.run("sort", "input", "output")
    assert cluster.get_bytes("output") == sort_records(data)


def test_credentials_rotate_with_rolling_restarts(start_cluster, tmp_path):
    cluster = start_cluster(nodes=2, disks=1, tls=True)
    data = make_records(1000)
    cluster.put_bytes("input", data)
    old_client = Cluster(tmp_path)
    shutil.copytree(cluster.directory / "credentials", tmp_path / "credentials")
    old_client.client_config.write_text(cluster.client_config.read_text() + 'connect_timeout = "0s"\n')
    old_client.run("ls")
    for stage in (1, 2, 3):
        rotation = cluster.run_json("credentials", "rotate", "--directory", cluster.directory / "credentials")
        assert rotation["stage"] == stage
        cluster.restart("worker", 0)
        cluster.run("sort", "input", "output", "--replace")
        assert cluster.get_bytes("output") == sort_records(data)
        for role, index in [("worker", 1), ("etcd", 0), ("coordinator", 0)]:
            cluster.restart(role, index)
    cluster.run("verify", "output", "--input", "input")
    old_client.run("ls", expected_exit_code=EXIT_UNAVAILABLE)
