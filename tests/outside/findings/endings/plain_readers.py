"""Two stories of the outside check, without what eases them there. Control: with it.
closing: a Unix socket's reader closes as soon as it has read what a killed run left. No line may come twice.
backlog: each party has the default window, and gets two bursts of 300 messages. It must end within 40 s of the hang-up."""
import asyncio
import random
import sys
from pathlib import Path

from rig.base import CONTROL, MESHLINE, WORDS, need, play, scratch_folder

sys.path.insert(0, "tests/outside")
import calls
from judge import Verdicts
from stories import readers
from testbed import Testbed

CASES = {
    "closing": (readers.cut_lines, "P5 P55: control is in order, unchanged and never repeated"),
    "backlog": (readers.stuck_and_orphaned, "P25: a party whose mailbox answers ends within 40 s"),
}


def story():
    (tell, claim), verdicts = CASES[WORDS[0]], Verdicts()
    if not CONTROL and "closing" in WORDS:
        readers.CLOSES_AFTER_S = 0
    elif not CONTROL:
        calls.WINDOW.clear()
    asyncio.run(tell(Testbed(Path(MESHLINE), Path(scratch_folder(), "story"), random.Random(f"1 {tell.__name__}"), verdicts)))
    need(verdicts.tried[claim], "the claim was not tried")
    return verdicts.broken[claim], f"{claim}: broken {len(verdicts.broken[claim])} times of {verdicts.tried[claim]}"


play(story)
