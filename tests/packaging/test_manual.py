"""The links of the manual work in a package."""

import re
import subprocess
from pathlib import Path

INSTALL_SCRIPT = Path(__file__).parents[2] / "scripts" / "install-manual.sh"


def read_prose(page):
    return re.sub(r"```.*?```", "", page.read_text(), flags=re.DOTALL)


def list_anchors(page):
    headings = re.findall(r"^#+ (.*)", read_prose(page), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def is_valid_link(page, link):
    relative_path, _, anchor = link.partition("#")
    target = page.parent / relative_path if relative_path else page
    return target.exists() and (not anchor or anchor in list_anchors(target))


def test_each_link_of_the_installed_manual_has_its_target(tmp_path):
    subprocess.run([INSTALL_SCRIPT, tmp_path], check=True)
    pages = [*tmp_path.glob("*.md"), *tmp_path.glob("docs/*.md")]
    links = [(page, link) for page in pages for link in re.findall(r"\]\((?!https:)([^)]+)\)", read_prose(page))]
    assert links
    assert [f"{page.name}: {link}" for page, link in links if not is_valid_link(page, link)] == []
