#!/usr/bin/python3
"""Many senders and one receiver through a switch with a small buffer, with and without grant limits.

Needs root and iproute2. It creates two network namespaces, and deletes them when it ends.
"""

import argparse
import contextlib
import json
import os
import pwd
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

RECEIVER_HOST = "192.0.2.2"
SENDER_HOST = "198.51.100.2"
# TCP payload per 1,514-byte Ethernet frame.
PAYLOAD_FRACTION = 1448 / 1514
# The ratio of the defaults, 10 s to 200 ms.
FAILURE_TIMEOUT_FACTOR = 50


@dataclass(frozen=True)
class Namespaces:
    receiver: str
    senders: str


def run_command(command: str) -> str:
    return subprocess.run(command.split(), check=True, stdout=subprocess.PIPE, text=True).stdout


@contextlib.contextmanager
def create_namespaces(route_options: str) -> Iterator[Namespaces]:
    namespaces = Namespaces(*(f"pipesort-incast-{os.getpid()}-{role}" for role in ("receiver", "senders")))
    with contextlib.ExitStack() as stack:
        for namespace, host in ((namespaces.receiver, RECEIVER_HOST), (namespaces.senders, SENDER_HOST)):
            run_command(f"ip netns add {namespace}")
            stack.callback(run_command, f"ip netns delete {namespace}")
            run_command(f"ip -n {namespace} tuntap add eth0 mode tun")
            run_command(f"ip -n {namespace} address add {host}/32 dev eth0")
            # Only the switch drops packets.
            run_command(f"ip -n {namespace} link set eth0 txqueuelen 30000 up")
            run_command(f"ip -n {namespace} route add default dev eth0 {route_options}")
        yield namespaces


def read_tcp_counters(namespace: str) -> dict[str, int]:
    tcp = json.loads(run_command(f"ip netns exec {namespace} nstat -aszj"))["kernel"]
    return {"retransmits": tcp["TcpRetransSegs"], "timeouts": tcp["TcpExtTCPTimeouts"]}


def measure_incast(arguments: argparse.Namespace, grant_options: str) -> dict[str, float]:
    bytes_per_second = arguments.megabits_per_second * 1e6 / 8
    route_options = f"rto_min {arguments.min_timeout_ms}ms"
    if arguments.congestion_control:
        route_options += f" congctl {arguments.congestion_control}"
    with create_namespaces(route_options) as namespaces:
        # A switch that waits for a core delivers packets in bursts, and then drops them.
        switch_command = (
            f"chrt --fifo 1 {arguments.build}/packet_switch --namespaces {namespaces.senders} {namespaces.receiver} "
            f"--bytes-per-second {bytes_per_second} --buffer-bytes {arguments.buffer_bytes} "
            f"--round-trip-seconds {arguments.round_trip_ms / 1000}"
        )
        with subprocess.Popen(switch_command.split(), stdin=subprocess.PIPE, stdout=subprocess.PIPE) as switch:
            if switch.stdout is None or switch.stdout.readline() != b"ready\n":
                raise RuntimeError(f"{switch_command} did not start")
            output = run_command(
                f"{arguments.build}/exchange_benchmark --incast --members {arguments.senders + 1} --cpus 1 "
                f"--page-size {arguments.page_size} --bytes-per-sender {arguments.bytes_per_sender} "
                f"--send-pages {arguments.send_pages} {grant_options} "
                f"--user-id {pwd.getpwnam(arguments.user).pw_uid} "
                f"--failure-timeout-ms {FAILURE_TIMEOUT_FACTOR * arguments.min_timeout_ms} "
                f"--namespaces {namespaces.receiver} {namespaces.senders} --hosts {RECEIVER_HOST} {SENDER_HOST}"
            )
            result: dict[str, float] = json.loads(output) | json.loads(switch.communicate()[0])
        result |= read_tcp_counters(namespaces.senders)
    result["link_fraction"] = round(result["received_megabytes_per_second"] * 1e6 / bytes_per_second, 3)
    result["sustained_fraction"] = round(result["sustained_megabytes_per_second"] * 1e6 / bytes_per_second, 3)
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--build", type=Path, default=Path("build"), help="directory of the two programs")
    parser.add_argument("--senders", type=int, default=400, help="number of sender processes")
    parser.add_argument("--megabits-per-second", type=int, default=250, help="rate of the switch port")
    parser.add_argument("--round-trip-ms", type=float, default=0.4, help="round-trip time without queueing")
    parser.add_argument("--min-timeout-ms", type=int, default=200, help="lowest retransmission timeout of TCP")
    parser.add_argument("--congestion-control", help="forces a TCP algorithm instead of the program's choice")
    parser.add_argument("--user", default="nobody", help="runs the senders and the receiver, as a service user would")
    parser.add_argument("--buffer-bytes", type=int, default=128 * 1024, help="buffer of the switch port")
    parser.add_argument("--bytes-per-sender", type=int, default=1_500_000, help="bytes that each sender sends")
    parser.add_argument("--page-size", type=int, default=32 * 1024, help="bytes per page")
    parser.add_argument("--send-pages", type=int, default=16, help="pages that each sender can queue")
    parser.add_argument("--calibration-factor", type=float, default=1, help="calibrated over real rate; 0: unknown")
    parser.add_argument("--grant-options", default="", help="benchmark options that override the default limits")
    parser.add_argument("--mode", choices=["grants", "unlimited"], help="run only this mode")
    arguments = parser.parse_args()

    # With limits above all that the senders can queue, each announced page is granted at once.
    queued_page_count = arguments.senders * arguments.send_pages
    calibrated_rate = arguments.megabits_per_second * 1e6 / 8 * PAYLOAD_FRACTION * arguments.calibration_factor
    modes = {
        "grants": f"--receive-pages {2**26 // arguments.page_size} --calibrated-bytes-per-second {calibrated_rate} "
        f"{arguments.grant_options}",
        "unlimited": f"--receive-pages {4 * queued_page_count} --max-grantees {arguments.senders} "
        f"--max-granted-bytes {2 * queued_page_count * arguments.page_size}",
    }
    for mode, grant_options in modes.items():
        if arguments.mode in (None, mode):
            print(json.dumps({"mode": mode} | measure_incast(arguments, grant_options)), flush=True)


if __name__ == "__main__":
    main()
