"""Links between the Markdown files, and the pages that source files name."""

import re

import pytest

from tests.docs.support import CODE_BLOCK_PATTERN, REPOSITORY_ROOT

DIRECTORY_NAMES = ("benchmarks", "clients", "docs", "examples", "journal", "spec", "src", "tests")


def find_files(pattern):
    nested = [path for name in DIRECTORY_NAMES for path in (REPOSITORY_ROOT / name).rglob(pattern)]
    return [*REPOSITORY_ROOT.glob(pattern), *nested]


def read_prose(path):
    return CODE_BLOCK_PATTERN.sub("", path.read_text("utf-8"))


def compute_anchors(path):
    """Return the anchors that GitHub derives from the headings of `path`."""
    headings = re.findall(r"^#+ (.*)", read_prose(path), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def find_broken_links(path):
    prose = re.sub(r"`[^`\n]*`", "", read_prose(path))
    for link in re.findall(r"\]\((?!\w+:)([^)\s]+)\)", prose):
        file_name, _, anchor = link.partition("#")
        target = path.parent / file_name if file_name else path
        if not target.exists() or (anchor and anchor not in compute_anchors(target)):
            yield link


def test_relative_links_resolve():
    paths = find_files("*.md")
    assert REPOSITORY_ROOT / "docs/tutorial.md" in paths
    assert [f"{path}: {link}" for path in paths for link in find_broken_links(path)] == []


@pytest.mark.parametrize("link", ["absent.md", "page.md#absent", "#absent"])
def test_broken_link_is_found(tmp_path, link):
    path = tmp_path / "page.md"
    path.write_text(f"# `GET /a` b?\n[valid](page.md#get-a-b) [broken]({link}) [web](https://a.b)")
    assert list(find_broken_links(path)) == [link]


def test_pages_named_in_python_files_exist():
    missing_pages = [
        f"{path}: {name}"
        for path in find_files("*.py")
        for name in re.findall(r"\b(?:docs|journal/\w+)/[\w.-]+\.md", path.read_text("utf-8"))
        if not (REPOSITORY_ROOT / name).exists()
    ]
    assert missing_pages == []


def test_readme_links_to_every_page():
    readme = read_prose(REPOSITORY_ROOT / "README.md")
    page_names = [path.name for path in (REPOSITORY_ROOT / "docs").glob("*.md")]
    assert [name for name in page_names if f"(docs/{name}" not in readme] == []
