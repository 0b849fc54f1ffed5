"""A pytest plugin that starts a test over, with new fixtures, if a race has kept its trigger from taking effect.

That is a test that raises MissedTriggerError, or an expected failure that passes. Any other outcome is final, so a
failed assertion is never repeated.
"""

import pytest
from _pytest.runner import runtestprotocol

MAX_ATTEMPT_COUNT = 10


class MissedTriggerError(Exception):
    """The set-up has not produced the situation that the test checks, as when its fault came too late."""


# This wrapper is outside of that of xfail, which turns an unexpected pass into a failure.
@pytest.hookimpl(hookwrapper=True, tryfirst=True)
def pytest_runtest_makereport(call):
    report = (yield).get_result()
    has_passed_unexpectedly = call.excinfo is None and report.failed
    report.has_missed_trigger = has_passed_unexpectedly or bool(
        call.excinfo and call.excinfo.errisinstance(MissedTriggerError))


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_protocol(item, nextitem):
    item.ihook.pytest_runtest_logstart(nodeid=item.nodeid, location=item.location)
    for attempt_index in range(MAX_ATTEMPT_COUNT):
        reports = runtestprotocol(item, nextitem=nextitem, log=False)
        failures = [report for report in reports if report.failed]
        if not failures or not all(report.has_missed_trigger for report in failures):
            break
    if attempt_index > 0:
        item.warn(UserWarning(f"the test took attempt_count={attempt_index + 1}"))
    for report in reports:
        item.ihook.pytest_runtest_logreport(report=report)
    item.ihook.pytest_runtest_logfinish(nodeid=item.nodeid, location=item.location)
    return True
