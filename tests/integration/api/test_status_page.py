"""The status page in a headless Chromium."""

import json
import re
import signal

import pytest
from harness.api import Api, wait_for_leader
from harness.browser import count_elements, get_text, open_page, start_browser, wait_for_text
from harness.clients import NamedClient
from harness.program import EXIT_INVALID_INPUT
from harness.waiting import wait_until
from selenium.webdriver import ActionChains
from selenium.webdriver.common.by import By

PHONE_WIDTH = 390


@pytest.fixture(scope="module")
def module_browser():
    with start_browser() as driver:
        yield driver


@pytest.fixture
def browser(module_browser):
    """A new tab, which has its own session storage."""
    first_tab = module_browser.current_window_handle
    module_browser.switch_to.new_window("tab")
    yield module_browser
    module_browser.close()
    module_browser.switch_to.window(first_tab)


def enter_token(browser, token):
    token_input = browser.find_element(By.ID, "token")
    wait_until(token_input.is_displayed, "the page asks for a token")
    token_input.send_keys(token + "\n")


def test_page_shows_no_data_until_the_right_token_is_entered(browser, cluster):
    cluster.run("generate", "payments", "--records", 10)
    api = Api(cluster)
    browser.get(f"http://{api.address}/")
    for wrong_token, expected_text in [("wrong", "bearer token"), (f"\u201c{api.token}\u201d", "ASCII")]:
        enter_token(browser, wrong_token)
        wait_for_text(browser, "error", expected_text)
        assert "payments" not in browser.page_source
    browser.refresh()
    enter_token(browser, api.token)
    wait_for_text(browser, "datasets", "payments")
    urls = browser.execute_script("return performance.getEntriesByType('resource').map((entry) => entry.name)")
    assert urls and all(url.startswith(f"http://{api.address}/") for url in urls)


def test_sign_out_or_revocation_forgets_the_token_and_the_data(browser, cluster):
    cluster.run("generate", "payments", "--records", 10)
    open_page(browser, cluster)
    wait_for_text(browser, "datasets", "payments")
    browser.find_element(By.ID, "sign-out").click()
    assert "payments" not in browser.page_source and "worker-0" not in browser.page_source
    assert browser.execute_script("return sessionStorage.length") == 0

    enter_token(browser, NamedClient(cluster, "monitor", "on-call").token)
    wait_for_text(browser, "datasets", "payments")
    cluster.run("credentials", "token", "revoke", "--name", "on-call")
    wait_for_text(browser, "error", "revoked")
    assert "payments" not in browser.page_source


def test_link_to_an_unknown_job_shows_no_other_job(browser, cluster):
    cluster.run("generate", "input", "--records", 10, "--job-id", "known")
    open_page(browser, cluster, fragment="job=unknown")
    wait_for_text(browser, "notices", "Job unknown does not exist")
    assert get_text(browser, "job") == ""
    browser.find_element(By.LINK_TEXT, "known").click()
    wait_for_text(browser, "job-title", "known: generate")
    assert get_text(browser, "notices") == ""


def test_phases_are_listed_in_the_order_of_the_job(browser, cluster):
    cluster.run("generate", "input", "--records", 1000)
    phases = cluster.run_json("sort", "input", "output")["phases"]
    open_page(browser, cluster)
    wait_for_text(browser, "job-facts", "commit")
    order = ["queued", "sort", "sample", "exchange", "merge", "sync", "replicate", "commit"]
    shown_names = re.findall(r"(\w+) \d", get_text(browser, "job-facts").split("Time by phase")[1])
    assert shown_names == sorted(phases, key=order.index)


def test_refresh_keeps_focus_selection_and_a_click_in_progress(browser, cluster):
    cluster.run("generate", "first", "--records", 10, "--job-id", "clicked")
    open_page(browser, cluster)
    wait_for_text(browser, "history", "clicked")
    link = browser.find_element(By.LINK_TEXT, "clicked")
    browser.execute_script("arguments[0].focus(); getSelection().selectAllChildren(arguments[0])", link)
    cluster.run("generate", "second", "--records", 10, "--job-id", "later")
    wait_for_text(browser, "history", "later")
    assert browser.switch_to.active_element == link
    assert browser.execute_script("return getSelection().toString()") == "clicked"

    browser.execute_script("getSelection().removeAllRanges()")
    ActionChains(browser).click_and_hold(link).perform()
    summary = get_text(browser, "summary")
    wait_until(lambda: get_text(browser, "summary") != summary, "the page has been refreshed")
    ActionChains(browser).release().perform()
    wait_for_text(browser, "job-title", "clicked")


def emulate_phone(browser):
    metrics = {"width": PHONE_WIDTH, "height": 800, "deviceScaleFactor": 2, "mobile": True}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
    wait_until(lambda: browser.execute_script("return innerWidth") == PHONE_WIDTH, "the window is narrow")


def list_overflowing_elements(browser):
    script = """return [...document.querySelectorAll(arguments[0])]
        .filter((element) => element.scrollWidth > element.clientWidth).map((element) => element.outerHTML)"""
    return browser.execute_script(script, "html, section, .scroll")


def test_long_names_leave_all_columns_in_view(browser, cluster):
    long_name = "w" * 200
    cluster.run("generate", long_name, "--records", 10, "--job-id", long_name)
    open_page(browser, cluster)
    wait_for_text(browser, "datasets", long_name)
    assert list_overflowing_elements(browser) == []
    emulate_phone(browser)
    assert list_overflowing_elements(browser) == []


def test_page_moves_to_another_coordinator_and_its_link_survives(browser, start_cluster):
    cluster = start_cluster(nodes=1, disks=1, coordinators=2)
    cluster.run("generate", "first", "--records", 10, "--job-id", "linked")
    cluster.run("generate", "second", "--records", 10)
    first_index = wait_for_leader(cluster)
    open_page(browser, cluster, first_index, "job=linked")
    wait_for_text(browser, "summary", "2 coordinator(s)")
    link = browser.current_url
    cluster.send_signal("coordinator", first_index, signal.SIGTERM)
    wait_until(lambda: Api(cluster, 1 - first_index).address in browser.current_url, "the page has moved")
    wait_for_text(browser, "job-title", "linked")
    assert "token" not in browser.current_url

    wait_until(lambda: not cluster.is_running("coordinator", first_index), "the first leader has exited")
    cluster.start()
    browser.get(link)
    enter_token(browser, Api(cluster).token)
    wait_for_text(browser, "job-title", "linked")
    assert Api(cluster, first_index).get_role() == "standby"


def test_markup_in_an_error_message_stays_text(browser, cluster):
    markup = "<img src=x id=injected>"
    cluster.run("import", "input", "--glob", markup, expected_exit_code=EXIT_INVALID_INPUT)
    open_page(browser, cluster)
    wait_for_text(browser, "job-error", markup)
    assert count_elements(browser, "#injected") == 0
    assert "token" not in browser.current_url


def test_page_follows_a_late_sort_with_a_slow_disk_and_a_lost_worker(browser, start_cluster):
    cluster = start_cluster(nodes=4, disks=2, disk_bandwidth="20MB/s", failure_timeout="2s")
    cluster.run("generate", "input", "--records", 1_000_000, "--replicas", 2, "--job-id", "earlier")
    for node_index in range(4):
        for disk_index in range(2):
            cluster.throttle(node_index, disk_index, "300kB/s" if (node_index, disk_index) == (2, 1) else "1500kB/s")
    cluster.run("sort", "input", "output", "--job-id", "nightly", "--deadline", "5s", "--detach")
    cluster.run("sort", "input", "other", "--job-id", "waiting", "--detach")
    open_page(browser, cluster)
    wait_for_text(browser, "job-title", "nightly")
    wait_for_text(browser, "queue", "waiting sort queued")
    wait_for_text(browser, "job-facts", "at risk")
    wait_for_text(browser, "job-facts", "worker-2 disk 1")
    wait_for_text(browser, "job-slowdowns", "worker-2 disk 1")
    assert count_elements(browser, "#utilization rect") > 0
    browser.find_element(By.CSS_SELECTOR, "#heat-map button[value=worker-2]").click()
    wait_for_text(browser, "node-detail", "worker-2/disk-1")
    assert browser.execute_script("return document.querySelector('polyline.disk').points.length") > 1

    browser.find_element(By.LINK_TEXT, "earlier").click()
    wait_for_text(browser, "job-title", "earlier")
    wait_for_text(browser, "notices", "Running now: nightly")
    wait_for_text(browser, "notices", "worker-2 disk 1")
    wait_until(lambda: count_elements(browser, "button.straggler[value=worker-2]"), "worker-2 is outlined")
    browser.find_element(By.CSS_SELECTOR, "#notices a").click()
    wait_for_text(browser, "job-title", "nightly")

    emulate_phone(browser)
    label_script = "return [...document.querySelectorAll('svg text')].map((label) => label.getBoundingClientRect())"
    wait_until(lambda: all(box["right"] <= PHONE_WIDTH for box in browser.execute_script(label_script)), "labels fit")
    assert min(box["height"] for box in browser.execute_script(label_script)) >= 12
    assert list_overflowing_elements(browser) == []

    cluster.kill("worker", 0)
    wait_for_text(browser, "heat-map", "worker-0 (down)")
    wait_for_text(browser, "events", "worker-0")
    wait_for_text(browser, "datasets", "degraded")


def test_job_is_compared_with_its_prediction_and_earlier_nights(browser, cluster):
    cluster.run("generate", "input", "--records", 10_000)
    for job_id, deadline in [("night-0411", "1h"), ("adhoc", "1h"), ("night-0412", "1ms"), ("night-0413", "1h")]:
        cluster.run("sort", "input", f"out-{job_id}", "--job-id", job_id, "--deadline", deadline)
    open_page(browser, cluster, fragment="job=night-0412")
    wait_for_text(browser, "job-facts", "missed by")
    names = [cell.text for cell in browser.find_elements(By.CSS_SELECTOR, "#comparison td:first-child")]
    assert names == ["night-0412", "(predicted)", "night-0411"]
    history = get_text(browser, "history")
    assert re.search(r"night-0412 sort succeeded input → out-night-0412 1 MB [^→]*, missed by", history)


def replace_document(browser, path, document):
    """Makes the page receive `document` from its next request for `path` on."""
    browser.execute_script(
        """const [replacedPath, text, fetchFromServer] = [...arguments, window.fetch];
        window.fetch = async (path, init) => path === replacedPath ? new Response(text) : fetchFromServer(path, init);
        """,
        path,
        json.dumps(document),
    )


def test_automatic_repair_does_not_displace_a_failed_job_and_its_advice(browser, start_cluster):
    cluster = start_cluster(nodes=3, disks=1, failure_timeout="2s")
    cluster.kill("coordinator", 0)
    cluster.configure("coordinator", 0, repair_delay="1s")
    cluster.start()
    cluster.run("generate", "input", "--records", 1000, "--replicas", 2)
    cluster.run("import", "late", "--glob", "absent", "--job-id", "nightly", expected_exit_code=EXIT_INVALID_INPUT)
    cluster.kill("worker", 0)
    open_page(browser, cluster)
    wait_for_text(browser, "history", "auto-repair-")
    assert get_text(browser, "job-title") == "nightly: import late"
    assert get_text(browser, "job-advice").startswith("Next step: correct the input")


def test_full_disk_stands_out(browser, cluster):
    document = Api(cluster).call("GET", "/v1/nodes")
    for node in document["nodes"]:
        for index, disk in enumerate(node["disks"]):
            disk.update(total_bytes=100, available_bytes=3 if (node["name"], index) == ("worker-1", 1) else 75)
    open_page(browser, cluster)
    replace_document(browser, "v1/nodes", document)
    wait_for_text(browser, "disk-space", "Fullest: worker-1 disk 1, 97%. 1 of 6 disks are over 90% full.")
    assert count_elements(browser, "i.full") == count_elements(browser, "button[value=worker-1] i.full") == 1
    browser.find_element(By.CSS_SELECTOR, "#heat-map button[value=worker-1]").click()
    wait_for_text(browser, "node-detail", "25% full, 75 B free")
    wait_for_text(browser, "node-detail", f"version {document['coordinator_version']}")


def test_heat_map_of_1000_nodes_fits_half_the_window(browser, cluster):
    template = Api(cluster).call("GET", "/v1/nodes")["nodes"][0]
    nodes = [{**template, "name": f"worker-{index}", "disks": template["disks"] * 2} for index in range(1000)]
    nodes[777]["state"] = "down"
    open_page(browser, cluster)
    replace_document(browser, "v1/nodes", {"nodes": nodes})
    wait_for_text(browser, "summary", "999 of 1000 workers up")
    assert count_elements(browser, "#heat-map i") == 6000
    assert browser.find_element(By.ID, "heat-map").size["height"] < 550
    browser.find_element(By.CSS_SELECTOR, "#heat-map button.down").click()
    wait_for_text(browser, "node-detail", "worker-777")


def click_timeline_row(browser, row_fraction):
    """`row_fraction` is 0 at the top of the first row, and 1 at the bottom of the last."""
    band = browser.find_element(By.CSS_SELECTOR, "#timeline rect.round")
    browser.execute_script("arguments[0].scrollIntoView({block: 'center'})", band)
    y_offset = int((row_fraction - 0.5) * band.size["height"])
    ActionChains(browser).move_to_element_with_offset(band, 0, y_offset).click().perform()


def test_timeline_shows_each_worker_of_a_sort_and_its_lost_round(browser, start_cluster):
    cluster = start_cluster(nodes=4, disks=1, disk_bandwidth="1GB/s", failure_timeout="3s")
    cluster.run("generate", "input", "--records", 1_000_000, "--replicas", 2, "--job-id", "generate")
    cluster.throttle_workers("300kB/s")
    cluster.run("sort", "input", "output", "--job-id", "sort", "--detach")
    open_page(browser, cluster)
    wait_for_text(browser, "phases", "1 scan")
    # Otherwise the page would turn to the repair of the input, which can outlast the sort.
    browser.find_element(By.LINK_TEXT, "sort").click()
    cluster.kill("worker", 1)
    wait_for_text(browser, "tail-workers", "1 scan worker-1 fault")
    wait_for_text(browser, "phases", "2 sample")
    cluster.throttle_workers("1GB/s", node_indexes=[0, 2, 3])
    wait_for_text(browser, "job-state", "succeeded")
    assert "Discarded rounds" in get_text(browser, "breakdown-facts")
    labels = [label.text for label in browser.find_elements(By.CSS_SELECTOR, "#timeline text")]
    assert [label for label in labels if label.startswith("worker")] == [f"worker-{index}" for index in range(4)]
    assert count_elements(browser, "#timeline path.scan.discarded-round") == 1
    assert count_elements(browser, "#timeline path.merge.complete-round") == 1
    assert count_elements(browser, "#timeline circle.fault") == 1
    click_timeline_row(browser, 1.5 / 4)
    wait_for_text(browser, "timeline-detail", "worker-1 in round 1")
    assert re.fullmatch(r".*: sample to [^,]*, scan to [^,]*, then it left", get_text(browser, "timeline-detail"))
    emulate_phone(browser)
    wait_until(lambda: list_overflowing_elements(browser) == [], "the page fits")

    browser.find_element(By.LINK_TEXT, "generate").click()
    wait_for_text(browser, "job-title", "generate")
    assert get_text(browser, "breakdown") == ""


def test_timeline_of_1000_workers_fits_half_the_window_and_puts_the_last_sender_last(browser, cluster):
    cluster.run("generate", "input", "--records", 1000)
    status = cluster.run_json("sort", "input", "output", "--job-id", "sort")
    status["elapsed_seconds"] = 1000
    (sort_round,) = status["breakdown"]["rounds"]
    sort_round["end_seconds"] = 990
    # Only worker-0 to worker-9 scan for more than 500 s.
    sort_round["timelines"] = [
        {"worker": f"worker-{index}", "end_ms": [5000, 600_000 if index < 10 else 300_000 + index, 600_000, 900_000]}
        for index in range(1000)
    ]
    markup = "<img src=x id=injected>"
    sort_round["phases"][1]["tail_workers"] = [{"worker": "worker-9", "cause": "slow_cpu", "evidence": markup}]
    open_page(browser, cluster)
    replace_document(browser, "v1/jobs/administrator~sort~1", status)
    wait_for_text(browser, "tail-workers", f"worker-9 slow cpu {markup}")
    assert count_elements(browser, "#injected") == 0
    assert count_elements(browser, "#timeline *") < 50
    assert browser.find_element(By.ID, "timeline").size["height"] < 550
    click_timeline_row(browser, 0.995)
    wait_for_text(browser, "timeline-detail", "scan to 10m 0s")
