import os
import re
import shutil
from contextlib import ExitStack, contextmanager, nullcontext
from pathlib import Path

import pytest

pytest.register_assert_rewrite("harness")

from harness import attempts  # noqa: E402
from harness.cluster import Cluster, copy_logs, use_memory_directory  # noqa: E402
from harness.program import BINARY  # noqa: E402

# pytest deletes its own temporary directories after three further runs.
FAILED_TEST_DIRECTORY = Path(BINARY).parent / "failed-tests"


def scan_directory_if_present(path):
    try:
        return os.scandir(path)
    except FileNotFoundError:
        return nullcontext([])


# In Python 3.11, Path.glob() raises FileNotFoundError if a worker deletes a directory that the search has listed.
Path._scandir = scan_directory_if_present


def pytest_configure(config):
    config.pluginmanager.register(attempts)


@contextmanager
def provide_cluster_factory(tmp_path_factory, pytestconfig, use_directory):
    live_clusters = pytestconfig.stash.setdefault(LIVE_CLUSTERS, [])
    with ExitStack() as teardown:

        def start_cluster(**options):
            cluster = Cluster(teardown.enter_context(use_directory(tmp_path_factory.mktemp("cluster"))))
            live_clusters.append(cluster)
            teardown.callback(cluster.destroy)
            teardown.callback(live_clusters.remove, cluster)
            return cluster.start(**options)

        yield start_cluster


LIVE_CLUSTERS = pytest.StashKey[list]()


@pytest.fixture
def start_cluster(tmp_path_factory, pytestconfig):
    """A function that takes the options of `cluster start`, as in start_cluster(nodes=3, memory="64MiB")."""
    with provide_cluster_factory(tmp_path_factory, pytestconfig, use_memory_directory) as start:
        yield start


@pytest.fixture(scope="module")
def start_module_cluster(tmp_path_factory, pytestconfig):
    """Like start_cluster, for clusters that the tests of one module share. They lie on the real file system."""
    with provide_cluster_factory(tmp_path_factory, pytestconfig, nullcontext) as start:
        yield start


@pytest.fixture(scope="module")
def module_cluster(start_module_cluster):
    return start_module_cluster(nodes=3, disks=2)


@pytest.fixture
def cluster(module_cluster):
    """Three workers with two disks each, without datasets or files to import. For tests that inject no faults."""
    yield module_cluster
    for name in module_cluster.list_datasets():
        module_cluster.run("rm", name)
    if any(module_cluster.directory.glob("worker-*/disk-*/export/*")):
        # This also ends the work of the garbage collector, which would race with the deletion below.
        module_cluster.run("unexport", ".", "--older-than", "0s")
    for root_name in ("import", "export"):
        for root in module_cluster.directory.glob(f"worker-*/disk-*/{root_name}"):
            shutil.rmtree(root)
            root.mkdir()


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """Starts the slowest tests first, and keeps those that share a cluster in one process."""
    for item in items:
        if "start_module_cluster" in item.fixturenames:
            item.add_marker(pytest.mark.xdist_group(item.module.__name__))
    items.sort(key=lambda item: (not item.get_closest_marker("slow"), not item.get_closest_marker("xdist_group")))


def list_saved_clusters(item):
    """Returns the clusters of chaos runs. These end before the test's assertions, and save their logs in tmp_path."""
    tmp_path = item.funcargs.get("tmp_path")
    return [Cluster(directory) for directory in sorted(tmp_path.glob("seed-*"))] if tmp_path else []


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    report = (yield).get_result()
    if report.failed:
        for test_cluster in item.config.stash.get(LIVE_CLUSTERS, []) + list_saved_clusters(item):
            log_directory = FAILED_TEST_DIRECTORY / re.sub(r"\W+", "-", item.name)[:200] / test_cluster.directory.name
            copy_logs(test_cluster.directory, log_directory)
            report.sections.append((f"logs, kept in {log_directory}", test_cluster.format_log_tails()))
