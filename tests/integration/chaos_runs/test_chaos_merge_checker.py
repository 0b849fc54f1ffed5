"""The checker of the chaos test rejects lost and doubled feeds, wrong lookups, divided groups and false evictions."""

import numpy
import pytest
from chaos.checker import list_violations
from chaos.feeds import KEY_SIZE, MergeModel, count_feed_records, make_feed
from chaos.history import Fault, History, Operation
from chaos.merges import ALL_KEYS, MERGED, REFERENCE
from harness.records import sort_records, split_records

FEEDS = {name: make_feed(100, seed) for seed, name in enumerate([MERGED, "merge-1", "merge-2", "merge-3"])}


def count_records(*names, dropped_record_count=0):
    records = numpy.vstack([FEEDS[name] for name in names])
    return count_feed_records(FEEDS, records[dropped_record_count:].tobytes())


def make_lookup(start, end, digest):
    return Operation("lookup", start, end, 0, request={"digests": ["g0", "g1", "g2"]}, response={"digest": digest})


@pytest.fixture
def operations():
    return {
        "reference": Operation("manifest", 0, 1, 0, REFERENCE, response={"groups": [[0, 4], [5, 6], [7, 9]]}),
        "early_lookup": make_lookup(0, 1, "g0"),
        "first_merge": Operation("merge", 2, 4, 0, "merge-1"),
        "second_merge": Operation("merge", 3, 12, 0, "merge-2"),
        "refused_merge": Operation("merge", 3, 13, 3, "merge-3"),
        "middle_lookup": make_lookup(5, 6, "g1"),
        "fast_lookup": make_lookup(7, 8, "g2"),
        "next_lookup": make_lookup(9, 10, "g2"),
        "manifest": Operation("manifest", 13, 14, 0, MERGED, response={"groups": [[1, 4], [], [7, 8]]}),
    }


@pytest.fixture
def history(operations):
    return History(
        seed=0,
        has_one_faulty_worker=False,
        has_tolerable_faults=True,
        operations=list(operations.values()),
        faults=[Fault("two_losses", "worker-10 worker-2", 3, 9)],
        departures=[(5, "worker-2")],
        merge_order=[MERGED, "merge-1", "merge-2"],
        merged_record_counts=count_records(MERGED, "merge-1", "merge-2"),
    )


def list_failed_checks(history):
    return {violation.split()[1].removeprefix("check_").rstrip(":") for violation in list_violations(history)}


def test_correct_history_is_accepted(history):
    assert list_violations(history) == []


@pytest.mark.parametrize(
    "names, dropped_record_count",
    [
        pytest.param([MERGED, "merge-2"], 0, id="lost feed"),
        pytest.param(["merge-1", "merge-2"], 0, id="lost initial records"),
        pytest.param(["merge-1", MERGED, "merge-2"], 1, id="lost record"),
        pytest.param([MERGED, "merge-1", "merge-2", "merge-1"], 0, id="doubled feed"),
        pytest.param(["merge-3", MERGED, "merge-1", "merge-2"], 50, id="part of an unacknowledged feed"),
    ],
)
def test_wrong_records_are_rejected(history, names, dropped_record_count):
    history.merged_record_counts = count_records(*names, dropped_record_count=dropped_record_count)
    assert list_failed_checks(history) == {"merges"}


@pytest.mark.parametrize(
    "name, changes, check_name",
    [
        pytest.param("fast_lookup", {"response": {"digest": "mix"}}, "lookups", id="wrong bytes"),
        pytest.param("middle_lookup", {"response": {"digest": "g0"}}, "lookups", id="missing acknowledged feed"),
        pytest.param("next_lookup", {"response": {"digest": "g1"}}, "lookups", id="old after new"),
        pytest.param("early_lookup", {"response": {"digest": "g1"}}, "lookups", id="feed before its merge"),
        pytest.param("reference", {"response": {"groups": [[0, 5], [5, 6], [7, 9]]}}, "partitions", id="divided group"),
        pytest.param("manifest", {"response": {"groups": [[1, 5], [], [7, 8]]}}, "partitions", id="moved bound"),
        pytest.param("manifest", {"response": {"groups": [[1, 4], [5, 6]]}}, "partitions", id="missing partition"),
        pytest.param("refused_merge", {"exit_code": 1}, "tolerated_faults", id="failed merge"),
        pytest.param("next_lookup", {"exit_code": 5}, "tolerated_faults", id="failed lookup"),
        pytest.param("refused_merge", {"exit_code": None}, "termination", id="hung merge"),
    ],
)
def test_wrong_response_is_rejected(history, operations, name, changes, check_name):
    vars(operations[name]).update(changes)
    assert list_failed_checks(history) == {check_name}


@pytest.mark.parametrize(
    "changes, check_name",
    [
        ({"merge_order": [MERGED, "merge-1", "merge-2", "merge-3", "merge-3"]}, "merges"),
        ({"departures": [(5, "worker-1")]}, "evictions"),
        ({"departures": [(10, "worker-2")]}, "evictions"),
        ({"repair_errors": ["no usable replica"]}, "tolerated_faults"),
    ],
)
def test_wrong_final_state_is_rejected(history, changes, check_name):
    vars(history).update(changes)
    assert list_failed_checks(history) == {check_name}


@pytest.mark.parametrize("unique", [None, "first", "last"])
def test_model_equals_a_stable_sort_of_the_merged_feeds(unique):
    feeds = list(FEEDS.values())
    records = list(map(bytes, split_records(sort_records(numpy.vstack(feeds[:3]).tobytes()))))
    if unique:
        records = sorted({record[:KEY_SIZE]: record for record in records[:: 1 if unique == "last" else -1]}.values())
    assert MergeModel(feeds, unique).select_records(2, ALL_KEYS) == b"".join(records)
