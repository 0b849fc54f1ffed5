"""Filters and sums give SQLite's result in each exchange, whichever fault hits the sort."""

from random import Random

import pytest
from harness.attempts import MissedTriggerError
from harness.payments import Payments
from harness.program import EXIT_INVALID_INPUT
from harness.records import assert_same_records

JOB_ID = "filtered"
RECORD_COUNT = 400_000
WORKER_COUNT = 5
# The scan then takes 8 s. A test lifts the limit once its fault has taken effect.
SLOW_BANDWIDTH = "0.5MB/s"
WAIT_TIMEOUT_SECONDS = 120
QUERIES = ["selection", "erasure", "unique", "totals"]
# The last is the deferred exchange of an input that is sorted already.
EXCHANGES = ["direct", "deferred", "grouped", "presorted"]


@pytest.fixture(scope="module")
def payments(tmp_path_factory):
    return Payments(tmp_path_factory.mktemp("payments"), RECORD_COUNT, merchant_count=200_000)


def prepare_query(query, payments, directory):
    """Returns the options, the expected output and its record size."""
    if query == "selection":
        condition = "day < 30 OR amount > 500000"
        expected = payments.select(condition, "memo, merchant, amount", ">64s8sq")
        return ["--where", condition, "--fields", "memo,merchant,amount"], expected, 80
    if query == "erasure":
        merchants = payments.merchants[::1000]
        (directory / "keys").write_bytes(b"\n".join(merchants))
        expected = payments.select(f"CAST(merchant AS TEXT) NOT IN {tuple(map(bytes.decode, merchants))}")
        return ["--omit-keys-from", directory / "keys"], expected, 100
    if query == "unique":
        expected = payments.select("rowid IN (SELECT max(rowid) FROM payments WHERE day < 90 GROUP BY merchant)")
        return ["--where", "day < 90", "--unique", "last"], expected, 100
    return ["--where", "day <> 7", "--sum", "amount", "--count"], payments.select_totals("day <> 7"), 34


def start_slow_sort(start_cluster, payments, put_options, sort_options, bandwidth=SLOW_BANDWIDTH, is_sorted=False):
    cluster = start_cluster(nodes=WORKER_COUNT, disks=2, memory="64MiB", failure_timeout="3s")
    payments.put(cluster, "input", *put_options)
    if is_sorted:
        cluster.run("sort", "input", "input", "--replace", "--key", "merchant", *put_options)
    cluster.throttle_workers(bandwidth)
    cluster.run("sort", "input", "output", "--key", "merchant", "--job-id", JOB_ID, "--detach", *sort_options)
    return cluster


def wait_for_records(cluster, field, record_count):
    def has_reached(status):
        has_ended = status["state"] not in ("queued", "running")
        return has_ended or sum(node[field] for node in status["nodes"]) > record_count

    cluster.wait_for_status(JOB_ID, has_reached, f"{field} > {record_count}", timeout_seconds=WAIT_TIMEOUT_SECONDS)


@pytest.mark.parametrize("exchange", EXCHANGES)
@pytest.mark.parametrize("query", QUERIES)
def test_result_survives_a_fault(start_cluster, payments, tmp_path, query, exchange):
    case_index = QUERIES.index(query) + EXCHANGES.index(exchange)
    generator = Random(f"{query} {exchange}")
    options, expected, record_size = prepare_query(query, payments, tmp_path)
    put_options = [generator.choice(["--parity", "--replicas=2"]), generator.choice(["--compress", "--no-compress"])]
    is_sorted = exchange == "presorted"
    options += ["--exchange", "deferred" if is_sorted else exchange]
    if case_index % 2 == 0:
        cluster = start_slow_sort(start_cluster, payments, put_options, options, is_sorted=is_sorted)
        wait_for_records(cluster, "scanned_record_count", RECORD_COUNT // 5)
    else:
        cluster = start_slow_sort(start_cluster, payments, put_options, options, bandwidth="2MB/s", is_sorted=is_sorted)
        wait_for_records(cluster, "scanned_record_count", RECORD_COUNT // 2)
        cluster.throttle_workers(SLOW_BANDWIDTH)
        wait_for_records(cluster, "output_record_count", 0)
    if case_index % 3 == 2:
        cluster.restart("coordinator", 0)
    cluster.restart("worker", generator.randrange(WORKER_COUNT))
    cluster.throttle_workers("200MB/s")
    status = cluster.run_json("wait", JOB_ID, timeout_seconds=WAIT_TIMEOUT_SECONDS)

    assert_same_records(cluster.get_bytes("output"), expected, record_size)
    assert (status["input_record_count"], status["record_count"]) == (RECORD_COUNT, len(expected) // record_size)
    cluster.run("verify", "output", "--input", "input")
    if case_index % 2 == 0 and status["recovery_round_count"] == 0:
        raise MissedTriggerError("the scan was complete before the fault")


def test_key_with_another_spelling_is_refused_after_its_sender_is_lost(start_cluster, tmp_path):
    payments = Payments(tmp_path, RECORD_COUNT, merchant_count=1000)
    # A spreadsheet has dropped the leading zeros of this merchant.
    payments.data = payments.data.replace(b"M0000012", b"00000012")
    (tmp_path / "keys").write_text("M0000001\n12\n")
    options = ["--omit-keys-from", tmp_path / "keys", "--exchange", "grouped"]
    cluster = start_slow_sort(start_cluster, payments, ["--replicas=2"], options)
    wait_for_records(cluster, "scanned_record_count", RECORD_COUNT // 3)
    cluster.kill_workers_and_wait(1)
    cluster.throttle_workers("200MB/s", [0, *range(2, WORKER_COUNT)])
    result = cluster.run("wait", JOB_ID, expected_exit_code=EXIT_INVALID_INPUT, timeout_seconds=WAIT_TIMEOUT_SECONDS)
    assert "line 2" in result.stderr
    assert "output" not in cluster.list_datasets()
