"""What else the record says about a failure: the first step in tracing it. Nothing here excuses one."""

import re
from bisect import bisect
from collections.abc import Iterator
from itertools import pairwise

from judge import LATE_S, NOTICED_S, VIDEO_KBPS, gaps, overlap
from media import Stream
from world import clock

from peak.record import CallRecord, Run, Span

MEDIA = "audio", "video"
LOSS_S = 8  # A failure for loss names only the start of its span, which is about this long.


def evidence(run: Run, failure: str) -> str:
    """The failure's text names its call, and the moment if it has one."""
    name, stamp = re.match(r"[a-z]+-\d+", failure), re.search(r"(?:from|at) (\d\d):(\d\d):([\d.]{6})", failure)
    call = next((it for it in run.calls if name and it.name == name[0]), None)
    if not call:
        return ""
    if not stamp or "settled" in failure or "exits" in failure:
        doubted = any(re.search("may have lost|can't tell what was stored", it["message"]) for it in call.saw("error"))
        return "; ".join([*["the cell was in doubt"] * doubted, *marks(run, call)])
    at = call.placed + (int(stamp[1]) * 3600 + int(stamp[2]) * 60 + float(stamp[3]) - call.placed + 600) % 86400 - 600
    if not call.since:
        return "; ".join(surroundings(run, call, (at, call.until or at)))
    if "no media" in failure:
        found = [(it, gap) for it in call.streams() for gap in gaps(call, it) if abs(gap[0] - at) < 0.002]
        stream, span = max(found, key=lambda it: it[1][1] - it[1][0], default=(None, (at, at + NOTICED_S)))
        words = [f"{label(stream)}, of which we sent nothing for {pause(stream, span) * 1e3:.0f} ms"] if stream else []
    else:
        stream, lost = max(((it, losses(call, it, at)) for it in call.streams()), key=lambda it: len(it[1]))
        span = (lost[0], lost[-1]) if lost else (at, at)
        words = [f"{label(stream)}, {len(lost)} lost from {clock(span[0])} to {clock(span[1])}"] * bool(lost)
    return "; ".join([*words, *surroundings(run, call, span)])


def label(stream: Stream) -> str:
    return f"{'AB'[stream.label[1]]}'s {MEDIA[stream.label[2]]}"


def pause(stream: Stream, gap: Span) -> float:
    """The longest, among the packets that could have ended the gap."""
    sent = stream.sent[max(0, bisect(stream.sent, gap[0] - LATE_S / 2) - 1) : bisect(stream.sent, gap[1]) + 1]
    return max((after - before for before, after in pairwise(sent)), default=0)


def losses(call: CallRecord, stream: Stream, since: float) -> list[float]:
    heard, end = set(stream.numbers), min(since + LOSS_S, (call.until or 0) - LATE_S)
    return [at for number, at in enumerate(stream.sent) if since <= at < end and number not in heard]


def surroundings(run: Run, call: CallRecord, span: Span) -> Iterator[str]:
    wide = span[0] - LATE_S, span[1] + LATE_S
    if before := [it for it in run.faults if it.start < wide[1]]:
        yield f"{span[0] - before[-1].start:+.2f} s from {before[-1].what}"
    if stalls := [f"{name} {ms:.0f}" for name, spans in sorted(run.stalls.items()) if (ms := overlap(wide, spans) * 1e3)]:
        yield f"ms stalled: {', '.join(stalls)}"
    rows = [it for it in run.samples if wide[0] < it["at"] < wide[1]]
    if rows:
        yield f"London up to {max(it['busy'] for it in rows):.0%} busy" + " and suspending" * any(it["suspended"] for it in rows)
    if said := sorted({it["relay"] for it in rows if it["overloaded"] and it["at"] < span[0]}):
        yield f"just before, {' and '.join(said)} said overloaded"
    for party in call.parties:
        rates = [it for it in party.saw("rate") if it["at"] < wide[1]]
        rates = [it for it in rates if it["at"] > wide[0]] + [it for it in rates if it["at"] <= wide[0]][-1:]
        if len(party.streams) > 1 and any(it["video_kbps"] < VIDEO_KBPS for it in rates):
            yield f"{party.name[-1].upper()} was told {min(it['video_kbps'] for it in rates)} kbit/s"
        moves = [it.get("edge") or it["what"] for it in party.saw("route", "ice") if wide[0] < it["at"] < wide[1]]
        if moves:
            yield f"{party.name[-1].upper()}: {', '.join(dict.fromkeys(moves))}"


def marks(run: Run, call: CallRecord) -> Iterator[str]:
    """When messages were marked with no restart, and the last fault of a store before that."""
    marked = [it["at"] for it in call.saw("control") if it.get("may_be_repeat") and not it["life"]]
    if marked:
        yield f"marked from {clock(min(marked))} to {clock(max(marked))}"
        for fault in [it for it in run.store_faults if it.start < min(marked)][-1:]:
            yield f"{fault.what} from {clock(fault.start)} to {clock(fault.end)}"
