import time

POLL_INTERVAL_SECONDS = 0.02


def wait_until(get_result, description, timeout_seconds=60):
    """Polls `get_result` until it returns a true value, and returns that value."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := get_result()):
        assert time.monotonic() < deadline, f"timeout_seconds={timeout_seconds} expired waiting until {description}"
        time.sleep(POLL_INTERVAL_SECONDS)
    return result
