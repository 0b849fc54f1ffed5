"""The status page in a headless Chromium."""

import json
import os
import shutil

import pytest
from harness.api import Api
from harness.program import EXIT_INVALID_INPUT
from harness.waiting import wait_until
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

BROWSER_ARGUMENTS = [
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--disable-dev-shm-usage",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--window-size=1400,1100",
]


@pytest.fixture
def browser():
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for argument in BROWSER_ARGUMENTS + (["--no-sandbox"] if os.geteuid() == 0 else []):
        options.add_argument(argument)
    driver = webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options)
    yield driver
    driver.quit()


def open_page(browser, cluster):
    api = Api(cluster)
    browser.get(f"http://{api.address}/#token={api.token}")


def wait_for_text(browser, element_id, text):
    wait_until(lambda: text in browser.find_element(By.ID, element_id).text, f"#{element_id} shows {text}")


def count_elements(browser, selector):
    return browser.execute_script("return document.querySelectorAll(arguments[0]).length", selector)


def test_page_shows_no_data_until_the_right_token_is_entered(browser, cluster):
    cluster.run("generate", "payments", "--records", 10)
    api = Api(cluster)
    browser.get(f"http://{api.address}/")
    token_input = browser.find_element(By.ID, "token")
    token_input.send_keys("wrong\n")
    wait_for_text(browser, "error", "token")
    assert "payments" not in browser.page_source
    token_input.clear()
    token_input.send_keys(api.token + "\n")
    wait_for_text(browser, "datasets", "payments")
    urls = browser.execute_script("return performance.getEntriesByType('resource').map((entry) => entry.name)")
    assert urls and all(url.startswith(f"http://{api.address}/") for url in urls)


def test_markup_in_an_error_message_stays_text(browser, cluster):
    markup = "<img src=x id=injected>"
    cluster.run("import", "input", "--glob", markup, expected_exit_code=EXIT_INVALID_INPUT)
    open_page(browser, cluster)
    wait_for_text(browser, "job-error", markup)
    assert count_elements(browser, "#injected") == 0
    assert "token" not in browser.current_url


def test_page_follows_a_late_sort_with_a_slow_disk_and_a_lost_worker(browser, start_cluster):
    cluster = start_cluster(nodes=4, disks=2, disk_bandwidth="20MB/s", failure_timeout="2s")
    cluster.run("generate", "input", "--records", 1_000_000, "--replicas", 2)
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
    browser.find_element(By.CSS_SELECTOR, "#heat-map button[value=worker-2]").click()
    wait_for_text(browser, "node-detail", "worker-2/disk-1")
    assert browser.execute_script("return document.querySelector('polyline.disk').points.length") > 1

    cluster.kill("worker", 0)
    wait_for_text(browser, "heat-map", "worker-0 (down)")
    wait_for_text(browser, "events", "worker-0")
    wait_for_text(browser, "datasets", "degraded")


def test_heat_map_of_1000_nodes_fits_half_the_window(browser, cluster):
    template = Api(cluster).call("GET", "/v1/nodes")["nodes"][0]
    nodes = [{**template, "name": f"worker-{index}", "disks": template["disks"] * 2} for index in range(1000)]
    nodes[777]["state"] = "down"
    open_page(browser, cluster)
    browser.execute_script(
        """const [nodeList, fetchFromServer] = [arguments[0], window.fetch];
        window.fetch = async (path, init) => path === 'v1/nodes' ? new Response(nodeList) : fetchFromServer(path, init);
        """,
        json.dumps({"nodes": nodes}),
    )
    wait_for_text(browser, "summary", "999 of 1000 workers up")
    assert count_elements(browser, "#heat-map i") == 6000
    assert browser.find_element(By.ID, "heat-map").size["height"] < 550
    browser.find_element(By.CSS_SELECTOR, "#heat-map button.down").click()
    wait_for_text(browser, "node-detail", "worker-777")
