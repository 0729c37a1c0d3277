#!/usr/bin/env python3
"""Fails if a bug that is still to be mended names no test, or if any bug that is not mended names one that does not exist."""

import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

from journal_index import JOURNAL, entries, status, topics

ROOT = JOURNAL.parent
DEFINED = re.compile(r'(?:\bfn |\bdef |\btest\(")(\w+)')
# A sentence in snake case, of which an entry may leave out the end; or a case, with its arguments.
NAMED_FUNCTION = re.compile(r"`(?:\w+::)*((?:[a-z0-9]+_){4,}[a-z0-9]*…?|known_issue_\w+…?)`")
NAMED_CASE = re.compile(r"`([\w./-]+(?:\.py|\.mjs|stacks/run))[ `]")


def tracked(*patterns: str) -> list[Path]:
    listed = subprocess.check_output(["git", "ls-files", "--cached", "--others", "--exclude-standard", *patterns], cwd=ROOT, text=True)
    return [path for line in listed.splitlines() if (path := ROOT / line).is_file()]


def faults() -> Iterator[str]:
    functions = {name for path in tracked("*.rs", "*.py", "*.mjs") for name in DEFINED.findall(path.read_text("utf-8"))}
    cases = [path.as_posix() for path in tracked()]
    worlds = {path.stem for path in tracked("crates/testing/sim/tests/*.toml")}
    stories = {name for path in tracked("tests/outside/stories/*.py") for name in DEFINED.findall(path.read_text("utf-8")) if "_" in name}
    for bug in (bug for topic in topics(JOURNAL / "bugs") for bug in entries(topic) if status(bug) != "mended"):
        text, shown = bug.read_text("utf-8"), bug.relative_to(ROOT)
        exists = {name: any(it.endswith(f"/{name}") for it in cases) for name in NAMED_CASE.findall(text)}
        for name in NAMED_FUNCTION.findall(text):
            exists[name] = any(it.startswith(name[:-1]) for it in functions) if name[-1] == "…" else name in functions
        yield from (f"{shown} names `{name}`, and there is no such test" for name, found in exists.items() if not found)
        has_test = any(exists.values()) or (worlds | stories) & set(re.findall(r"[`/]([\w-]+)(?:\.toml)?`", text))
        if not has_test and status(bug) != "no fix is possible":
            yield f"{shown} is not mended, and names no test"


if __name__ == "__main__":
    sys.exit("\n".join(faults()) or 0)
