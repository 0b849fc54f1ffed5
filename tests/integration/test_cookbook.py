"""Runs the examples of docs/cookbook.md."""

import os
import random
import re
import struct
import subprocess
from collections import Counter

from harness.mounts import mount_cluster, requires_fuse
from harness.program import BINARY, REPOSITORY
from harness.records import assert_same_records

COOKBOOK = (REPOSITORY / "docs" / "cookbook.md").read_text()
MERGE, GROUP_BY, PARTITION_LIKE, JOIN, CONTROL_STATEMENTS, SORT_FILE = re.findall(r"```\w+\n(.*?)```", COOKBOOK, re.S)
PAYMENT = struct.Struct(">16sqq")


def run_script(text, directory, **variables):
    environment = {**os.environ, "BINARY": BINARY, **variables}
    script = 'pipesort() { "$BINARY" "$@"; }\n' + text
    subprocess.run(["sh", "-euc", script], cwd=directory, env=environment, check=True)


@requires_fuse
def test_history_is_merged_grouped_and_joined(cluster, tmp_path, monkeypatch):
    generator = random.Random(1)
    cards = [b"%016d" % generator.randrange(10**16) for _ in range(300)]
    countries = {card: generator.choice([b"DE", b"FR", b"US"]) for card in cards[:250]}
    table = b"".join(card + country for card, country in countries.items())
    cluster.put_bytes("cards", table, "--record-size", 18)
    cluster.put_bytes("history-0", b"", "--record-size", PAYMENT.size)
    payments = []
    for night in (1, 2):
        for node_index in range(3):
            # The first card has a sixth of the payments.
            batch = [
                (card, generator.randrange(-50, 50), generator.randrange(-(10**6), 10**9))
                for card in generator.choices(cards, [60] + [1] * (len(cards) - 1), k=5000)
            ]
            cluster.write_import_file(node_index, 0, f"{night}/part", b"".join(PAYMENT.pack(*row) for row in batch))
            payments += batch
        variables = {"PIPESORT_CLUSTER": cluster.client_config, "night": str(night), "previous": str(night - 1)}
        run_script(MERGE + PARTITION_LIKE, tmp_path, **variables)
    expected_history = b"".join(PAYMENT.pack(*row) for row in sorted(payments, key=lambda row: row[:2]))
    assert_same_records(cluster.get_bytes("history-2"), expected_history, PAYMENT.size)

    monkeypatch.setenv("night", "2")
    card_totals, country_totals = [], Counter()
    for worker in cluster.list_nodes():
        with mount_cluster(cluster, tmp_path / worker, "--worker", worker) as mount:
            results = {}
            # Small chunks, so that a card spans several.
            exec((GROUP_BY + JOIN).replace("/mnt/pipesort", str(mount)).replace("32 << 20", "32 << 9"), results)
            assert os.listdir(mount / ".local" / "cards-2") == [path.name for path in results["partitions"]]
        card_totals += results["totals"].items()
        country_totals.update(results["country_totals"])
    expected_card_totals, expected_country_totals = Counter(), Counter()
    for card, _, amount in payments:
        expected_card_totals[card] += amount
        if card in countries:
            expected_country_totals[countries[card]] += amount
    assert sorted(card_totals) == sorted(expected_card_totals.items())
    assert country_totals == expected_country_totals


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


def test_sort_file_equals_the_control_statements(tmp_path):
    generator = random.Random(2)
    records = [
        generator.choice(["ACME 1", "acme 1", "1ACME ", "ACME 2"]).encode("cp037")
        + bytes.fromhex(f"{generator.randrange(100) * 1_010_101:09}{generator.choice('cdf')}")
        + generator.randbytes(69)
        for _ in range(3000)
    ]
    (tmp_path / "sortin").write_bytes(b"".join(records))
    run_script(SORT_FILE, tmp_path)
    assert_same_records((tmp_path / "sortout").read_bytes(), b"".join(apply_control_statements(records)), 80)
