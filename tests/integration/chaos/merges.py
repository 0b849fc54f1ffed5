"""The clients of a chaos run that merge feeds into one dataset at the same time, and look up its keys."""

import errno
import json
import tempfile
from functools import cache

import numpy
from chaos.feeds import KEY, KEY_SIZE, MergeModel, count_feed_records, make_feed
from chaos.workload import compute_digest
from harness.program import EXIT_UNAVAILABLE
from harness.records import make_key_arguments
from harness.waiting import wait_until

MERGED = "merged"
REFERENCE = "reference"
ALL_KEYS = ((bytes(KEY_SIZE), b"\xff" * KEY_SIZE),)
LOOKUP_KEY_COUNT = 20
IMPORT_FILE_COUNT = 3


class MergeClients:
    """Its methods that take `random` are thread-safe."""

    def __init__(self, workload):
        self.workload = workload
        self.cluster = workload.cluster
        self.settings = settings = workload.profile.merges
        self.unique_options = ["--unique", settings.unique] if settings.unique else []
        self.partition_options = ["--partition-like", REFERENCE] if settings.has_reference else []
        self.ended_merge_count = 0
        # Pairs of an Operation and the key ranges that it has read.
        self.lookups = []
        self.feeds = {MERGED: make_feed(settings.initial_record_count, [workload.history.seed])}
        self.cluster.put_bytes(MERGED, self.feeds[MERGED].tobytes(), "--record-format", "binary", "--parity")
        # Later merges inherit these options.
        options = [*make_key_arguments(KEY), "--group-prefix", int(settings.has_groups)]
        if settings.has_reference:
            self.cluster.run("sort", MERGED, REFERENCE, *options)
            self.read_partitions(REFERENCE)
        self.cluster.run("sort", MERGED, MERGED, "--replace", *options, *self.unique_options, *self.partition_options)

    def write_import_files(self, name, random):
        """Returns their paths, or none if a disk of limited size is full, as it can be while a job recovers."""
        indexes = sorted(random.sample(range(len(self.cluster.list_processes("worker"))), IMPORT_FILE_COUNT))
        parts = zip(indexes, numpy.array_split(self.feeds[name], IMPORT_FILE_COUNT))
        try:
            return [self.cluster.write_import_file(index, 0, name, part.tobytes()) for index, part in parts]
        except OSError as error:
            if error.errno != errno.ENOSPC or not self.workload.profile.free_space_factor:
                raise
            for path in self.cluster.directory.glob(f"worker-*/disk-0/import/{name}"):
                path.unlink()
            return []

    def load_feed(self, name, method, random):
        """`method` is a command with its protection. Returns whether it has succeeded."""
        command, *options = method.split()
        if command == "put":
            paths = [self.cluster.directory / f"{name}.dat"]
            paths[0].write_bytes(self.feeds[name].tobytes())
            options += paths
        else:
            paths = wait_until(
                lambda: self.write_import_files(name, random),
                f"{IMPORT_FILE_COUNT} random workers have space for the feed {name}",
                self.workload.profile.client_timeout_seconds,
            )
            options += ["--glob", name]
        fields = {"label": "load", "name": name, "request": {"method": method}}
        operation = self.workload.run_command(command, name, *options, "--record-format", "binary", **fields)
        for path in paths:
            path.unlink()
        return operation.exit_code == 0

    def merge_feed(self, random):
        """The first client may be killed. The command is repeated whatever its outcome, as by a rerun of a script."""
        index = next(self.workload.sequence)
        name, method = f"merge-{index}", random.choice(self.settings.load_methods)
        self.feeds[name] = make_feed(self.settings.feed_record_count, [self.workload.history.seed, index + 1])
        if not self.load_feed(name, method, random):
            return
        arguments = ["sort", MERGED, name, MERGED, "--replace", "--job-id", name, "--retry-failed"]
        arguments += [*self.unique_options, *self.partition_options]
        fields = {"label": "merge", "name": name, "request": {"method": method}}
        delay_seconds = random.choice([None, random.uniform(0.01, 0.3)])
        self.workload.run_command(*arguments, kill_delay_seconds=delay_seconds, **fields)
        while self.workload.run_command(*arguments, **fields).exit_code == EXIT_UNAVAILABLE:
            pass
        self.ended_merge_count += 1
        self.workload.run_command("rm", name, label="remove_feed", name=name)
        if self.settings.has_groups:
            self.read_partitions(MERGED)

    def read_stdout(self, *arguments, **fields):
        """Returns the recorded Operation and its output."""
        with tempfile.TemporaryFile(dir=self.cluster.directory) as file:
            operation = self.workload.run_command(*arguments, output_file=file, **fields)
            file.seek(0)
            return operation, file.read()

    def read_partitions(self, name):
        operation, output = self.read_stdout("manifest", name, name=name)
        if operation.exit_code == 0:
            operation.response["groups"] = [
                [int(partition[key][:2], 16) for key in ("first_key", "last_key")] if partition["record_count"] else []
                for partition in json.loads(output)["partitions"]
            ]

    def read_key_ranges(self, key_ranges=ALL_KEYS, options=()):
        operation, output = self.read_stdout("get", MERGED, "-", *options, label="lookup", name=MERGED)
        operation.request["options"] = list(map(str, options))
        if operation.exit_code == 0:
            operation.response["digest"] = compute_digest(output)
            self.lookups.append((operation, key_ranges))
        return output

    def look_up_keys(self, random):
        """Reads one key, many keys, a group, a range or everything. Some keys are of feeds that are not merged yet."""
        feeds = list(self.feeds.values())
        feeds = random.choices([feeds[0], *feeds[-5:]], k=LOOKUP_KEY_COUNT)
        keys = [bytes(feed[random.randrange(len(feed)), :KEY_SIZE]) for feed in feeds]
        key, group = keys[0], keys[0][:1]
        group_start, group_end = group.ljust(KEY_SIZE, b"\0"), group.ljust(KEY_SIZE, b"\xff")
        with tempfile.NamedTemporaryFile("w") as key_file:
            key_file.writelines(f"{listed[:1].hex()}\t{listed[1:].hex()}\n" for listed in keys)
            key_file.flush()
            group_options = ["--hex", "--equals", group.hex()]
            lookups = [
                (((key, key),), [*group_options, "--equals", key[1:].hex()]),
                (((key, group_end),), [*group_options, "--from", key[1:].hex()]),
                (((group_start, group_end),), group_options),
                (tuple((listed, listed) for listed in sorted(set(keys))), ["--hex", "--keys-from", key_file.name]),
                (ALL_KEYS, []),
            ]
            self.read_key_ranges(*random.choices(lookups, weights=[5, 3, 3, 8, 1])[0])

    def observe_merged_feeds(self):
        """Reads and removes the dataset, and adds to each lookup the digest that it would have in each generation."""
        history = self.workload.history
        history.merged_record_counts = count_feed_records(self.feeds, self.read_key_ranges())
        # The latest job is listed first, and a retry has a suffix.
        job_ids = [job_id for job_id, job in reversed(history.final_jobs.items()) if job["state"] == "succeeded"]
        history.merge_order = [MERGED, *(job_id.split(".")[0] for job_id in job_ids if job_id.startswith("merge-"))]
        model = MergeModel([self.feeds[name] for name in history.merge_order], self.settings.unique)

        @cache
        def list_digests(key_ranges):
            generations = range(len(history.merge_order))
            return [compute_digest(model.select_records(generation, key_ranges)) for generation in generations]

        for operation, key_ranges in self.lookups:
            operation.request["digests"] = list_digests(key_ranges)
        for name in {*self.feeds, REFERENCE} & self.cluster.list_datasets().keys():
            self.cluster.run("rm", name)
