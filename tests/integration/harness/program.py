"""Runs the program under test: $PIPESORT_BINARY, or build/pipesort."""

import json
import os
import re
import subprocess
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[3]
BINARY = Path(os.environ.get("PIPESORT_BINARY", REPOSITORY / "build" / "pipesort")).resolve()
COMMAND_TIMEOUT_SECONDS = 180
SANITIZER_REPORT = re.compile(r"(ERROR|WARNING|FATAL): \w+Sanitizer|: runtime error: ")

EXIT_FAILED = 1
EXIT_INVALID_INPUT = 2
EXIT_REFUSED = 3
EXIT_NOT_FOUND = 4
EXIT_UNAVAILABLE = 5
EXIT_CANCELLED = 6


def assert_no_sanitizer_report(text, source):
    match = SANITIZER_REPORT.search(text)
    assert match is None, f"sanitizer report in {source}:\n{text[match.start():match.start() + 8000]}"


class Invocation:
    """One run of the program. After wait(), it has exit_code, stdout (bytes) and stderr (text)."""

    def __init__(self, arguments, client_config=None, **popen_options):
        environment = {name: value for name, value in os.environ.items() if name != "PIPESORT_CLUSTER"}
        if client_config is not None:
            environment["PIPESORT_CLUSTER"] = str(client_config)
        self.arguments = [str(argument) for argument in arguments]
        options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE, **popen_options}
        self.process = subprocess.Popen([BINARY, *self.arguments], env=environment, **options)

    def wait(self, expected_exit_code=0, stdin_bytes=None, timeout_seconds=COMMAND_TIMEOUT_SECONDS):
        """Waits for the exit. An `expected_exit_code` of None accepts any."""
        try:
            self.stdout, stderr = self.process.communicate(stdin_bytes, timeout=timeout_seconds)
        except subprocess.TimeoutExpired:
            self.process.kill()
            stderr = self.process.communicate()[1].decode(errors="replace")
            raise AssertionError(f"{self.arguments} exceeded timeout_seconds={timeout_seconds}:\n{stderr}") from None
        self.stderr = stderr.decode(errors="replace")
        self.exit_code = self.process.returncode
        assert_no_sanitizer_report(self.stderr, self.arguments)
        assert expected_exit_code in (None, self.exit_code), (
            f"{self.arguments}: exit_code={self.exit_code}, expected {expected_exit_code}:\n{self.stderr}"
        )
        return self

    def parse_json(self):
        return json.loads(self.stdout)


def run_pipesort(*arguments, client_config=None, **wait_options):
    """Runs the program to its end, and returns the Invocation. `wait_options` are those of Invocation.wait()."""
    return Invocation(arguments, client_config).wait(**wait_options)
