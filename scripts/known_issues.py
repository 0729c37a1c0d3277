#!/usr/bin/env python3
"""Fails unless each open bug of the journal is under a heading of the known issues, and the README has a line for each heading."""

import re
import sys
from collections.abc import Iterator

from check_links import anchors
from journal_index import JOURNAL, entries, is_still_met, topics

ROOT = JOURNAL.parent
PAGE = ROOT / "docs" / "known-issues.md"


def faults() -> Iterator[str]:
    _, *sections = PAGE.read_text("utf-8").split("\n## ")
    listed, readme = "".join(sections), (ROOT / "README.md").read_text("utf-8")
    for bug in (bug for topic in topics(JOURNAL / "bugs") for bug in entries(topic) if is_still_met(bug)):
        if f"(../{bug.relative_to(ROOT).as_posix()})" not in listed:
            yield f"docs/known-issues.md has no link to {bug.relative_to(ROOT)}, which is not mended"
    in_readme = set(re.findall(r"\(docs/known-issues\.md#([\w-]+)\)", readme))
    for heading in sorted(anchors(PAGE) - in_readme - {"known-issues"}):
        yield f"README.md has no line for docs/known-issues.md#{heading}"


if __name__ == "__main__":
    sys.exit("\n".join(faults()) or 0)
