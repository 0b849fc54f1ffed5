"""Transfers stay within a worker's memory, with TLS and with every encoder."""

import random

import pytest

from harness.object_store import ROOT, create_certificate, make_s3_options
from harness.schemas import Column, write_schema
from s3_mock import MockStore


@pytest.mark.parametrize("memory_mib", [96, 256])
def test_exports_and_imports_stay_within_the_memory(start_cluster, tmp_path, memory_mib):
    context, certificate = create_certificate(tmp_path, "IP:127.0.0.1")
    schema = write_schema(tmp_path / "schema.toml", [Column(f"field_{i}", 8 * i, 8, "uint-be") for i in range(10)])
    with MockStore(context) as store:
        options = make_s3_options(store.endpoint, tmp_path)
        cluster = start_cluster(nodes=3, disks=2, memory=f"{memory_mib}MiB", s3_ca_file=certificate, **options)
        checksum = cluster.put_bytes("data", random.Random(0).randbytes(160_000_000), "--schema", schema)["checksum"]
        for name, arguments in [("plain", []), ("encoded", ["--format", "csv", "--compression", "zstd"])]:
            cluster.run("export", "data", f"{ROOT}/{name}", *arguments)
            copy = cluster.run_json("import", name, "--parity", "--glob", f"{ROOT}/{name}", "--schema", schema)
            assert copy["checksum"] == checksum
            cluster.run("rm", name)
    for index in range(3):
        assert cluster.get_peak_rss_bytes("worker", index) <= memory_mib << 20
