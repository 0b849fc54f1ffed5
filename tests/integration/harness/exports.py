"""Reads exports as docs/datasets.md tells a consumer to."""

import json

from harness.records import compute_checksum


def list_export_directories(cluster, name="night", node_pattern="*"):
    return sorted(cluster.directory.glob(f"worker-{node_pattern}/disk-*/export/{name}"))


def read_export(directories):
    """Checks that the directories hold one complete export and nothing else, and returns its records."""
    paths, summaries = [], []
    for directory in directories:
        marker = json.loads((directory / "_SUCCESS").read_text())
        file_names = marker.pop("file_names")
        assert sorted(path.name for path in directory.iterdir()) == ["_SUCCESS", *file_names]
        paths += [directory / name for name in file_names]
        summaries.append(marker)
    assert summaries and all(summary == marker for summary in summaries), summaries
    data = b"".join(path.read_bytes() for path in sorted(paths, key=lambda path: path.name))
    assert (len(paths), compute_checksum(data, marker["record_size"])) == (marker["file_count"], marker["checksum"])
    return data


def snapshot_files(directories):
    """Returns a value that changes if any file in the directories is added, removed, replaced or written."""
    paths = [path for directory in directories for path in directory.rglob("*")]
    return {path: (path.stat().st_ino, path.stat().st_ctime_ns) for path in paths}
