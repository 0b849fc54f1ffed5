"""Runs the example of README.md."""

import re
import subprocess

from harness.program import BINARY, REPOSITORY, run_pipesort

README = (REPOSITORY / "README.md").read_text()


def test_example_prints_what_the_readme_shows(tmp_path):
    example = README.partition("## Example")[2].partition("\n## ")[0]
    (script,) = re.findall(r"```sh\n(.*?)```", example, re.S)
    expected_outputs = re.findall(r"```text\n(.*?)```", example, re.S)
    directory = tmp_path / "cluster"
    script = script.replace("/tmp/cluster", str(directory)).replace("build/pipesort", str(BINARY))
    try:
        result = subprocess.run(["sh", "-euc", script], cwd=REPOSITORY, stdout=subprocess.PIPE, text=True, check=True)
    finally:
        run_pipesort("cluster", "stop", "--directory", directory, expected_exit_code=None)
    assert expected_outputs
    for expected in expected_outputs:
        assert expected in result.stdout
