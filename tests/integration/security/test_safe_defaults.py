"""No command loses data, or returns nothing, because of a default or a likely mistake."""

import pytest

from harness.program import EXIT_INVALID_INPUT, EXIT_REFUSED
from harness.records import assert_same_records, make_records, sort_records


def test_sorted_import_survives_the_loss_of_a_machine(start_cluster):
    cluster = start_cluster(nodes=3, disks=1)
    data = make_records(30_000)
    cluster.write_import_file(0, 0, "part", data)
    cluster.run("import", "input", "--glob", "part")
    cluster.run("sort", "input", "output")
    cluster.run("sort", "input", "single", "--replicas", 1)
    replica_counts = {name: dataset["replica_count"] for name, dataset in cluster.list_datasets().items()}
    assert replica_counts == {"input": 1, "output": 2, "single": 1}
    cluster.kill("worker", 1)
    assert_same_records(cluster.get_bytes("output"), sort_records(data))


@pytest.mark.parametrize("command", ["put", "import", "generate", "sort"])
def test_empty_input_replaces_a_dataset_only_on_request(cluster, command):
    data = make_records(100)
    cluster.put_bytes("good", data)
    cluster.put_bytes("empty", b"", "--replace")
    cluster.write_import_file(0, 0, "part", b"")
    arguments = {
        "put": ["good", "-"],
        "import": ["good", "--glob", "part"],
        "generate": ["good", "--records", 0],
        "sort": ["empty", "good"],
    }[command]
    result = cluster.run(command, *arguments, "--replace", expected_exit_code=EXIT_INVALID_INPUT)
    assert "--allow-empty" in result.stderr
    assert cluster.get_bytes("good") == data
    cluster.run(command, *arguments, "--replace", "--allow-empty")
    assert cluster.get_bytes("good") == b""


@pytest.mark.parametrize("prefix_arguments", [[], ["--prefix", ""]])
def test_expire_needs_a_prefix(cluster, prefix_arguments):
    cluster.run("generate", "data", "--records", 10)
    result = cluster.run("expire", "--older-than", "1ms", *prefix_arguments, expected_exit_code=EXIT_INVALID_INPUT)
    assert "prefix" in result.stderr
    assert list(cluster.list_datasets()) == ["data"]


def test_get_does_not_overwrite_an_imported_file(cluster, tmp_path):
    data = make_records(1000)
    path = cluster.write_import_file(1, 0, "part", data)
    (tmp_path / "link").symlink_to(path)
    cluster.run("import", "input", "--glob", "part")
    cluster.run("sort", "input", "output")
    for name, output_path in [("input", path), ("output", path), ("output", tmp_path / "link")]:
        result = cluster.run("get", name, output_path, expected_exit_code=EXIT_REFUSED)
        assert "imported file of dataset input" in result.stderr
    assert list(path.parent.iterdir()) == [path] and path.read_bytes() == data
    cluster.run("rm", "input")
    cluster.run("get", "output", path)
    assert_same_records(path.read_bytes(), sort_records(data))


@pytest.mark.parametrize("key, first_key, last_key", [("0:10", "10", "80"), ("0:10:desc", "80", "10")])
def test_reversed_key_range_is_refused(cluster, tmp_path, key, first_key, last_key):
    cluster.put_bytes("input", make_records(1000))
    cluster.run("sort", "input", "output", "--key", key)
    assert cluster.get_bytes("output", "--from-key", first_key, "--to-key", last_key)
    arguments = ["get", "output", tmp_path / "range", "--from-key", last_key, "--to-key", first_key]
    message = cluster.run(*arguments, expected_exit_code=EXIT_INVALID_INPUT).stderr
    assert "--to-key precedes --from-key" in message and (":desc" in message) == key.endswith(":desc")
    assert list(tmp_path.iterdir()) == []
