"""The data and the clients of a chaos run."""

import hashlib
import itertools
import json
import subprocess
import tempfile
from contextlib import suppress
from dataclasses import dataclass

from chaos.history import Operation, get_time
from harness.program import EXIT_NOT_FOUND, EXIT_UNAVAILABLE, assert_no_sanitizer_report
from harness.records import compute_checksum, make_key_arguments, make_records_with_ties, sort_records

RESPONSE_KEYS = ("state", "checksum", "record_count")
# The phases in which a job waits for other jobs.
QUEUED_PHASE_PREFIXES = ("queued", "waiting_to_")
# A name ends with the protection of all jobs that write it: a replica count, or PARITY.
PARITY = "p"
OUTPUT_NAMES = ("output-a1", "output-b1", "output-a2", "output-b2", "output-ap", "output-bp", "output-cp")


@dataclass(frozen=True)
class Input:
    name: str
    command: str
    size: int
    protection: str


# On small workers, sorts of more than about 60 MB spill.
INPUTS = (
    Input("put-large", "put", 90_000_000, "2"),
    Input("put-small", "put", 3_000_000, "2"),
    Input("put-single", "put", 20_000_000, "1"),
    Input("put-parity", "put", 30_000_000, PARITY),
    Input("import-large", "import", 70_000_000, "2"),
    Input("import-single", "import", 30_000_000, "1"),
)


def compute_digest(data):
    return hashlib.sha256(data).hexdigest()[:16]


class Workload:
    """Runs client commands, and records them in `history`. Its methods are thread-safe."""

    def __init__(self, cluster, profile, history, inputs=INPUTS, output_names=OUTPUT_NAMES):
        self.cluster = cluster
        self.profile = profile
        self.history = history
        self.inputs = inputs
        self.output_names = output_names
        self.sequence = itertools.count()
        self.sort_count = 0
        self.last_sort_time = get_time()
        self.has_hung = False
        self.checksums = {}
        # By input name and key. The key None stands for the input order.
        self.digests = {}
        for index, source in enumerate(inputs):
            data = make_records_with_ties(
                self.get_record_count(source), profile.record_size, seed=[history.seed, index], key_count=1000
            )
            self.write_input_files(source, data)
            self.checksums[source.name] = compute_checksum(data, profile.record_size)
            self.digests[source.name, None] = compute_digest(data)
            for key in profile.keys:
                self.digests[source.name, key] = compute_digest(sort_records(data, profile.record_size, key))

    def get_record_count(self, source):
        return source.size // self.profile.record_size

    def get_upload_path(self, source):
        return self.cluster.directory / f"{source.name}.dat"

    def write_input_files(self, source, data):
        if source.command == "put":
            self.get_upload_path(source).write_bytes(data)
            return
        disks = [disk for worker in self.cluster.list_processes("worker") for disk in enumerate(worker["disks"])]
        record_count, record_size = self.get_record_count(source), self.profile.record_size
        bounds = [record_count * index // len(disks) * record_size for index in range(len(disks) + 1)]
        disk_count = len(self.cluster.list_disks(0))
        for index, (start, end) in enumerate(itertools.pairwise(bounds)):
            self.cluster.write_import_file(*divmod(index, disk_count), f"{source.name}/part", data[start:end])

    def run_command(self, command, *arguments, kill_delay_seconds=None, output_file=None, label=None, **fields):
        """Records and returns the Operation. `fields` are those of Operation. `output_file` receives stdout.

        A `label` is recorded instead of the command, which keeps the operation from the checks of that command.
        """
        operation = Operation(label or command, get_time(), 0, None, **fields)
        options = ["--quiet"] if output_file else ["--json", "--quiet"]
        process = self.cluster.spawn(command, *arguments, *options, stdout=output_file or subprocess.PIPE).process
        with suppress(subprocess.TimeoutExpired):
            process.communicate(timeout=kill_delay_seconds or self.profile.client_timeout_seconds)
        has_hung = process.poll() is None and not kill_delay_seconds
        self.has_hung |= has_hung
        process.kill()
        stdout, stderr = process.communicate()
        assert_no_sanitizer_report(stderr.decode(errors="replace"), operation)
        operation.end, operation.exit_code = get_time(), None if has_hung else process.returncode
        if stdout and process.returncode >= 0:
            document = json.loads(stdout)
            operation.response = {key: document[key] for key in RESPONSE_KEYS if key in document}
            operation.response["has_spilled"] = any(node["spilled_bytes"] for node in document.get("nodes", []))
            phases = document.get("phases", {})
            operation.response["has_started"] = "exchange" in phases
            operation.response["queued_seconds"] = sum(
                seconds for name, seconds in phases.items() if name.startswith(QUEUED_PHASE_PREFIXES)
            )
            operation.error = document.get("error", {}).get("message", "")
        elif output_file and process.returncode > 0:
            operation.error = stderr.decode(errors="replace").splitlines()[-1]
        self.history.operations.append(operation)
        return operation

    def make_job(self, source, name, protection, key=None, replace=True):
        """Returns the common arguments of a job that writes `source` to `name`, and the fields of its Operation."""
        job_id = f"job-{next(self.sequence)}"
        request = {
            "replace": replace,
            "protection": protection,
            "input": source.name,
            "input_protection": source.protection,
            "digest": self.digests[source.name, key],
            "checksum": self.checksums[source.name],
            "record_count": self.get_record_count(source),
        }
        arguments = ["--job-id", job_id, *(["--replace"] if replace else [])]
        arguments += ["--parity"] if protection == PARITY else ["--replicas", protection]
        return arguments, {"name": name, "job_id": job_id, "request": request}

    def load_input(self, source, name=None, kill_delay_seconds=None):
        arguments, fields = self.make_job(source, name or source.name, name[-1] if name else source.protection)
        arguments += [self.get_upload_path(source)] if source.command == "put" else ["--glob", source.name]
        arguments = [fields["name"], *arguments, "--record-size", self.profile.record_size]
        return self.run_command(source.command, *arguments, kill_delay_seconds=kill_delay_seconds, **fields)

    def sort_input(self, random):
        """Repeats one sort until it has an outcome. Its first client may be killed, and the job then cancelled."""
        source, name = random.choice(self.inputs), random.choice(self.output_names)
        key = random.choice(self.profile.keys)
        options, fields = self.make_job(source, name, name[-1], key, replace=random.random() < 0.85)
        arguments = [source.name, name, *make_key_arguments(key), *options]
        arguments += ["--exchange", random.choice(self.profile.exchange_routes)]
        if self.profile.is_shared:
            arguments += ["--priority", random.randrange(10), "--deadline", random.choice(["1ms", "1ms", "1h"])]
        kill_delay_seconds, is_cancelled = random.choice([None, None, random.uniform(0.01, 3)]), random.random() < 0.4
        operation = self.run_command("sort", *arguments, kill_delay_seconds=kill_delay_seconds, **fields)
        if kill_delay_seconds and is_cancelled:
            self.run_command("cancel", fields["job_id"], job_id=fields["job_id"])
        while operation.exit_code == EXIT_UNAVAILABLE or (operation.exit_code or 0) < 0:
            operation = self.run_command("sort", *arguments, **fields)
        if "state" in operation.response:
            self.sort_count += 1
            self.last_sort_time = get_time()
        if operation.exit_code == EXIT_NOT_FOUND or operation.response.get("state") == "failed":
            self.load_input(source)

    def sort_small_input(self):
        """Sorts a small input with two replicas into an output with one."""
        source, name, key = INPUTS[1], OUTPUT_NAMES[0], self.profile.keys[0]
        options, fields = self.make_job(source, name, name[-1], key)
        self.run_command("sort", source.name, name, *make_key_arguments(key), *options, **fields)

    def change_dataset(self, random):
        """Removes an output or an input, or replaces an output with an upload whose client may be killed."""
        source, name = random.choice(self.inputs), random.choice(self.output_names)
        action = random.choice(["remove_output", "remove_input", "upload", "upload"])
        if action == "upload":
            source = random.choice([candidate for candidate in self.inputs if candidate.command == "put"])
            self.load_input(source, name, random.choice([None, random.uniform(0.01, 0.5)]))
        else:
            self.remove_dataset(name if action == "remove_output" else source.name)

    def remove_dataset(self, name):
        self.run_command("rm", name, name=name)

    def read_dataset(self, name):
        path = self.cluster.directory / f"download-{next(self.sequence)}.dat"
        operation = self.run_command("get", name, path, name=name)
        if path.exists():
            operation.response["digest"] = compute_digest(path.read_bytes())
            path.unlink()

    def stream_output(self, random):
        """Unlike a file, a stream has partial output after a failure."""
        name = random.choice(self.output_names)
        with tempfile.TemporaryFile(dir=self.cluster.directory) as file:
            operation = self.run_command("get", name, "-", output_file=file, name=name)
            if operation.exit_code == 0:
                file.seek(0)
                operation.response["digest"] = compute_digest(file.read())

    def read_output(self, random):
        self.read_dataset(random.choice(self.output_names))
