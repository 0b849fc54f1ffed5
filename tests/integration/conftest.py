import shutil
from contextlib import ExitStack

import pytest

pytest.register_assert_rewrite("harness")

from harness.cluster import Cluster  # noqa: E402


def provide_cluster_factory(tmp_path_factory, live_clusters):
    clusters = []

    def start_cluster(**options):
        cluster = Cluster(tmp_path_factory.mktemp("cluster"))
        clusters.append(cluster)
        live_clusters.append(cluster)
        return cluster.start(**options)

    yield start_cluster
    for cluster in clusters:
        live_clusters.remove(cluster)
    with ExitStack() as teardown:
        for cluster in clusters:
            teardown.callback(cluster.destroy)


LIVE_CLUSTERS = pytest.StashKey[list]()


@pytest.fixture
def start_cluster(tmp_path_factory, pytestconfig):
    """A function that takes the options of `cluster start`, as in start_cluster(nodes=3, memory="64MiB")."""
    yield from provide_cluster_factory(tmp_path_factory, pytestconfig.stash.setdefault(LIVE_CLUSTERS, []))


@pytest.fixture(scope="module")
def start_module_cluster(tmp_path_factory, pytestconfig):
    """Like start_cluster, for clusters that the tests of one module share."""
    yield from provide_cluster_factory(tmp_path_factory, pytestconfig.stash.setdefault(LIVE_CLUSTERS, []))


@pytest.fixture(scope="module")
def module_cluster(start_module_cluster):
    return start_module_cluster(nodes=3, disks=2)


@pytest.fixture
def cluster(module_cluster):
    """Three workers with two disks each, without datasets or files to import. For tests that inject no faults."""
    yield module_cluster
    for name in module_cluster.list_datasets():
        module_cluster.run("rm", name)
    for root_name in ("import", "export"):
        for root in module_cluster.directory.glob(f"worker-*/disk-*/{root_name}"):
            shutil.rmtree(root)
            root.mkdir()


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    report = (yield).get_result()
    if report.failed:
        for live_cluster in item.config.stash.get(LIVE_CLUSTERS, []):
            report.sections.append((f"logs of {live_cluster.directory}", live_cluster.format_log_tails()))
