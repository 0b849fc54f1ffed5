"""Archives of the clusters that earlier releases have written."""

import random
import re
import shutil
import tarfile
from contextlib import contextmanager

from harness.cluster import Cluster
from harness.program import run_pipesort


def write_cluster_archive(cluster, archive_path):
    """Stops `cluster`, and moves its files into the archive, without certificates and logs."""
    cluster.stop()
    # The catalog is encrypted with this token, which admits nobody to the extracted cluster.
    (cluster.directory / "credentials" / "token").rename(cluster.directory / "retired_tokens")
    shutil.rmtree(cluster.directory / "credentials")
    for path in cluster.list_logs():
        path.unlink()
    with tarfile.open(archive_path, "w:xz", preset=9) as archive:
        archive.add(cluster.directory, ".")
    shutil.rmtree(cluster.directory)


@contextmanager
def use_archived_cluster(archive_path, directory):
    """Yields the stopped cluster, with new credentials, and on another loopback address so that tests can overlap."""
    with tarfile.open(archive_path) as archive:
        archive.extractall(directory)
    host = "127.{}.{}.{}".format(*(random.SystemRandom().randint(1, 254) for _ in range(3)))
    for path in [*directory.glob("*.toml"), *directory.glob("*/*.toml"), *directory.glob("*/*.yaml")]:
        path.write_text(re.sub(r"\b127\.\d+\.\d+\.\d+", host, path.read_text()))
    run_pipesort("credentials", "create", "--directory", directory / "credentials", "--host", host)
    for path in directory.glob("retired_tokens"):
        path.rename(directory / "credentials" / path.name)
    cluster = Cluster(directory)
    try:
        yield cluster
    finally:
        cluster.destroy()
