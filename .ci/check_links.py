#!/usr/bin/env python3
"""Verify the relative links and anchors of the Markdown files, and the pages that code names."""

import re
import subprocess
import sys
from collections.abc import Iterator
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
FENCED_BLOCK = re.compile(r"^```.*?^```", re.MULTILINE | re.DOTALL)
CODE_SPAN = re.compile(r"`[^`\n]*`")
HEADING = re.compile(r"^#+ (.*)", re.MULTILINE)
RELATIVE_LINK = re.compile(r"\]\((?!https?:)([^)\s]+)\)")
PAGE_PATH = re.compile(r"\b(?:docs|journal)/[a-z0-9./-]+\.md\b")
SOURCE_SUFFIXES = (".c", ".py", ".rs", ".sh", ".toml", ".yml")


@cache
def list_anchors(page: Path) -> set[str]:
    """Return the anchors that GitHub derives from the headings of `page`."""
    headings = HEADING.findall(FENCED_BLOCK.sub("", page.read_text()))
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def find_broken_links(page: Path) -> Iterator[str]:
    """Yield each link of `page` whose file or anchor does not exist."""
    prose = CODE_SPAN.sub("", FENCED_BLOCK.sub("", page.read_text()))
    for link in RELATIVE_LINK.findall(prose):
        relative_path, _, anchor = link.partition("#")
        target = page.parent / relative_path if relative_path else page
        if not target.exists():
            yield link
        elif anchor and target.suffix == ".md" and anchor not in list_anchors(target):
            yield link


def find_missing_pages(source_file: Path) -> Iterator[str]:
    """Yield each page that `source_file` names, and that does not exist."""
    for page_path in PAGE_PATH.findall(source_file.read_text()):
        if not (ROOT / page_path).exists():
            yield page_path


def main() -> int:
    problem_count = 0
    for name in subprocess.check_output(["git", "ls-files"], cwd=ROOT, text=True).splitlines():
        if not name.endswith((".md", *SOURCE_SUFFIXES)):
            continue
        find_problems = find_broken_links if name.endswith(".md") else find_missing_pages
        for target in find_problems(ROOT / name):
            print(f"{name}: {target} does not exist")
            problem_count += 1
    return 1 if problem_count else 0


if __name__ == "__main__":
    sys.exit(main())
