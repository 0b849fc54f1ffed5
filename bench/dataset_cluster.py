"""The arguments and the cluster that the benchmarks of dataset jobs have in common."""

import argparse
import secrets
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path

from benchmark_cluster import LocalCluster, use_temporary_cluster
from profiles import PROFILES, RECORD_SIZE, Profile


def create_parser(description: str, default_node_count: int) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("profile", choices=PROFILES)
    parser.add_argument("--nodes", type=int, default=default_node_count)
    parser.add_argument("--input-mb", type=float, help="data per node; default: the profile's")
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--binary", type=Path, default=Path(__file__).resolve().parents[1] / "build" / "pipesort")
    parser.add_argument("--directory", type=Path, help="parent of the cluster's directory")
    return parser


@contextmanager
def run_cluster(arguments: argparse.Namespace, *options: object) -> Iterator[tuple[LocalCluster, Profile]]:
    """Starts a new cluster by the arguments of create_parser(), and destroys it on exit."""
    profile = PROFILES[arguments.profile]
    if arguments.input_mb:
        profile = replace(profile, input_bytes=arguments.input_mb * 1e6)
    with use_temporary_cluster(arguments.binary, arguments.directory) as cluster:
        cluster.start_with_profile(profile, "--nodes", arguments.nodes, *(["--tls"] if arguments.tls else []), *options)
        yield cluster, profile


def create_generate_options(profile: Profile, node_count: int, record_size: int = RECORD_SIZE) -> list[object]:
    record_count = int(profile.input_bytes * node_count) // record_size
    return ["--record-size", record_size, "--records", record_count, "--seed", secrets.randbits(32)]
