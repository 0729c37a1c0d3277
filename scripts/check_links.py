#!/usr/bin/env python3
"""Checks that each link in a document leads to a file and a heading, and that each page which code names exists."""

import functools
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import unquote

ROOT = Path(__file__).resolve().parents[1]
JOURNAL = ROOT / "journal"
LINK = re.compile(r"\]\((?!\w+:)([^)\s#]*)#?([^)\s]*)\)")
NAMED_PAGE = re.compile(r"\b(?:docs|journal)/[\w/-]+\.md\b")


def prose(page: Path) -> str:
    return re.sub(r"^```.*?^```", "", page.read_text("utf-8"), flags=re.MULTILINE | re.DOTALL)


@functools.cache
def anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", prose(page), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def broken_links(page: Path) -> Iterator[str]:
    for link in LINK.finditer(re.sub(r"`[^`\n]*`", "", prose(page))):
        target, anchor = (page.parent / unquote(link[1])).resolve() if link[1] else page, link[2]
        # The journal keeps the words of its day, so a heading of the manual that it names may have gone since.
        may_have_gone = JOURNAL in page.parents and JOURNAL not in target.parents
        if not target.exists():
            yield f"{link[1]} does not exist"
        elif anchor and target.suffix == ".md" and anchor not in anchors(target) and not may_have_gone:
            yield f"{link[1]} has no heading #{anchor}"


def missing_pages(source: Path) -> Iterator[str]:
    for named in NAMED_PAGE.findall(source.read_text("utf-8", "replace")):
        if not (ROOT / named).exists():
            yield f"{named} does not exist"


def main() -> None:
    # The samples in tests/formats are as released programs wrote them.
    listing = ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard", "--", ":!tests/formats"]
    files = [ROOT / name for name in subprocess.check_output(listing, cwd=ROOT, text=True).split("\0")]
    faults = [
        f"{file.relative_to(ROOT)}: {fault}"
        for file in files
        if file.is_file()
        for fault in (broken_links if file.suffix == ".md" else missing_pages)(file)
    ]
    if faults:
        sys.exit("\n".join(faults))


if __name__ == "__main__":
    main()
