#!/usr/bin/env python3
"""Times import and export against an S3 mock with emulated latency and rates. Prints one line of JSON per job.

The limit is the time of the store, the disks or the links, whichever is longest. The links carry only the parity.
"""

import argparse
import json
import math
import os
import re
import tempfile
import time
from pathlib import Path

from benchmark_cluster import LocalCluster
from dataset_cluster import create_parser, run_cluster
from profiles import RECORD_SIZE, Profile
from s3_mock import BUCKET, MockStore, store_bytes

MAX_PARITY_COLUMN_COUNT = 16


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__, default_node_count=4)
    parser.add_argument("--objects", type=int, nargs="+", default=[2, 4000], help="numbers of objects in the feed")
    parser.add_argument("--store-mb-per-second", type=float, default=math.inf)
    parser.add_argument("--connection-mb-per-second", type=float, default=80)
    parser.add_argument("--latency-ms", type=float, default=20)
    parser.add_argument("--repeats", type=int, default=3)
    return parser.parse_args()


def get_peak_rss_mb(cluster: LocalCluster) -> float:
    texts = [Path(f"/proc/{process['pid']}/status").read_text() for process in cluster.list_processes("worker")]
    return max(int(size) for text in texts for size in re.findall(r"VmHWM:\s*(\d+)", text)) * 1024 / 1e6


def time_job(cluster: LocalCluster, store: MockStore, limit_seconds: float, *arguments: object) -> dict[str, object]:
    store.history.clear()
    start_time = time.monotonic()
    status = cluster.run_json(*arguments)
    seconds = time.monotonic() - start_time
    disks = [disk for node in status["nodes"] for disk in node["disks"]]
    return {
        "job": arguments[0],
        "seconds": round(seconds, 2),
        "limit_seconds": round(limit_seconds, 2),
        "ratio": round(seconds / limit_seconds, 2) if limit_seconds else None,
        "request_count": len(store.history),
        "peak_rss_mb": round(get_peak_rss_mb(cluster)),
        "phases": {name: round(value, 2) for name, value in status["phases"].items()},
        "mean_disk_seconds": round(sum(float(disk["busy_seconds"]) for disk in disks) / len(disks), 2),
        "busiest_disk": max(disks, key=lambda disk: float(disk["busy_seconds"])),
    }


def time_round_trip(cluster: LocalCluster, store: MockStore, profile: Profile, object_count: int) -> None:
    node_count = len(cluster.list_processes("worker"))
    object_size = int(profile.input_bytes * node_count / object_count) // RECORD_SIZE * RECORD_SIZE
    feed = {f"feed/part-{index}": store_bytes(os.urandom(object_size)) for index in range(object_count)}
    store.objects = dict(feed)
    store_seconds = object_size * object_count / store.total_bytes_per_second
    disk_seconds = object_size * object_count / (node_count * profile.disk_count * profile.disk_rate or math.inf)
    column_count = min(node_count, MAX_PARITY_COLUMN_COUNT)
    link_seconds = profile.input_bytes * (column_count - 1) / (column_count - 2) / (profile.link_rate or math.inf)
    import_seconds = max(store_seconds, link_seconds, disk_seconds * column_count / (column_count - 2))
    results = [
        time_job(cluster, store, import_seconds, "import", "data", "--parity", "--glob", f"s3://{BUCKET}/feed"),
        time_job(cluster, store, max(store_seconds, disk_seconds), "export", "data", f"s3://{BUCKET}/result"),
    ]
    exported = [stored.data for key, stored in sorted(store.objects.items()) if key.startswith("result/part-")]
    assert b"".join(exported) == b"".join(stored.data for stored in feed.values())
    cluster.run("rm", "data")
    for result in results:
        print(json.dumps({"object_count": object_count, **result}), flush=True)


def main() -> None:
    arguments = parse_arguments()
    with MockStore() as store, tempfile.TemporaryDirectory() as directory:
        store.latency_seconds = arguments.latency_ms / 1e3
        store.connection_bytes_per_second = arguments.connection_mb_per_second * 1e6
        store.total_bytes_per_second = arguments.store_mb_per_second * 1e6
        options: list[object] = ["--s3-endpoint", store.endpoint, "--s3-root", f"s3://{BUCKET}"]
        options += ["--s3-credentials-file", store.credentials.write_file(Path(directory, "credentials"))]
        with run_cluster(arguments, *options) as (cluster, profile):
            for object_count in arguments.objects * arguments.repeats:
                time_round_trip(cluster, store, profile, object_count)


if __name__ == "__main__":
    main()
