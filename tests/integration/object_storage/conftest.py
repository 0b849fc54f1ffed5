import pytest

from harness.object_store import Bucket, make_s3_options, run_seaweedfs
from s3_mock import MockStore

SMALL_PAGE_SIZE = 2


@pytest.fixture
def store():
    """A mock whose listings have many pages."""
    with MockStore() as mock:
        mock.page_size = SMALL_PAGE_SIZE
        yield mock


@pytest.fixture
def start_s3_cluster(store, start_cluster, tmp_path):
    """Like start_cluster, with three workers that use `store`."""
    options = {"nodes": 3, "disks": 2, "failure_timeout": "2s", **make_s3_options(store.endpoint, tmp_path)}
    return lambda **changes: start_cluster(**options | changes)


@pytest.fixture(scope="module", params=[pytest.param("mock", marks=pytest.mark.core), "seaweedfs"])
def bucket(request, tmp_path_factory):
    """It is shared, so each test uses a prefix of its own."""
    if request.param == "seaweedfs":
        with run_seaweedfs(tmp_path_factory.mktemp("seaweedfs")) as real_bucket:
            yield real_bucket
    else:
        with MockStore() as mock:
            mock.page_size = SMALL_PAGE_SIZE
            yield Bucket(mock.endpoint)


@pytest.fixture(scope="module")
def module_cluster(start_module_cluster, bucket, tmp_path_factory):
    return start_module_cluster(nodes=4, disks=2, **make_s3_options(bucket.endpoint, tmp_path_factory.mktemp("s3")))
