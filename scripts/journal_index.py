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
FULL_LIST = (
    "Below is every bug that is not wholly mended. A title tells how the bug was found, and its entry says what is left of it.",
    "[Some finds have no open entry](../experiments/open-finds-without-an-entry.md).",
    "[The known issues](../../docs/known-issues.md) are the short list for users,",
    "and [the limits](../../docs/limits.md) have what no design can mend.",
)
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


def is_still_met(bug: Path) -> bool:
    """Whether it belongs in the full list. A true limit has its sentence in docs/limits.md instead."""
    return status(bug) != "mended" and LIMIT not in bug.read_text("utf-8")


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
    lines += ["", *FULL_LIST, ""]
    for topic in topics(folder):
        lines += section(f"## {name(topic)}", [bug for bug in entries(topic) if is_still_met(bug)], folder)
    return lines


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


if __name__ == "__main__":
    main()
