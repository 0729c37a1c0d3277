"""Holds a run's record against the promises. The tests of packets, gaps and usable calls are those of `judge.py`."""

import collections
from collections.abc import Iterator

from judge import (
    AFTERMATH_S,
    DENIAL_S,
    LATE_S,
    NOTICED_S,
    RECOVERY_S,
    Verdicts,
    gaps,
    harm,
    judge_media,
    judge_recovery,
    outside,
    overlap,
)
from stories.overload import CENSUS_S
from world import Fault, clock

from peak.messages import judge_messages, told
from peak.record import CallRecord, Event, Run, Span, title
from peak.rigs import HOME

BY_ICE = ("webrtc", "misplaced", "sidecar")
STOCK = (*BY_ICE, "room", "turn")
SHORT_OF_TIME = ("cores", "floating")  # The other worlds are short of bandwidth.
HOMING_S = 5  # With no fault, a party has this long to reach a nearer site.
LATELY_S = 6  # A world is at its peak if it has refused calls within this time.
PLAIN_GAP_S = 0.3  # A record only estimates some gaps, so one near 200 ms may fall on either side.
BUSY, RESERVED = 0.35, 0.5  # A lane with one sibling refuses at 44%. Bandwidth is not full while under half is reserved.

CALM = "P6 P211: between faults, admitted calls stay usable while others are refused"
AFTER = "P44 P104 P205: from a second after a fault, admitted calls are usable"
RECOVERS = "P205 P208: from a second after a relay has its core back, admitted calls are usable"
TAKEOVER = "P210: when an edge is killed, no call has a gap of 200 ms"
GENTLE = "P88 P222: SIGTERM and `drain` harm no call"
ANSWERED = "P6 P108: with no fault, a call is either admitted or refused"
CONNECTED = "P180: a stock call whose first packets pass, as its DTLS would, is then carried"
KEPT = "P6 P25: an admitted call ends only by a hang-up, and is not refused later"
ENDS = "P25 P62: a party ends, with the exit status of its `ended`"
SETTLES = "P142 P163: a party ends `settled`, at the latest when it is run again"
REASON = "P40: a refusal for `capacity` says when to try again"
DENIED = "P79: a denial stops media within 1 s, and both parties are told"
STAYS_DENIED = "P8 P102 P113: a relay with an old or empty disk admits no denied call"
CAUGHT_UP = "P8 P92 P113: no relay is ready with a directory from before a confirmed change"
RETURNS = "P67 P100: relays and stores come back with no help"
LIVES = "P101: no relay, store, sidecar or minter ends by itself"
NO_DOUBT = "P163 P164: one bad disk, or a crash that the proxies outlive, puts no cell in doubt"
ONE_RECORD = "P96 P230: each admitted library call has one record"
TRUE_RECORD = "P231: no call with a gap of 300 ms is recorded as usable"
HISTORY = "P243: `trace --user` finds just that user's call, unless a crash or a lost disk took its record"
FLOATS = "P246: a stock call at a floating address outlives its relay, within the second"
ROAMS = "P285: with no fault, a TURN call that changes network keeps its place, however full the fleet"
NEARER = "P262: a WebRTC party that is nearer to another site moves there"
DARK = "P29 P264: a dark site's callers are heard again within the second"
ROOM = "P277 P278: a call in a room ends only when one of its two people leaves, or is turned away as it enters"
SHELVED = "P269: packed mail is collected whole, with no error"
AT_PEAK = "own: just before each fault, calls were refused for lack of what should be full"
EXERCISED = "own: each fault met admitted library and WebRTC calls, and most messages were acknowledged"
NOVEL = "own: each of a world's special kinds of call was admitted, and did what it is there for"


def judge_run(run: Run, verdicts: Verdicts) -> None:
    for call in run.calls:
        judge_call(run, call, verdicts)
    judge_fleet(run, verdicts)
    judge_load(run, verdicts)
    for name, spans in run.stalls.items():
        what = {"checker": "the checker's", "pages": "the pages'"}.get(name, "a core's")
        verdicts.figures[f"{run.name}: {what} stalls of over 20 ms, in ms"] += [(end - start) * 1e3 for start, end in spans]


def judge_call(run: Run, call: CallRecord, verdicts: Verdicts) -> None:
    for party in call.parties:
        for stream in party.streams:
            judge_media(party, stream, verdicts)
    if call.kind == "room" or call.kind not in (*STOCK, "probe"):
        for sender, receiver in (call.parties, call.parties[::-1]):
            judge_messages(sender, receiver, verdicts)
        (judge_room if call.kind == "room" else judge_ending)(call, verdicts)
    judge_moves(run, call, verdicts)
    if call.saw("shelved"):
        sender, receiver = call.parties
        is_whole = set(told(sender, "acked")) <= {title(it["body"]) for it in receiver.saw("control")}
        verdicts.expect(SHELVED, is_whole and not receiver.saw("error"), f"{call.name}: {receiver.saw('error', 'ended')}")
    if call.kind == "denied":
        judge_denial(run, call, verdicts)
    elif call.kind != "mail":
        judge_admission(run, call, verdicts)
        if call.since:
            judge_recovery(call, run.stalls["checker"], verdicts)
            judge_quality(run, call, verdicts)
        if call.since and run.logged is not None:
            judge_records([it for it in run.logged if it["call"] == call.id], run, call, verdicts)


def window(fault: Fault) -> Span:
    """Packets that were on their way as it began are in it too."""
    return fault.start - LATE_S, fault.end + AFTERMATH_S


def is_calm(run: Run, span: Span) -> bool:
    return not overlap(span, map(window, run.faults))


def judge_room(call: CallRecord, verdicts: Verdicts) -> None:
    if call.since and call.until:
        ends = [it for it in call.saw("refused", "ending") if not it["life"]]
        wrong = [it for it in ends if "hung_up" not in it["reason"] or it["at"] < call.until]
        verdicts.hold(ROOM, [f"{call.name} at {clock(it['at'])}: {it}" for it in wrong][:1])
    for party in call.parties:
        story = f"{party.name}: {[(clock(it['at']), it) for it in party.saw('ending', 'ended', 'error')]}"
        verdicts.expect(ENDS, len(party.saw("ended")) == len(party.exits), story)
        verdicts.expect(SETTLES, any(it["settled"] for it in party.saw("ended")), story)


def judge_moves(run: Run, call: CallRecord, verdicts: Verdicts) -> None:
    for move in call.saw("moved"):
        if is_calm(run, (move["left"], move["at"] + RECOVERY_S)):
            verdicts.expect(ROAMS, move["codes"] == [0, 0, 0], f"{call.name} at {clock(move['at'])}: {move}")
    for end in homings(run, call):
        choice = [it["what"] for it in call.parties[0].saw("ice") if "selects" in it["what"] and it["at"] < end][-1]
        verdicts.expect(NEARER, HOME not in choice, f"{call.name}, {call.id}, at {clock(end)}: {choice}")


def homings(run: Run, call: CallRecord) -> list[float]:
    """The moments by which a party that was placed at the wrong site has had time to leave it."""
    calms = outside([*map(window, run.faults), (float("inf"), float("inf"))]) if call.kind == "misplaced" and call.since else []
    return [end for calm in calms for start, end in lived(call, calm) if end - start >= HOMING_S]


def judge_admission(run: Run, call: CallRecord, verdicts: Verdicts) -> None:
    where = f"{call.name}, placed at {clock(call.placed)}"
    # A newcomer who is turned away hangs up its other calls, answered or not.
    is_withdrawn = call.kind == "room" and call.until and call.until < call.placed + AFTERMATH_S
    if is_calm(run, (call.placed, call.placed + AFTERMATH_S)) and not is_withdrawn:
        verdicts.expect(ANSWERED, call.since or call.saw("refused"), where)
    if call.kind in BY_ICE and any(stream.numbers for stream in call.streams()):
        verdicts.expect(CONNECTED, call.since, where)
    for refusal in call.saw("refused"):
        if refusal.get("reason") == "capacity":
            verdicts.expect(REASON, refusal["retry_after_ms"], where)
    if call.since and call.until and call.kind not in STOCK:
        early = [it for it in call.saw("ended") if it["reason"] not in ("hung_up", "peer_hung_up") or it["at"] < call.until]
        verdicts.hold(KEPT, [f"{call.name} at {clock(it['at'])}: {it}" for it in call.saw("refused") + early][:1])
        if call.parties[0].name in run.history:
            judge_history(run, call, verdicts)
    elif call.saw("admitted"):
        verdicts.expect(KEPT, not call.saw("refused"), f"{where}: {call.saw('admitted', 'refused')}")


def judge_records(records: list[Event], run: Run, call: CallRecord, verdicts: Verdicts) -> None:
    """A WebRTC call is logged only 20 s after its end, so the last ones have no record yet."""
    if call.kind not in STOCK:
        verdicts.expect(ONE_RECORD, len(records) == 1, f"{call.name}, {call.id}, has {len(records)}")
    if any(it["is_complete"] and it["blame"] is None for it in records):
        plain = [gap for gap in long_gaps(call) if gap[1] - gap[0] >= PLAIN_GAP_S]
        verdicts.hold(TRUE_RECORD, [f"{call.name}, {call.id}: {describe(run, gap)}" for gap in plain[:1]])


def judge_history(run: Run, call: CallRecord, verdicts: Verdicts) -> None:
    found, ending = run.history[call.parties[0].name], (call.until, max(it["at"] for it in call.parties[0].events) + 1)
    kills = [it for it in run.faults if it.what.startswith("kill") and it.end > (call.until or 0)]
    may_be_lost = any("kept" not in it.what or overlap(ending, [(it.start, it.start + 1)]) for it in kills)
    verdicts.expect(HISTORY, found == [call.id] or may_be_lost and not found, f"{call.name}, {call.id}: {found}")


def judge_ending(call: CallRecord, verdicts: Verdicts) -> None:
    for party in call.parties:
        ends = party.saw("ended")
        due = {it["life"]: int(it["reason"] not in ("hung_up", "peer_hung_up") or not it["settled"]) for it in ends}
        is_right = len(party.exits) - 1 in due and all(party.exits[life] == status for life, status in due.items())
        story = f"{party.name}: exits {party.exits}, after {[(clock(it['at']), it['reason'], it['settled']) for it in ends]}"
        verdicts.expect(ENDS, is_right, story)
        if party.saw("admitted", "acked", "control"):  # One that no edge let in can't reach its mailbox.
            verdicts.expect(SETTLES, any(it["settled"] for it in ends), story)


def judge_denial(run: Run, call: CallRecord, verdicts: Verdicts) -> None:
    last = max((at for stream in call.streams() for at in stream.arrived), default=0)
    if call.placed < run.denial["at"]:
        are_told = all(any(it["reason"] == "denied" for it in party.saw("refused")) for party in call.parties)
        story = f"{call.name}: media until {last - run.denial['at']:+.1f} s, and {call.saw('refused')}"
        verdicts.expect(DENIED, are_told and 0 < last < run.denial["at"] + DENIAL_S, story)
    else:
        verdicts.expect(STAYS_DENIED, not last and not call.saw("admitted"), f"{call.name}: {call.saw('admitted')}")


def lived(call: CallRecord, span: Span) -> Iterator[Span]:
    """The parts of a span in which the call was up, and we had not just killed a party."""
    away = [(start - LATE_S, end + RECOVERY_S) for start, end in call.away]
    yield from outside([(0, max(span[0], call.since or 0)), *away, (min(span[1], call.until or 0), float("inf"))])


def long_gaps(call: CallRecord) -> list[Span]:
    """Those that a caller would notice, apart from what our own kills of its parties caused."""
    spans = (gap for stream in call.streams() for gap in gaps(call, stream) if gap[1] - gap[0] >= NOTICED_S)
    return [gap for gap in spans if not overlap(gap, [(start, end + RECOVERY_S) for start, end in call.away])]


def judge_quality(run: Run, call: CallRecord, verdicts: Verdicts) -> None:
    def hold(claim: str, span: Span, cause: str) -> None:
        for part in lived(call, span):
            why = harm(call, *part, run.stalls["checker"])
            verdicts.expect(claim, not why, f"{why}, {cause}")

    for span in outside([*map(window, run.faults), (float("inf"), float("inf"))]):
        hold(CALM, span, "with no fault")
    noticed = long_gaps(call)
    for fault in run.faults:
        if fault.what.startswith(("SIGTERM", "drain")):
            hold(GENTLE, window(fault), f"in {fault.what}")
        elif fault.what.startswith("theft"):
            hold(RECOVERS, (fault.end + RECOVERY_S, window(fault)[1]), f"after {fault.what}")
        elif fault.single:
            hold(AFTER, (fault.start + CENSUS_S + RECOVERY_S, window(fault)[1]), f"after {fault.what}")
        silences = [gap for gap in noticed if gap[1] - gap[0] >= RECOVERY_S and overlap(gap, [window(fault)])]
        if fault.what.startswith("dark") and is_up(call, fault):
            verdicts.hold(DARK, [f"{call.name}: {describe(run, gap)}" for gap in silences[:1]])
        if run.name == "floating" and call.kind in STOCK and is_up(call, fault):
            verdicts.hold(FLOATS, [f"{call.name}: {describe(run, gap)}" for gap in silences[:1]])
        if fault.what.startswith("kill") and is_up(call, fault):
            felt = [gap for gap in noticed if overlap(gap, [(fault.start, fault.start + CENSUS_S + RECOVERY_S)])]
            verdicts.hold(TAKEOVER, [f"{call.name}: {describe(run, gap)}" for gap in felt[:1]])


def is_up(call: CallRecord, fault: Fault) -> bool:
    return bool(call.kind != "denied" and call.since and call.until and call.since < fault.start < call.until)


def judge_fleet(run: Run, verdicts: Verdicts) -> None:
    ready = [it for it in run.samples if it["ready"] and it["at"] > run.denial["at"]]
    verdicts.hold(CAUGHT_UP, [f"{clock(it['at'])} {it}" for it in ready if it["serial"] < run.denial["serial"]], len(ready))
    verdicts.hold(
        NO_DOUBT, [f"{clock(it['at'])} {it['relay']}" for it in run.samples if it["in_doubt"]][:1], len(run.store_faults)
    )
    verdicts.hold(RETURNS, run.stayed_out, len(run.faults + run.store_faults))
    verdicts.hold(LIVES, run.deaths)


def load_before(run: Run, fault: Fault) -> tuple[bool, str]:
    """Whether the world was full, and the evidence. With bandwidth to spare, only a lane's time makes it refuse for `capacity`."""
    rows = [it for it in run.samples if fault.start - LATELY_S < it["at"] < fault.start]
    by_relay = [[it for it in rows if it["relay"] == relay] for relay in {it["relay"] for it in rows}]
    counted, callers = sum(it[-1]["refused"] - it[0]["refused"] for it in by_relay), sum(it[-1]["callers"] for it in by_relay)
    busy, reserved = (max((it[key] for it in rows), default=0) for key in ("busy", "reserved"))
    ours = sum(
        any(it.get("reason") == "capacity" and fault.start - LATELY_S < it["at"] < fault.start for it in call.saw("refused"))
        for call in run.calls
    )
    is_full = ours and (busy >= BUSY and reserved < RESERVED if run.name in SHORT_OF_TIME else reserved >= RESERVED)
    evidence = f"{callers:.0f} callers, {busy:.0%} busy, {reserved:.0%} reserved; {counted:.0f} refusals, and {ours} of our calls"
    return bool(is_full), evidence


def judge_load(run: Run, verdicts: Verdicts) -> None:
    for fault in run.faults:
        is_full, evidence = load_before(run, fault)
        verdicts.expect(AT_PEAK, is_full, f"{fault.what}: {evidence}")
        kinds = {call.kind for call in run.calls if is_up(call, fault)}
        verdicts.expect(EXERCISED, kinds >= {"library", "webrtc"}, f"{fault.what} met only {kinds}")
    parties = [party for call in run.calls if call.since or call.kind == "mail" for party in call.parties]
    said, acked = sum(len(it.said) for it in parties), sum(len(told(it, "acked")) for it in parties)
    verdicts.expect(EXERCISED, acked > 0.8 * said, f"{acked} of {said} messages were acknowledged")
    for what, count in novelties(run).items():
        verdicts.expect(NOVEL, count, f"{run.name} had no {what}")


def novelties(run: Run) -> dict[str, int]:
    """How often each thing happened that this world is meant to try."""
    admitted = [call for call in run.calls if call.since]
    counts = {"changes of a TURN user's network": sum(len(call.away) for call in admitted if call.kind == "turn")}
    if run.name == "cores":
        counts["calls in a room"] = sum(call.kind == "room" for call in admitted)
        counts["calls with packed mail"] = sum(bool(call.saw("shelved")) for call in run.calls)
    if run.name == "floating":
        struck = [call for call in admitted for it in run.faults if is_up(call, it) and it.what.startswith("kill")]
        counts["TURN calls that met a kill"] = sum(call.kind == "turn" for call in struck)
    if run.name != "links":
        choices = [[it["what"] for it in call.parties[0].saw("ice") if "selects" in it["what"]] for call in admitted]
        counts["WebRTC parties that moved to another site"] = sum(len({it.split("/")[0] for it in all}) > 1 for all in choices)
    return counts


def describe(run: Run, gap: Span) -> str:
    stalled = {name: overlap(gap, spans) * 1e3 for name, spans in run.stalls.items()}
    stalls = ", ".join(f"{name} {ms:.0f}" for name, ms in sorted(stalled.items()) if ms or name == "checker")
    near = [f", {gap[0] - it.start:+.2f} s from {it.what}" for it in run.faults if overlap(gap, [window(it)])]
    return f"no media for {(gap[1] - gap[0]) * 1e3:.0f} ms from {clock(gap[0])}{''.join(near)} (stalls in ms: {stalls})"


def list_gaps(run: Run) -> Iterator[str]:
    calls = [call for call in run.calls if call.since and call.kind != "denied"]
    for gap, name, identifier in sorted((gap, call.name, call.id) for call in calls for gap in long_gaps(call)):
        yield f"{name} {identifier}: {describe(run, gap)}"


def summary(run: Run) -> Iterator[str]:
    """A line for each fault: how full the world was, and the longest gap of each kind of call."""
    admitted = collections.Counter(call.kind for call in run.calls if call.since)
    yield f"{run.name}, seed {run.seed}: {len(run.calls)} calls of ours, of which these were admitted: {dict(admitted)}"
    yield "  " + "; ".join(f"{count} {what}" for what, count in novelties(run).items())
    for fault in run.faults:
        longest: dict[str, list[float]] = collections.defaultdict(list)
        for call in run.calls:
            if is_up(call, fault) and not overlap(window(fault), [(start, end + RECOVERY_S) for start, end in call.away]):
                start, end = window(fault)
                spans = (b - a for stream in call.streams() for a, b in gaps(call, stream) if a < end and start < b)
                longest["stock" if call.kind in STOCK else "library"].append(max(spans, default=0))
        felt = [
            f"{kind} {sum(it < NOTICED_S for it in all)}/{len(all)}, {max(all) * 1e3:.0f} ms"
            for kind, all in sorted(longest.items())
        ]
        stall = max((b - a for spans in run.stalls.values() for a, b in spans if overlap((a, b), [window(fault)])), default=0)
        yield f"  {clock(fault.start)} {fault.what:24} {load_before(run, fault)[1]}"
        yield f"{'':40}calls with no gap of 200 ms, and the longest: {'; '.join(felt)}. Longest stall {stall * 1e3:.0f} ms"
