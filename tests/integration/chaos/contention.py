"""Clients that contend for a few names with overlapping puts, merges, removals, interrupts and shared job IDs.

Each put and each feed has one record with a unique label, so a read shows which commands have made up the dataset.
"""

import itertools
import signal
import threading
import time
from contextlib import suppress

from chaos.history import Operation, get_time
from harness.program import EXIT_UNAVAILABLE

NAMES = ("contended-0", "contended-1")
RECORD_SIZE = 100
MAX_PRODUCER_DELAY_SECONDS = 0.5
MAX_INTERRUPT_DELAY_SECONDS = 0.1
INTERRUPT_SIGNALS = [[]] * 6 + [[signal.SIGINT], [signal.SIGINT, signal.SIGTERM], [signal.SIGKILL]]


def make_record(label):
    return label.encode().ljust(RECORD_SIZE - 1) + b"\n"


def send_signals(process, signal_numbers):
    for signal_number in signal_numbers:
        process.send_signal(signal_number)


class ContendingClients:
    """Records each command in `operations`. Its methods that take `random` are thread-safe."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.operations = []
        self.sequence = itertools.count()
        self.latest_put_ids = {}

    def run_command(self, command, argument, **fields):
        """Returns the recorded Operation and the command's stdout."""
        start = get_time()
        client = self.cluster.run(command, argument, *(["-"] if command == "get" else []), expected_exit_code=None)
        operation = Operation(command, start, get_time(), client.exit_code, error=client.stderr, **fields)
        self.operations.append(operation)
        return operation, client.stdout

    def run_writer(self, random, arguments, name, label, job_id, input_delay_seconds=0):
        start = get_time()
        client = self.cluster.spawn(*arguments, "--replace", "--job-id", job_id, "--quiet")
        interrupt_delay_seconds = input_delay_seconds + random.uniform(0, MAX_INTERRUPT_DELAY_SECONDS)
        interrupt_arguments = [client.process, random.choice(INTERRUPT_SIGNALS)]
        interrupt = threading.Timer(interrupt_delay_seconds, send_signals, interrupt_arguments)
        interrupt.start()
        time.sleep(input_delay_seconds)
        # A pipe holds the record, and the client is reaped only after the signals, so its process ID stays its own.
        with suppress(BrokenPipeError):
            client.process.stdin.write(make_record(label))
            client.process.stdin.close()
        client.process.stdin = None
        interrupt.join()
        client.wait(expected_exit_code=None)
        fields = {"name": name, "job_id": job_id, "request": {"label": label}, "error": client.stderr}
        self.operations.append(Operation(arguments[0], start, get_time(), client.exit_code, **fields))
        if client.exit_code < 0 or client.exit_code == EXIT_UNAVAILABLE:
            self.run_command("cancel", job_id, job_id=job_id)

    def put_record(self, random):
        name, label = random.choice(NAMES), f"put-{next(self.sequence)}"
        job_id = self.latest_put_ids[name] = random.choice([label, label, self.latest_put_ids.get(name, label)])
        delay_seconds = random.choice([0, random.uniform(0, MAX_PRODUCER_DELAY_SECONDS)])
        self.run_writer(random, ["put", name, "-"], name, label, job_id, delay_seconds)

    def merge_record(self, random):
        name, label = random.choice(NAMES), f"merge-{next(self.sequence)}"
        if self.cluster.run("put", label, "-", stdin_bytes=make_record(label), expected_exit_code=None).exit_code == 0:
            self.run_writer(random, ["sort", name, label, name], name, label, job_id=label)

    def remove_dataset(self, random):
        name = random.choice(NAMES)
        self.run_command("rm", name, name=name)

    def read_datasets(self, _random=None):
        for name in NAMES:
            operation, stdout = self.run_command("get", name, name=name)
            operation.response["labels"] = stdout.decode().split()
