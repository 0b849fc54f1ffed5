#!/usr/bin/env python3
"""Times typed keys, --unique and lookups without throttles, through the command line and the HTTP API.

Each run generates `amounts` with a new seed, and prints one line of JSON for each key, with wall times in seconds.
"""

import argparse
import json
import secrets
import tempfile
import time
import tomllib
import urllib.request
from pathlib import Path

from benchmark_cluster import Document, LocalCluster
from profiles import RECORD_SIZE

# The options of each sort, and a value of its key that about one record has.
CASES = [
    (["--key", "40:10"], None),
    (["--key", "40:8:int-le"], None),
    (["--key", "40:8:float-le"], None),
    (["--key", "0:6:packed"], "-1234567"),
    (["--key", "6:11:zoned"], "-1234567"),
    (["--key", "17:13:decimal"], "-12345.67"),
    (["--key", "17:13:ebcdic"], "    -12345.67"),
    (["--key", "40:10", "--unique", "first"], None),
    (["--key", "40:2", "--unique", "last"], "AB"),
]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--records", type=int, nargs="+", default=[1000, 20_000_000])
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--binary", type=Path, default=Path(__file__).resolve().parents[1] / "build" / "pipesort")
    parser.add_argument("--directory", type=Path, help="holds the cluster and the files")
    return parser.parse_args()


def measure_command(cluster: LocalCluster, *arguments: object) -> float:
    start_time = time.monotonic()
    cluster.run(*arguments)
    return round(time.monotonic() - start_time, 3)


def measure_api_request(cluster: LocalCluster, request: Document) -> float:
    config = tomllib.loads(cluster.client_config.read_text())
    token = (cluster.client_config.parent / config["credentials_directory"] / "token").read_text().strip()
    url = f"http://{config['coordinators'][0]}/v1/jobs?wait_seconds=60"
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    start_time = time.monotonic()
    with urllib.request.urlopen(urllib.request.Request(url, json.dumps(request).encode(), headers)) as response:
        state = json.load(response)["state"]
    if state != "succeeded":
        raise RuntimeError(f"the job has state={state}")
    return round(time.monotonic() - start_time, 3)


def measure_case(cluster: LocalCluster, input_path: Path, options: list[str], value: str | None) -> Document:
    output_path = input_path.with_name("output.dat")
    file_options = ["--record-format", "binary", "--memory", "1GiB", *options]
    seconds = {"sort_file": measure_command(cluster, "sort-file", input_path, output_path, *file_options)}
    job_id = secrets.token_hex(8)
    seconds["sort"] = measure_command(cluster, "sort", "input", "output", "--replicas", 1, "--job-id", job_id, *options)
    request = cluster.run_json("status", job_id)["request"]["sort"]
    cluster.run("rm", "output")
    seconds["api"] = measure_api_request(cluster, {"sort": request})
    seconds["verify"] = measure_command(cluster, "verify", "output", "--input", "input")
    if value is not None:
        seconds["lookup"] = measure_command(cluster, "get", "output", output_path, f"--equals={value}")
    cluster.run("rm", "output")
    output_path.unlink()
    return seconds


def main() -> None:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory(prefix="pipesort-", dir=arguments.directory) as directory:
        input_path = Path(directory) / "input.dat"
        cluster = LocalCluster(arguments.binary, Path(directory) / "cluster")
        cluster.start("--nodes", 4, "--threads", 4, "--memory", "1GiB")
        try:
            for record_count in arguments.records * arguments.runs:
                shape = ["--records", record_count, "--record-size", RECORD_SIZE, "--distribution", "amounts"]
                cluster.run("generate", "input", *shape, "--seed", secrets.randbits(31), "--replicas", 1, "--replace")
                cluster.run("get", "input", input_path)
                for options, value in CASES:
                    seconds = measure_case(cluster, input_path, options, value)
                    print(json.dumps({"records": record_count, "options": " ".join(options), **seconds}), flush=True)
        finally:
            cluster.destroy()


if __name__ == "__main__":
    main()
