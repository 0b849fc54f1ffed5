"""`get 'night-*'` merges the records of all matching datasets by key."""

import pytest
from harness.api_proxy import run_api_proxy
from harness.program import EXIT_INVALID_INPUT, EXIT_NOT_FOUND, run_pipesort
from harness.records import assert_same_records, make_records, make_records_with_ties, sort_records

NIGHTS = [9, 10, 11]


def put_nights(cluster, record_count=3000):
    """Returns the records of all nights in order. All nights have the same keys."""
    records = make_records_with_ties(len(NIGHTS) * record_count)
    size = 100 * record_count
    for index, night in enumerate(NIGHTS):
        cluster.put_bytes(f"raw-{night}", records[index * size:(index + 1) * size])
        cluster.run("sort", f"raw-{night}", f"night-{night}")
    return records


def select_records(records, is_selected):
    return b"".join(filter(is_selected, (records[offset:offset + 100] for offset in range(0, len(records), 100))))


@pytest.mark.core
def test_lookup_merges_by_key_and_then_in_the_natural_order_of_names(cluster, tmp_path):
    expected = sort_records(put_nights(cluster))
    key = expected[100_000:100_010]
    output = cluster.get_bytes("night-*", "--hex", "--equals", key.hex())
    assert_same_records(output, select_records(expected, lambda record: record[:10] == key))
    options = ["--from-key", "80", "--where", "10:1:uint-be < 99"]
    result = cluster.run_json("get", "n*-*", tmp_path / "output", *options)
    expected = select_records(expected, lambda record: record[0] >= 0x80 and record[10] < 99)
    assert_same_records((tmp_path / "output").read_bytes(), expected)
    assert result["record_count"] == len(expected) // 100


def test_whole_datasets_are_merged_or_if_unsorted_concatenated(cluster):
    records = put_nights(cluster, record_count=150_000)
    assert_same_records(cluster.get_bytes("night-*"), sort_records(records))
    assert_same_records(cluster.get_bytes("raw-*"), records)


def test_key_counts_as_matched_if_any_dataset_has_it(cluster, tmp_path):
    for name, records in [("night-1", b"007a011b"), ("night-2", b"009c011d"), ("night-3", b"")]:
        cluster.put_bytes(name, records, "--record-size", 4, "--record-format", "binary")
        cluster.run("sort", name, name, "--replace", "--key", "0:3")
    result = cluster.run("get", "night-*", "-", "--keys-from", "-", stdin_bytes=b"011\n009\n007\n500\n")
    assert result.stdout == b"007a009c011b011d"
    assert "no record matches 1 of 4 keys, the first in line 4" in result.stderr
    result = cluster.run("get", "night-*", "-", "--keys-from", "-", stdin_bytes=b"9\n", expected_exit_code=None)
    assert result.exit_code == EXIT_INVALID_INPUT and "leading zeros" in result.stderr


def test_datasets_that_cannot_be_merged_are_refused(cluster):
    put_nights(cluster, record_count=10)
    cluster.put_bytes("raw-12", make_records(10, 50), "--record-size", 50)
    for arguments, exit_code, message in [
        (["day-*"], EXIT_NOT_FOUND, "no dataset matches day-*"),
        (["*-9"], EXIT_INVALID_INPUT, "datasets night-9 and raw-9 are not sorted by the same key"),
        (["raw-*"], EXIT_INVALID_INPUT, "dataset raw-12 has record_size=50"),
        (["night-[0-9]*"], EXIT_INVALID_INPUT, "dataset pattern"),
        (["night-*", "--partition", 0], EXIT_INVALID_INPUT, "--partition"),
    ]:
        assert message in cluster.run("get", arguments[0], "-", *arguments[1:], expected_exit_code=exit_code).stderr


def test_lookup_survives_a_lost_worker(start_cluster):
    cluster = start_cluster(nodes=3, disks=1)
    expected = sort_records(put_nights(cluster))
    cluster.kill_workers_and_wait(1)
    output = cluster.get_bytes("night-*", "--from-key", "20")
    assert_same_records(output, select_records(expected, lambda record: record[0] >= 0x20))


def test_lookup_reads_the_generations_of_one_moment(cluster):
    def put_night(name, records):
        cluster.put_bytes(name, records, "--record-size", 1, "--record-format", "binary", "--replace")

    put_night("night-1", b"a")
    put_night("night-2", b"b")
    listings = []

    def replace_after_first_listing(method, path, forward_request):
        response = forward_request()
        if (method, path) == ("GET", "/v1/datasets") and not listings:
            listings.append(response)
            put_night("night-3", b"b")
            put_night("night-2", b"c")
        return response

    with run_api_proxy(cluster, replace_after_first_listing) as client_config:
        assert run_pipesort("get", "night-*", "-", client_config=client_config).stdout == b"acb"
