"""The clients of a chaos run that repeat jobs under fixed IDs with --retry-failed."""

from chaos.history import Operation, get_time
from chaos.linearizability import ABSENT
from chaos.workload import compute_digest
from harness.exports import (
    find_export_error,
    get_shared_export_root,
    list_export_directories,
    read_latest_export,
    read_markers,
)
from harness.program import EXIT_NOT_FOUND, EXIT_UNAVAILABLE
from harness.records import make_records_with_ties, sort_records

FEED = "feed"
SORTED_FEED = "feed-sorted"
FEED_FILE_COUNT = 3
FEED_RECORDS_PER_FILE = 10_000
# The first is exported below each root, and the second only to the root that all workers share.
EXPORTED_NAMES = ("output-a2", "output-ap")


class RerunClients:
    """Each method that takes `random` may run on one thread."""

    def __init__(self, workload):
        self.workload = workload
        self.cluster = workload.cluster
        self.record_size = workload.profile.record_size
        self.feed_parts = [b""] * FEED_FILE_COUNT
        for index in range(FEED_FILE_COUNT):
            self.write_feed_file(index, seed=[workload.history.seed, index])

    def write_feed_file(self, index, seed):
        self.feed_parts[index] = make_records_with_ties(FEED_RECORDS_PER_FILE, self.record_size, seed)
        self.cluster.write_import_file(index, 0, f"{FEED}-{index}", self.feed_parts[index])

    def run_job(self, random, command, *arguments, **fields):
        """Repeats the job until it has an outcome. Its first client may be killed, and an attempt then cancelled."""
        job_id = f"{command}-{fields['name']}"
        arguments = [*arguments, "--job-id", job_id, "--retry-failed"]
        kill_delay_seconds = random.choice([None, None, random.uniform(0.01, 1)])
        operation = self.workload.run_command(command, *arguments, kill_delay_seconds=kill_delay_seconds, **fields)
        if kill_delay_seconds and random.random() < 0.4:
            self.cancel_attempts(job_id)
        while operation.exit_code == EXIT_UNAVAILABLE or (operation.exit_code or 0) < 0:
            operation = self.workload.run_command(command, *arguments, **fields)
        return operation

    def cancel_attempts(self, job_id):
        listing = self.cluster.run("jobs", "--json", expected_exit_code=None)
        for job in listing.parse_json()["jobs"] if listing.exit_code == 0 else []:
            if job["job_id"].startswith(job_id) and job["state"] in ("queued", "running"):
                self.cluster.run("cancel", job["job_id"], expected_exit_code=None)

    def read_export(self, name):
        """Records and returns the digest of the export that a consumer finds, or ABSENT."""
        start = get_time()
        data = read_latest_export(list_export_directories(self.cluster, name))
        response = {"digest": ABSENT if data is None else compute_digest(data)}
        self.workload.history.operations.append(Operation("read_export", start, get_time(), 0, name, response=response))
        return response["digest"]

    def export_dataset(self, random, name):
        self.read_export(name)
        directory = get_shared_export_root(self.cluster) / name if name == EXPORTED_NAMES[1] else name
        operation = self.run_job(random, "export", name, directory, name=name)
        if operation.exit_code == 0:
            operation.response["digest"] = self.read_export(name)
        return operation

    def export_output(self, random):
        """Exports a name that other clients replace and remove meanwhile."""
        self.export_dataset(random, random.choice(EXPORTED_NAMES))

    def run_feed_step(self, random, command, name, expected_records, *arguments):
        request = {"digest": compute_digest(expected_records)}
        operation = self.run_job(random, command, *arguments, name=name, label="feed", request=request)
        if operation.exit_code != 0:
            return False
        read = self.cluster.run("get", name, "-", expected_exit_code=None)
        if read.exit_code in (0, EXIT_NOT_FOUND):
            operation.response["digest"] = ABSENT if read.exit_code else compute_digest(read.stdout)
        return True

    def rerun_feed(self, random):
        """Corrects the feed, removes a result or does neither, and then runs import, sort and export again."""
        action = random.choice(["correct", "correct", FEED, SORTED_FEED, None])
        if action == "correct":
            self.write_feed_file(random.randrange(FEED_FILE_COUNT), random.getrandbits(64))
        elif action:
            self.cluster.run("rm", action, expected_exit_code=None)
        records = b"".join(self.feed_parts)
        sorted_records = sort_records(records, self.record_size)
        import_arguments = [FEED, "--glob", f"{FEED}-*", "--record-size", self.record_size]
        if not self.run_feed_step(random, "import", FEED, records, *import_arguments):
            return
        if self.run_feed_step(random, "sort", SORTED_FEED, sorted_records, FEED, SORTED_FEED):
            self.export_dataset(random, SORTED_FEED).request["digest"] = compute_digest(sorted_records)

    def list_export_errors(self):
        """An export that has a marker must be complete, and have no files of other attempts."""
        exports = [list_export_directories(self.cluster, name) for name in (*EXPORTED_NAMES, SORTED_FEED)]
        errors = [
            find_export_error(directories) or (read_latest_export(directories) is None and f"{directories} lack files")
            for directories in exports
            if read_markers(directories)
        ]
        return [error for error in errors if error]

    def observe_final_exports(self):
        self.workload.history.export_errors = self.list_export_errors()
        for name in (*EXPORTED_NAMES, SORTED_FEED):
            self.read_export(name)
        for name in (FEED, SORTED_FEED):
            self.cluster.run("rm", name, expected_exit_code=None)
