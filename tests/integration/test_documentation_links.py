"""Checks that the relative links and anchors in the repository's Markdown files resolve."""

import re
from pathlib import Path

from harness import REPOSITORY_ROOT

MARKDOWN_PATTERNS = ["*.md", "docs/**/*.md", "examples/*.md", "journal/**/*.md"]
CODE_BLOCK = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
CODE_SPAN = re.compile(r"`[^`]*`")
HEADING = re.compile(r"^#+ +(.*)", re.MULTILINE)
RELATIVE_LINK = re.compile(r"\]\((?!\w+:)([^)\s]+)\)")


def read_without_code_blocks(path: Path) -> str:
    return CODE_BLOCK.sub("", path.read_text())


def list_anchors(path: Path) -> set[str]:
    """Returns the anchors that GitHub generates for the headings of the file at `path`."""
    headings = HEADING.findall(read_without_code_blocks(path))
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def find_broken_links(path: Path) -> list[str]:
    broken_links = []
    for link in RELATIVE_LINK.findall(CODE_SPAN.sub("", read_without_code_blocks(path))):
        relative_path, _, anchor = link.partition("#")
        target_path = path.parent / relative_path if relative_path else path
        if not target_path.exists() or (anchor and anchor not in list_anchors(target_path)):
            broken_links.append(link)
    return broken_links


def test_relative_links_and_anchors_resolve():
    paths = [path for pattern in MARKDOWN_PATTERNS for path in REPOSITORY_ROOT.glob(pattern)]
    assert REPOSITORY_ROOT / "README.md" in paths
    assert [f"{path}: {link}" for path in paths for link in find_broken_links(path)] == []


def test_missing_file_and_missing_anchor_are_reported(tmp_path):
    (tmp_path / "target.md").write_text("# The `WAIT` command\n```sh\n# Comment\n```\n")
    source_path = tmp_path / "source.md"
    source_path.write_text(
        "# Title\n[a](#title) [b](target.md#the-wait-command) [c](https://example.com/page)\n"
        "`[d](code)` [e](missing.md) [f](target.md#comment) [g](#missing)\n"
    )
    assert find_broken_links(source_path) == ["missing.md", "target.md#comment", "#missing"]
