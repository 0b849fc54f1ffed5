#!/usr/bin/env python3
"""Times `ls -lR` on a new mount of many sorted datasets. Prints one line of JSON per run."""

import json
import subprocess
import time
from contextlib import ExitStack

from dataset_cluster import create_generate_options, create_parser, run_cluster
from handover_benchmark import mount_local_directory
from profiles import RECORD_SIZE


def main() -> None:
    parser = create_parser(__doc__, default_node_count=16)
    parser.add_argument("--datasets", type=int, default=25)
    parser.add_argument("--repeats", type=int, default=3)
    parser.set_defaults(input_mb=1)
    arguments = parser.parse_args()
    with run_cluster(arguments) as (cluster, profile):
        status = cluster.run_json("generate", "input", *create_generate_options(profile, arguments.nodes))
        for index in range(arguments.datasets):
            cluster.run("sort", "input", f"sorted-{index}")
        cluster.run("rm", "input")
        for _ in range(arguments.repeats):
            with ExitStack() as teardown:
                mount = mount_local_directory(cluster, "worker-0", teardown).parents[1]
                start_time = time.monotonic()
                listing = subprocess.check_output(["ls", "-lR", mount], text=True)
                seconds = time.monotonic() - start_time
            sizes = [int(line.split()[4]) for line in listing.splitlines() if line.endswith(".dat")]
            if sum(sizes) != arguments.datasets * status["record_count"] * RECORD_SIZE:
                raise RuntimeError(f"the listed files have size={sum(sizes)}, which is not that of the datasets")
            print(json.dumps({"file_count": len(sizes), "seconds": round(seconds, 3)}), flush=True)


if __name__ == "__main__":
    main()
