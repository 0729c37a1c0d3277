#!/usr/bin/env python3
"""Writes the README.md of each folder of the journal, from its entries' titles and `Status:` lines."""

import argparse
import re
import sys
from pathlib import Path

JOURNAL = Path(__file__).resolve().parents[1] / "journal"
STATUSES = ("open", "partly mended", "no fix is possible", "mended")
NOTICE = "<!-- Written by scripts/journal_index.py. -->"
LIMIT = "**Closed** as a true limit"
NAMES = {"webrtc": "WebRTC", "turn": "TURN", "connect": "`meshline connect`"}


def entries(folder: Path) -> list[Path]:
    return sorted(path for path in folder.glob("*.md") if path.name != "README.md")


def topics(folder: Path) -> list[Path]:
    return sorted(path for path in folder.iterdir() if path.is_dir())


def name(folder: Path) -> str:
    return NAMES.get(folder.name, folder.name.replace("-", " ").capitalize())


def status(bug: Path) -> str:
    found = re.search(f"^Status: ({'|'.join(STATUSES)})", bug.read_text("utf-8"), re.MULTILINE)
    if not found:
        sys.exit(f"{bug} needs a line `Status: ` with one of: {', '.join(STATUSES)}")
    return found[1]


def section(heading: str, listed: list[Path], folder: Path) -> list[str]:
    """A list of links from `folder`, under its heading. An empty list has no heading."""
    titles = {path: path.read_text("utf-8").partition("\n")[0].removeprefix("# ") for path in listed}
    links = [f"- [{title}]({path.relative_to(folder).as_posix()})" for path, title in titles.items()]
    return [heading, "", *links, ""] if links else []


def index_of_topic(folder: Path) -> list[str]:
    lines = [f"# Bugs: {name(folder)}", ""]
    for wanted in STATUSES:
        lines += section(f"## {wanted.capitalize()}", [b for b in entries(folder) if status(b) == wanted], folder)
    return lines


def index_of_bugs(folder: Path) -> list[str]:
    lines = ["# Bugs", "", "One entry for each: how it showed, its cause, the fix and its cost, and the test.", ""]
    lines += [f"| topic | {' | '.join(STATUSES)} |", "|---" * (1 + len(STATUSES)) + "|"]
    for topic in topics(folder):
        found = [status(bug) for bug in entries(topic)]
        counts = " | ".join(str(found.count(wanted)) for wanted in STATUSES)
        lines.append(f"| [{name(topic)}]({topic.name}/README.md) | {counts} |")
    still_open = [bug for topic in topics(folder) for bug in entries(topic) if status(bug) == "open"]
    return [*lines, "", *section("## Open", still_open, folder)]


def index_of_decisions(folder: Path) -> list[str]:
    sections = (section(f"## {name(topic)}", entries(topic), folder) for topic in topics(folder))
    return ["# Decisions", "", *(line for lines in sections for line in lines)]


def indexes() -> dict[Path, str]:
    bugs, decisions = JOURNAL / "bugs", JOURNAL / "decisions"
    pages = {topic: index_of_topic(topic) for topic in topics(bugs)}
    pages |= {bugs: index_of_bugs(bugs), decisions: index_of_decisions(decisions)}
    for folder in (JOURNAL / "experiments", JOURNAL / "history"):
        pages[folder] = section(f"# {name(folder)}", entries(folder), folder)
    return {folder / "README.md": "\n".join([*lines, NOTICE, ""]) for folder, lines in pages.items()}


def unlisted_bugs() -> list[Path]:
    """Bugs that the manual should name. A true limit has its sentence in docs/limits.md instead."""
    listed = (JOURNAL.parent / "docs/known-issues.md").read_text("utf-8")
    bugs = (bug for topic in topics(JOURNAL / "bugs") for bug in entries(topic) if status(bug) != "mended")
    return [bug for bug in bugs if f"/{bug.name}" not in listed and LIMIT not in bug.read_text("utf-8")]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true", help="write nothing, and fail if an index is out of date")
    is_check = parser.parse_args().check
    for path in [*entries(JOURNAL), *entries(JOURNAL / "bugs"), *entries(JOURNAL / "decisions")]:
        sys.exit(f"{path} belongs in a topic's folder")
    for path, text in indexes().items():
        if not is_check:
            path.write_text(text, "utf-8")
        elif not path.exists() or path.read_text("utf-8") != text:
            sys.exit(f"{path} is out of date: run scripts/journal_index.py")
    if unlisted := unlisted_bugs():
        sys.exit("\n".join(f"{bug} is not mended, and has no line in docs/known-issues.md" for bug in unlisted))


if __name__ == "__main__":
    main()
