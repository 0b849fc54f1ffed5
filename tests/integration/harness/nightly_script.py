"""The nightly script, as docs/operations.md prints it."""

import os
import re
import subprocess

from harness.program import BINARY, REPOSITORY

SCRIPT_TIMEOUT_SECONDS = 120


class NightlyScript:
    """Expects `file_count` files, and lets datasets expire at once. `directory` becomes its PATH.

    `is_in_place` and `has_export` apply the alternatives that the guide lists.
    """

    def __init__(self, cluster, directory, file_count, is_in_place=False, has_export=False):
        guide = (REPOSITORY / "docs" / "operations.md").read_text()
        text = re.search(r"## The nightly job.*?```sh\n(.*?)```", guide, re.DOTALL).group(1)
        text = text.replace("--expect-files 1600", f"--expect-files {file_count}")
        self.is_in_place = is_in_place
        if is_in_place:
            text = text.replace(" --parity --compress", "")
        if has_export:
            export_step = re.search(r"`(run_job export .*?)`", guide).group(1)
            text = text.replace("pipesort expire", f"{export_step}\npipesort expire", 1)
        self.text = re.sub(r"--older-than \w+", "--older-than 0s", text)
        (directory / "pipesort").symlink_to(BINARY)
        self.environment = {**os.environ, "PIPESORT_CLUSTER": cluster.client_config, "PATH": directory}

    def start(self, night, **popen_options):
        """Returns the process, which leads its own process group."""
        command = ["/bin/sh", "-c", self.text, "nightly-sort", night]
        return subprocess.Popen(command, env=self.environment, start_new_session=True, **popen_options)
