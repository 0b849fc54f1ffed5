"""The checker of the chaos test accepts a correct history, and rejects one that breaks any guarantee."""

import pytest
from chaos.checker import list_violations
from chaos.history import Fault, History, Operation

TALLY = {"checksum": "c0ffee", "record_count": 7}


def make_sort(job_id, start, end, digest, replace=True):
    request = {"replace": replace, "protection": "2", "input_protection": "2", "digest": digest, **TALLY}
    return Operation("sort", start, end, 0, "output", job_id, request, {"state": "succeeded", **TALLY})


def make_read(start, end, digest):
    return Operation("get", start, end, 0, "output", response={"digest": digest})


@pytest.fixture
def operations():
    return {
        "early_read": Operation("get", 0, 2, 4, "output"),
        "first_sort": make_sort("first", 1, 3, "old", replace=False),
        "second_sort": make_sort("second", 4, 9, "new"),
        "slow_read": make_read(5, 10, "old"),
        "fast_read": make_read(5, 6, "new"),
        "next_read": make_read(7, 8, "new"),
        "late_cancel": Operation("cancel", 10, 11, 3, job_id="second", response={"state": "succeeded"}),
        "repeated_sort": make_sort("second", 11, 12, "new"),
        "export": Operation("export", 12, 13, 0, "output", response={"digest": "new"}),
        "export_read": Operation("read_export", 14, 15, 0, "output", response={"digest": "new"}),
        "feed_import": Operation("feed", 14, 15, 0, "feed", request={"digest": "v2"}, response={"digest": "v2"}),
        "final_read": make_read(21, 22, "new"),
        "removal": Operation("rm", 23, 24, 0, "output"),
        "repeated_export": Operation("export", 25, 26, 0, "output", response={"digest": "new"}),
    }


@pytest.fixture
def history(operations):
    return History(
        seed=0,
        has_one_faulty_worker=True,
        operations=list(operations.values()),
        faults=[Fault("empty_disks", "worker-0", 12, 13, destroys_replicas=True)],
        healed_time=20,
        final_jobs={job_id: {"state": "succeeded", "counters": {}} for job_id in ("first", "second")},
        initial_file_digests={"part": "input"},
        final_file_digests={"part": "input"},
    )


def assert_violation(history, check_name):
    assert any(check_name in violation for violation in list_violations(history))


def test_correct_history_is_accepted(history):
    assert list_violations(history) == []


def test_time_in_the_queue_is_no_hang(history, operations):
    operations["second_sort"].end = 125
    operations["second_sort"].response["queued_seconds"] = 2
    assert not list_violations(history)


@pytest.mark.parametrize(
    "name, changes, check_name",
    [
        pytest.param("fast_read", {"response": {"digest": "mix"}}, "atomic_publication", id="wrong bytes"),
        pytest.param("next_read", {"response": {"digest": "old"}}, "atomic_publication", id="old after new"),
        pytest.param("final_read", {"response": {"digest": "old"}}, "atomic_publication", id="lost replacement"),
        pytest.param("fast_read", {"exit_code": 4, "response": {}}, "atomic_publication", id="gap in replacement"),
        pytest.param("final_read", {"start": 25, "end": 26}, "atomic_publication", id="read after removal"),
        pytest.param("slow_read", {"exit_code": 1}, "atomic_publication", id="partial file"),
        pytest.param("repeated_sort", {"start": 25, "end": 26}, "atomic_publication", id="success after removal"),
        pytest.param("export", {"response": {"digest": "old"}}, "atomic_publication", id="stale export"),
        pytest.param("feed_import", {"response": {"digest": "v1"}}, "reruns", id="stale import"),
        pytest.param("export_read", {"response": {"digest": "absent"}}, "exports", id="erased export"),
        pytest.param("repeated_export", {"response": {"digest": "absent"}}, "exports", id="missing export"),
        pytest.param("repeated_export", {"exit_code": 3, "response": {}}, "exports", id="refused retry"),
        pytest.param("export", {"exit_code": 1, "response": {}}, "availability", id="failed export"),
        pytest.param("final_read", {"exit_code": 5, "response": {}}, "durability", id="lost data"),
        pytest.param("next_read", {"exit_code": 5, "response": {}}, "availability", id="failed read"),
        pytest.param("second_sort", {"exit_code": 1, "response": {}}, "availability", id="failed sort"),
        pytest.param("second_sort", {"exit_code": 3, "response": {}}, "job_outcomes", id="refused job ran"),
        pytest.param("late_cancel", {"response": {"state": "cancelled"}}, "job_outcomes", id="two outcomes"),
        pytest.param("first_sort", {"response": {**TALLY, "record_count": 6}}, "reported_tallies", id="wrong count"),
        pytest.param("next_read", {"exit_code": None}, "termination", id="hung client"),
        pytest.param("second_sort", {"end": 125}, "termination", id="slow client"),
        pytest.param("next_read", {"exit_code": -11}, "termination", id="crashed client"),
    ],
)
def test_wrong_response_is_rejected(history, operations, name, changes, check_name):
    if name == "second_sort":
        history.operations.remove(operations["repeated_sort"])
    vars(operations[name]).update(changes)
    assert_violation(history, check_name)


def test_overwrite_without_replace_is_rejected(history, operations):
    operations["second_sort"].request["replace"] = False
    assert_violation(history, "atomic_publication")


def test_refusal_after_the_start_is_rejected(history, operations):
    vars(operations["second_sort"]).update(exit_code=3, response={"has_started": True}, error="not enough disk space")
    assert_violation(history, "refusals")


@pytest.mark.parametrize(
    "state, output, is_rejected",
    [("failed", "output", False), ("succeeded", "output", True), ("failed", "other", True)],
)
def test_refused_export_needs_a_failed_writer_of_its_input(history, operations, state, output, is_rejected):
    history.final_jobs["first"]["state"] = state
    operations["first_sort"].name = output
    error = "input output lacks the result of the earlier job first, which has ended"
    vars(operations["repeated_export"]).update(exit_code=3, response={}, error=error)
    assert any("check_exports" in violation for violation in list_violations(history)) == is_rejected


def test_output_of_a_failed_job_is_rejected(history, operations):
    vars(operations["second_sort"]).update(exit_code=1, response={"state": "failed"})
    history.operations.remove(operations["repeated_sort"])
    history.final_jobs["second"]["state"] = "failed"
    assert_violation(history, "atomic_publication")


@pytest.mark.parametrize(
    "changes, check_name",
    [
        ({"final_jobs": {}}, "job_outcomes"),
        ({"final_jobs": {"first": {"state": "running"}}}, "termination"),
        ({"crashed_processes": ["worker-1"]}, "termination"),
        ({"final_file_digests": {"part": "changed"}}, "imported_files"),
        ({"final_file_digests": {}}, "imported_files"),
        ({"export_errors": ["the markers differ"]}, "exports"),
        ({"leftover_files": ["1.dat"]}, "cleanup"),
    ],
)
def test_wrong_final_state_is_rejected(history, changes, check_name):
    vars(history).update(changes)
    assert_violation(history, check_name)


@pytest.mark.parametrize(
    "exit_code, counts, violation_count", [(0, [1], 0), (1, [0], 0), (0, [0], 1), (0, [2], 1), (1, [0, 1], 1)]
)
def test_feed_must_be_merged_once_if_it_was_acknowledged(history, exit_code, counts, violation_count):
    history.operations.append(Operation("merge", 1, 2, exit_code, "feed-1"))
    history.merged_record_counts = {"merged": [1], "feed-1": counts}
    history.merge_order = ["merged", "feed-1"] if exit_code == 0 else ["merged"]
    assert len(list_violations(history)) == violation_count


@pytest.mark.parametrize("replaced_name", ["input", "other"])
def test_repetition_may_be_outdated_only_by_a_replacement_of_its_input(history, operations, replaced_name):
    repetition = operations["repeated_sort"]
    repetition.request["input"] = "input"
    repetition.exit_code, repetition.response = 3, {"state": "failed"}
    repetition.error = "job second has succeeded, but is outdated: its input input has been replaced"
    replacement = make_sort("replacement", 10, 11.5, "corrected")
    replacement.name = replaced_name
    history.operations.append(replacement)
    history.final_jobs["replacement"] = {"state": "succeeded", "counters": {}}
    is_rejected = any("check_job_outcomes" in violation for violation in list_violations(history))
    assert is_rejected == (replaced_name != "input")
