"""The clients of a chaos run that merge feeds into one dataset at the same time."""

from collections import Counter

from harness.program import EXIT_UNAVAILABLE
from harness.records import make_records, split_records

MERGED = "merged"
FEED_RECORD_COUNT = 500


class MergeClients:
    """Its methods are thread-safe."""

    def __init__(self, workload):
        self.workload = workload
        self.record_size = workload.profile.record_size
        self.feeds = {}
        assert self.put_feed(MERGED, seed=[workload.history.seed]), "the first feed was uploaded without faults"

    def put_feed(self, name, seed):
        records = self.feeds[name] = make_records(FEED_RECORD_COUNT, self.record_size, seed)
        arguments = [name, "-", "--record-size", self.record_size, "--record-format", "binary"]
        return self.workload.cluster.run("put", *arguments, stdin_bytes=records, expected_exit_code=None).exit_code == 0

    def merge_feed(self, random):
        """The first client may be killed. The command is repeated whatever its outcome, as by a rerun of a script."""
        index = next(self.workload.sequence)
        name = f"merge-{index}"
        if self.put_feed(name, seed=[self.workload.history.seed, index]):
            arguments = ["sort", MERGED, name, MERGED, "--replace", "--job-id", name, "--retry-failed"]
            fields = {"label": "merge", "name": name}
            delay_seconds = random.choice([None, random.uniform(0.01, 0.3)])
            self.workload.run_command(*arguments, kill_delay_seconds=delay_seconds, **fields)
            while self.workload.run_command(*arguments, **fields).exit_code == EXIT_UNAVAILABLE:
                pass

    def observe_merged_feeds(self):
        cluster = self.workload.cluster
        counts = Counter(map(bytes, split_records(cluster.get_bytes(MERGED), self.record_size)))
        self.workload.history.merged_record_counts = {
            name: sorted({counts[bytes(record)] for record in split_records(records, self.record_size)})
            for name, records in self.feeds.items()
        }
        for name in self.feeds.keys() & cluster.list_datasets().keys():
            cluster.run("rm", name)
