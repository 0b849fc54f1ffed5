"""A headless Chromium for the status page."""

import os
import shutil

from harness.api import Api
from harness.waiting import wait_until
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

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


def start_browser():
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for argument in BROWSER_ARGUMENTS + (["--no-sandbox"] if os.geteuid() == 0 else []):
        options.add_argument(argument)
    return webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options)


def open_page(browser, cluster, coordinator_index=0, fragment=""):
    api = Api(cluster, coordinator_index)
    browser.get(f"http://{api.address}/#token={api.token}&{fragment}")


def get_text(browser, element_id):
    """Returns the visible text, with single spaces. A script cannot meet an element of a page that has been left."""
    script = "const element = document.getElementById(arguments[0]); return element?.offsetParent && element.innerText"
    return " ".join((browser.execute_script(script, element_id) or "").split())


def wait_for_text(browser, element_id, text):
    wait_until(lambda: text in get_text(browser, element_id), f"#{element_id} shows {text}")


def count_elements(browser, selector):
    return browser.execute_script("return document.querySelectorAll(arguments[0]).length", selector)
