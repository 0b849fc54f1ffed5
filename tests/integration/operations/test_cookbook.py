"""Runs the examples of docs/cookbook.md."""

import json
import os
import random
import re
import struct
import subprocess
from collections import Counter
from contextlib import ExitStack

import pytest
from harness.mounts import mount_cluster, requires_fuse
from harness.program import BINARY, REPOSITORY
from harness.records import assert_same_records
from harness.schemas import Column, write_schema

COOKBOOK = (REPOSITORY / "docs" / "cookbook.md").read_text()
EXAMPLES = re.findall(r"```\w+\n(.*?)```", COOKBOOK, re.S)
MERGE, NIGHTS, ERASURE, GROUP_BY, PARTITION_LIKE, JOIN, *DFSORT_EXAMPLES = EXAMPLES
CONTROL_STATEMENTS, SORT_FILE, COPYBOOK, _, SELECTION, _, SUMMATION, RECONCILIATION, _, JOINKEYS = DFSORT_EXAMPLES
PAYMENT = struct.Struct(">16sqq")


def run_script(text, directory, **variables):
    environment = {**os.environ, "BINARY": BINARY, **variables}
    script = 'pipesort() { "$BINARY" "$@"; }\n' + text
    subprocess.run(["sh", "-euc", script], cwd=directory, env=environment, check=True)


class Payments:
    """Merges nights into a history as the cookbook does, and knows the expected results."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.generator = random.Random(1)
        self.cards = sorted(b"%016d" % self.generator.randrange(10**16) for _ in range(300))
        self.countries = {card: self.generator.choice([b"DE", b"FR", b"US"]) for card in self.cards if card[-1] % 6}
        table = b"".join(card + country for card, country in self.countries.items())
        cluster.put_bytes("cards", table, "--record-size", 18)
        cluster.put_bytes("history-0", b"", "--record-size", PAYMENT.size)
        self.rows = []

    def merge_night(self, night, cards):
        for node_index in range(3):
            # The first card has far more payments than the others.
            batch = [
                (card, self.generator.randrange(-50, 50), self.generator.randrange(-(10**6), 10**9))
                for card in self.generator.choices(cards, [60] + [1] * (len(cards) - 1), k=5000)
            ]
            records = b"".join(PAYMENT.pack(*row) for row in batch)
            self.cluster.write_import_file(node_index, 0, f"{night}/part", records)
            self.rows += batch
        variables = {"PIPESORT_CLUSTER": self.cluster.client_config, "night": str(night), "previous": str(night - 1)}
        run_script(MERGE + PARTITION_LIKE, self.cluster.directory, **variables)

    def sum_amounts(self, get_group):
        totals = Counter()
        for card, _, amount in self.rows:
            totals[get_group(card)] += amount
        del totals[None]
        return totals


class Consumer:
    """The cookbook's functions on one node."""

    def __init__(self, mount):
        # Small chunks, so that a card spans several.
        exec((GROUP_BY + JOIN).replace("/mnt/pipesort", str(mount)).replace("32 << 20", "32 << 9"), vars(self))


@pytest.fixture
def payments(start_cluster):
    payments = Payments(start_cluster(nodes=3, disks=1, failure_timeout="2s"))
    payments.merge_night(1, payments.cards)
    return payments


@pytest.fixture
def consumers(payments, tmp_path):
    with ExitStack() as teardown:
        yield [
            Consumer(teardown.enter_context(mount_cluster(payments.cluster, tmp_path / worker, "--worker", worker)))
            for worker in payments.cluster.list_nodes()
        ]


def run_query(consumers, function, *names):
    node_results = [consumer.process_local_partitions(function, *names) for consumer in consumers]
    return consumers[0].combine_results(node_results, function, *names)


@requires_fuse
def test_history_is_merged_grouped_and_joined(payments, consumers):
    # Only the highest cards, so that the bounds move.
    payments.merge_night(2, payments.cards[250:])
    expected_history = b"".join(PAYMENT.pack(*row) for row in sorted(payments.rows, key=lambda row: row[:2]))
    assert_same_records(payments.cluster.get_bytes("history-2"), expected_history, PAYMENT.size)
    assert run_query(consumers, consumers[0].sum_by_card, "history-2") == payments.sum_amounts(bytes)
    for consumer in consumers:
        table, history = (consumer.Dataset(f".local/{name}") for name in ("cards-2", "history-2"))
        assert os.listdir(table.directory) == os.listdir(history.directory)
    assert consumers[0].Dataset("cards-1").partitions != table.partitions
    for table_name in ("cards-2", "cards-1"):
        totals = run_query(consumers, consumers[0].sum_by_country, "history-2", table_name)
        assert totals == payments.sum_amounts(payments.countries.get)


@requires_fuse
def test_results_of_two_generations_are_refused(payments, consumers):
    function = consumers[0].sum_by_card

    def replace_and_sum(partition, history):
        payments.cluster.run("sort", "raw-1", "history-1", "--key", "0:16", "--unique", "last", "--replace")
        return function(partition, history)

    expected_result = consumers[0].process_local_partitions(function, "history-1")
    node_results = [consumers[0].process_local_partitions(replace_and_sum, "history-1")]
    assert node_results == [expected_result]
    node_results += [consumer.process_local_partitions(function, "history-1") for consumer in consumers[1:]]
    with pytest.raises(RuntimeError, match="has been replaced"):
        consumers[0].combine_results(node_results, function, "history-1")


@requires_fuse
def test_each_partition_counts_exactly_once_without_a_worker(payments, consumers):
    function = consumers[0].sum_by_card
    payments.cluster.kill("worker", 2)
    # One partition is local to no consumer. Another is processed twice, as after a repair has moved it.
    assert run_query([*consumers[:2], consumers[0]], function, "history-1") == payments.sum_amounts(bytes)


def decode_packed(field):
    return int(field.hex()[:-1]) * (-1 if field.hex()[-1] in "bd" else 1)


def apply_control_statements(records):
    """Interprets the DFSORT statements of the example."""
    assert "OPTION EQUALS" in CONTROL_STATEMENTS and "SUM FIELDS=NONE" in CONTROL_STATEMENTS
    fields = re.findall(r"(\d+),(\d+),(CH|PD),([AD])", CONTROL_STATEMENTS)
    decoders = {"CH": lambda field: int.from_bytes(field, "big"), "PD": decode_packed}
    first_records = {}
    for record in records:
        key = tuple(
            decoders[kind](record[int(position) - 1:][:int(length)]) * (1 if order == "A" else -1)
            for position, length, kind, order in fields
        )
        first_records.setdefault(key, record)
    return [first_records[key] for key in sorted(first_records)]


def write_sales(directory):
    generator = random.Random(2)
    records = [
        generator.choice(["ACME 1", "acme 1", "1ACME ", "ACME 2"]).encode("cp037")
        + bytes.fromhex(f"{generator.randrange(100) * 1_010_101:09}{generator.choice('cdf')}")
        + generator.randbytes(69)
        for _ in range(3000)
    ]
    (directory / "sortin").write_bytes(b"".join(records))
    return records


def test_sort_file_equals_the_control_statements(tmp_path):
    records = write_sales(tmp_path)
    run_script(SORT_FILE, tmp_path)
    assert_same_records((tmp_path / "sortout").read_bytes(), b"".join(apply_control_statements(records)), 80)


def test_sort_file_selects_and_reformats(tmp_path):
    rows = [
        record[6:11] + record[:6]
        for record in write_sales(tmp_path)
        if record[:4] == "ACME".encode("cp037") and decode_packed(record[6:11]) > 25_000_000
    ]
    rows.sort(key=lambda row: -decode_packed(row[:5]))
    (tmp_path / "SALE.cpy").write_text(COPYBOOK)
    run_script(SELECTION, tmp_path)
    assert rows
    assert_same_records((tmp_path / "sortout").read_bytes(), b"".join(rows), 11)


def test_sort_file_omits_and_sums(tmp_path):
    totals = Counter()
    for record in write_sales(tmp_path):
        if record[:1] != "1".encode("cp037") and decode_packed(record[6:11]) >= 0:
            totals[record[:6]] += decode_packed(record[6:11])
    (tmp_path / "SALE.cpy").write_text(COPYBOOK)
    run_script(SUMMATION, tmp_path)
    assert len(totals) == 3
    expected = b"".join(merchant + bytes.fromhex(f"{total:025}c") for merchant, total in sorted(totals.items()))
    assert_same_records((tmp_path / "totals").read_bytes(), expected, 19)


def test_reconciliation_lists_missing_entries_and_other_amounts(cluster, tmp_path):
    schema = write_schema(tmp_path / "entry.toml", [Column("reference", 0, 4), Column("amount", 4, 5, "packed", 2)])
    entries = {"ledger": "d,4.00 a,1.00 b,2.50 e,0", "statement": "c,3.00 b,2.05 a,1.00 d,4"}
    for name, rows in entries.items():
        (tmp_path / "entries.csv").write_text("\n".join(["reference,amount", *rows.split()]))
        cluster.run("put", name, tmp_path / "entries.csv", "--schema", schema)
    run_script(RECONCILIATION, tmp_path, PIPESORT_CLUSTER=cluster.client_config)
    expected = ["reference,amount,right_amount,matched", "b,2.50,2.05,B", "c,,3.00,R", "e,0.00,,L"]
    assert (tmp_path / "breaks.csv").read_text().split() == expected


def test_join_equals_the_joinkeys_statements(cluster, tmp_path):
    sales = sorted(write_sales(tmp_path), key=lambda sale: sale[:6])
    names = {key.encode("cp037"): f"Shop {key:15}".encode("cp037") for key in ("ACME 2", "other ", "1ACME ")}
    (tmp_path / "merchants.dat").write_bytes(b"".join(name + key for key, name in names.items()))
    (tmp_path / "SALE.cpy").write_text(COPYBOOK)
    (tmp_path / "MERCHANT.cpy").write_text("01 SHOP.\n 05 NAME PIC X(20).\n 05 MERCHANT PIC X(6).\n")
    run_script(JOINKEYS, tmp_path, PIPESORT_CLUSTER=cluster.client_config)
    endings = {key: name + "B".encode("cp037") for key, name in names.items()}
    expected = b"".join(sale[:11] + endings.get(sale[:6], "L".rjust(21).encode("cp037")) for sale in sales)
    assert_same_records((tmp_path / "sortout").read_bytes(), expected, 32)


def test_erasure_removes_exactly_the_listed_cards(payments):
    cluster, cards = payments.cluster, payments.cards[::50]
    (cluster.directory / "cards.txt").write_bytes(b"\n".join(cards))
    run_script(ERASURE, cluster.directory, PIPESORT_CLUSTER=cluster.client_config, night="1")
    rows = sorted((row for row in payments.rows if row[0] not in cards), key=lambda row: row[:2])
    assert_same_records(cluster.get_bytes("erased-1"), b"".join(PAYMENT.pack(*row) for row in rows), PAYMENT.size)
    report = (cluster.directory / "erasure.json").read_text()
    assert json.loads(report)["dropped_record_count"] == len(payments.rows) - len(rows)
    assert not any(card.decode() in report or card.hex() in report for card in cards)


def test_lookup_finds_a_card_in_all_nights(payments):
    payments.merge_night(2, payments.cards)
    cluster, card = payments.cluster, payments.cards[0]
    for night in ("1", "2"):
        run_script(NIGHTS, cluster.directory, PIPESORT_CLUSTER=cluster.client_config, night=night, card=card)
    rows = sorted((row for row in payments.rows if row[0] == card), key=lambda row: row[1])
    assert (cluster.directory / "card.dat").read_bytes() == b"".join(PAYMENT.pack(*row) for row in rows)
