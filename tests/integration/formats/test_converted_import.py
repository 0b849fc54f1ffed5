"""import --parity decodes gzip, zstd and CSV on all workers, without knowing the record count."""

import gzip
from collections import Counter
from pathlib import Path
from random import Random

import pytest
from harness.api import wait_for_leader
from harness.feeds import compress_file, format_payments, make_payments, run_zstd, write_payment_schema
from harness.program import EXIT_FAILED, EXIT_INVALID_INPUT, EXIT_REFUSED
from harness.records import assert_same_records, make_records
from harness.schemas import Column, parse_csv, write_schema
from harness.small_disks import resize_disk, use_small_disks
from harness.waiting import wait_until

RECORDS = make_records(300_000)
NODE_COUNT = 5


@pytest.fixture(scope="module")
def module_cluster(start_module_cluster):
    return start_module_cluster(nodes=NODE_COUNT, disks=2)


def import_feeds(cluster, pattern, *options, **wait_options):
    return cluster.run("import", "input", "--glob", pattern, "--parity", "--json", *options, **wait_options)


def write_feeds(cluster, directory, records, file_count, node_count=NODE_COUNT, disk_count=2):
    """Cuts `records` into files of random sizes and of all compressions, in input order."""
    generator = Random(file_count)
    bounds = [0, *sorted(generator.randrange(len(records) // 100) * 100 for _ in range(file_count - 1)), len(records)]
    for index in range(file_count):
        data = records[bounds[index]:bounds[index + 1]]
        extension = ["gz", "zst", "dat"][index % 3]
        data = data if extension == "dat" else compress_file(extension, data, member_count=1 + index % 2)
        node_index, disk_index = divmod(index * node_count * disk_count // file_count, disk_count)
        cluster.write_import_file(node_index, disk_index, f"{directory}/part-{index}.{extension}", data)


def sum_data_bytes(cluster):
    sizes = Counter()
    for partition in cluster.run_json("manifest", "input")["partitions"]:
        for file in partition["files"]:
            path = Path(file["locations"][0]["path"])
            sizes[path.relative_to(cluster.directory).parts[0]] += path.stat().st_size
    return sizes


@pytest.mark.parametrize("options", [pytest.param([], marks=pytest.mark.core), ["--compress"]])
def test_files_of_all_compressions_keep_their_order(cluster, options):
    directory = f"mixed{len(options)}"
    write_feeds(cluster, directory, RECORDS * 2, file_count=40)
    arguments = [*options, "--expect-records", 600_000, "--job-id", directory]
    assert import_feeds(cluster, directory, *arguments).parse_json()["record_count"] == 600_000
    assert import_feeds(cluster, directory, *arguments).parse_json()["is_unchanged"]
    assert cluster.list_datasets()["input"]["tolerated_loss_count"] == 2
    assert_same_records(cluster.get_bytes("input"), RECORDS * 2)
    cluster.run("sort", "input", "output")
    cluster.run("verify", "output", "--input", "input")


def test_one_huge_file_is_spread_over_the_workers(start_cluster):
    cluster = start_cluster(nodes=NODE_COUNT, disks=2)
    cluster.write_import_file(1, 0, "huge.zst", run_zstd(RECORDS) * 4)
    import_feeds(cluster, "huge.zst")
    # Disks that seem slow are left out.
    assert max(sum_data_bytes(cluster).values()) < 0.4 * 4 * len(RECORDS)
    cluster.kill_workers_and_wait(1, 2)
    assert_same_records(cluster.get_bytes("input"), RECORDS * 4)


@pytest.mark.parametrize("record_size", [1, 4097, 1 << 20])
def test_any_record_size(cluster, record_size):
    records = RECORDS[:20_000_000 // record_size * record_size]
    cluster.write_import_file(0, 0, f"size-{record_size}.zst", run_zstd(b"head" + records + b"tail!"))
    layout = ["--record-size", record_size, "--header-bytes", 4, "--trailer-bytes", 5]
    import_feeds(cluster, f"size-{record_size}.zst", *layout, "--compress")
    assert cluster.get_bytes("input") == records


def test_records_beyond_the_estimate_are_written_by_a_second_read(cluster):
    records = RECORDS[:5_000_000] + bytes(60_000_000) + RECORDS[:1000]
    cluster.write_import_file(2, 1, "skewed.gz", compress_file("gz", records))
    assert "estimate_exceeded" in import_feeds(cluster, "skewed.gz").parse_json()["counters"]
    assert_same_records(cluster.get_bytes("input"), records)


@pytest.mark.parametrize("extension", ["gz", "zst"])
def test_bad_input_publishes_nothing(cluster, extension):
    data = compress_file(extension, RECORDS[:10_000_000])
    cluster.write_import_file(0, 0, f"bad-{extension}/a.{extension}", data)
    for content, options, expected_text in [
        (data[:-3], [], f"b.{extension} is truncated"),
        (data[:-99] + b"\x55\xaa" + data[-97:], [], f"b.{extension} is corrupt"),
        (compress_file(extension, RECORDS[:150]), [], "a partial record of 50 bytes"),
        (compress_file(extension, data), [], "format; extract the records first"),
        (compress_file(extension, b""), ["--expect-files", 2], "files without records"),
        (data, ["--expect-files", 3], "but expected_file_count=3"),
        (data, ["--expect-records", 7], "record_count=200000 records"),
    ]:
        cluster.write_import_file(3, 0, f"bad-{extension}/b.{extension}", content)
        result = import_feeds(cluster, f"bad-{extension}", *options, expected_exit_code=EXIT_INVALID_INPUT)
        assert expected_text in result.stdout.decode()
    in_place = cluster.run("import", "input", "--glob", f"bad-{extension}", expected_exit_code=EXIT_INVALID_INPUT)
    assert "needs --parity" in in_place.stderr
    assert cluster.list_datasets() == {}


@pytest.mark.parametrize("shops", [("Kiosk", "Shop, North"), ("\n1,a,2\n3,bcd,4\n5,cde,6\n7",)])
def test_large_csv_file_is_divided_only_between_rows(cluster, tmp_path, shops):
    rows = make_payments(600_000, shops=shops)
    path = cluster.write_import_file(0, 0, f"csv-{len(shops)}/a.csv", format_payments(rows))
    cluster.write_import_file(4, 1, f"csv-{len(shops)}/b.CSV.gz", compress_file("gz", format_payments(rows[:9])))
    options = ["--schema", write_payment_schema(tmp_path), "--replace"]
    status = import_feeds(cluster, path.parent.name, *options).parse_json()
    assert ("file_read_again" in status["counters"]) == ("\n" in shops[0])
    assert parse_csv(cluster.get_bytes("input", "--format", "csv"))[1:] == rows + rows[:9]
    rows[-2][0] = "-1"
    path.write_bytes(format_payments(rows))
    result = import_feeds(cluster, path.parent.name, *options, expected_exit_code=EXIT_INVALID_INPUT)
    line_number = 2 + 599_998 * (1 + shops[0].count("\n"))
    assert f'a.csv: line {line_number}, column 1 ("id") is out of range' in result.parse_json()["error"]["message"]


def test_files_without_records_give_an_empty_dataset(cluster, tmp_path):
    cluster.write_import_file(1, 0, "empty.csv.gz", compress_file("gz", format_payments([])))
    import_feeds(cluster, "empty.*", "--schema", write_payment_schema(tmp_path))
    assert cluster.get_bytes("input") == b""


def test_mirrors_are_compared_by_their_records(cluster):
    data = gzip.compress(RECORDS[:200], 0)
    for node_index in range(3):
        cluster.write_import_file(node_index, 0, "mirror.gz", data)
    import_feeds(cluster, "mirror.gz", "--mirrored")
    assert cluster.get_bytes("input") == RECORDS[:200]
    cluster.write_import_file(2, 0, "mirror.gz", gzip.compress(RECORDS[100:200] + RECORDS[:100], 0))
    result = import_feeds(cluster, "mirror.gz", "--mirrored", "--replace", expected_exit_code=EXIT_INVALID_INPUT)
    assert "differ in their records" in result.stdout.decode()


def test_archive_that_expands_beyond_the_disks_is_refused_before_they_fill(start_cluster):
    cluster = start_cluster(nodes=NODE_COUNT, disks=1, memory="64MiB")
    zeros = run_zstd(bytes(100_000_000))
    with use_small_disks(cluster):
        cluster.stop()
        for index in range(NODE_COUNT):
            resize_disk(cluster.list_disks(index)[0], 100_000_000)
        cluster.start()
        cluster.write_import_file(0, 0, "bomb.zst", zeros * 1000)
        cluster.write_import_file(1, 0, "hidden.zst", run_zstd(RECORDS[:5_000_000]) + zeros * 5)
        cluster.write_import_file(2, 0, "fitting.zst", zeros + run_zstd(RECORDS[:20_000_000]))
        for name in ("bomb.zst", "hidden.zst"):
            import_feeds(cluster, name, expected_exit_code=EXIT_REFUSED)
        wait_until(
            lambda: sum(node["disks"][0]["available_bytes"] for node in cluster.list_nodes().values()) > 470_000_000,
            "the files of the failed imports are deleted",
        )
        import_feeds(cluster, "fitting.zst")
        assert_same_records(cluster.get_bytes("input"), bytes(100_000_000) + RECORDS[:20_000_000])
        assert not any("No space left" in log.read_text() for log in cluster.list_logs())


@pytest.mark.parametrize("extension", ["gz", "zst"])
def test_smallest_workers_import_rows_that_expand_a_thousandfold(start_cluster, tmp_path, extension):
    cluster = start_cluster(nodes=3, disks=2, memory="48MiB")
    schema = write_schema(tmp_path / "wide.toml", [Column("a", 0, 4000)])
    for index in range(3):
        cluster.write_import_file(index, 0, f"a.csv.{extension}", compress_file(extension, b"a\n" + b"x\n" * 15_000))
    assert import_feeds(cluster, "a.csv.*", "--schema", schema, "--compress").parse_json()["record_count"] == 45_000
    assert cluster.get_bytes("input", "--format", "csv") == b"a\n" + b"x\n" * 45_000


def test_window_that_exceeds_the_memory_of_a_worker_is_refused(start_cluster):
    cluster = start_cluster(nodes=3, disks=1, memory="128MiB")
    cluster.write_import_file(0, 0, "a.zst", run_zstd(RECORDS[:1000], "--long=27"))
    cluster.write_import_file(0, 0, "b.zst", run_zstd(RECORDS[:1000], "-19"))
    assert "window_bytes=134217728" in import_feeds(cluster, "a.zst", expected_exit_code=EXIT_REFUSED).stderr
    import_feeds(cluster, "b.zst")
    assert cluster.get_bytes("input") == RECORDS[:1000]


def start_slow_import(cluster, *options):
    """Returns once the workers write, at a rate at which each needs about 10 seconds for its files."""
    cluster.throttle_workers("1MB/s")
    client = cluster.spawn("import", "input", "--glob", "feeds", "--parity", "--job-id", "import", *options)
    wait_until(lambda: any(map(cluster.list_scratch_files, range(NODE_COUNT))), "a worker writes")
    return client


@pytest.mark.parametrize("fault", ["restart", "disk", "failover"])
def test_import_survives_a_fault(start_cluster, fault):
    cluster = start_cluster(nodes=NODE_COUNT, disks=2, coordinators=2)
    write_feeds(cluster, "feeds", RECORDS * 2, file_count=20, disk_count=1)
    client = start_slow_import(cluster, "--compress")
    if fault == "restart":
        cluster.restart("worker", 1)
    elif fault == "disk":
        cluster.set_disk_fault(1, 1, "no_space")
    else:
        cluster.kill("coordinator", wait_for_leader(cluster))
    cluster.throttle_workers("10GB/s")
    client.wait()
    assert cluster.list_datasets()["input"]["tolerated_loss_count"] == 2
    assert_same_records(cluster.get_bytes("input"), RECORDS * 2)


@pytest.mark.parametrize("is_shared", [False, True])
def test_lost_worker_fails_the_import_only_if_no_other_has_its_files(start_cluster, tmp_path, is_shared):
    cluster = start_cluster(nodes=NODE_COUNT + 1, disks=1)
    cluster.stop()
    for index in range(NODE_COUNT + 1):
        root = tmp_path / ("shared" if is_shared else f"root-{index}")
        (root / "feeds").mkdir(parents=True, exist_ok=True)
        (root / "feeds" / f"{index}.zst").write_bytes(run_zstd(RECORDS[index * 5_000_000:][:5_000_000] * 2))
        cluster.configure("worker", index, import_roots=[str(root)])
    cluster.start()
    client = start_slow_import(cluster, *["--shared"] * is_shared)
    cluster.kill_workers_and_wait(1)
    cluster.throttle_workers("10GB/s", [0, 2, 3, 4, 5])
    client.wait(expected_exit_code=0 if is_shared else EXIT_FAILED)
    if is_shared:
        expected = b"".join(RECORDS[index * 5_000_000:][:5_000_000] * 2 for index in range(NODE_COUNT + 1))
        assert_same_records(cluster.get_bytes("input"), expected)
    else:
        assert "went down before its file" in client.stderr and cluster.list_datasets() == {}
