"""Shows that the judge can fail: each run's own record is altered to break one promise at a time, and must then be blamed."""

import copy
import dataclasses
import itertools
from array import array
from collections.abc import Callable, Iterator

from judge import Verdicts
from media import Stream

from peak import messages, verdict
from peak.record import CallRecord, Event, Run

NOTICES = "own: the judge notices each doctored record"
Change = Callable[[Run, CallRecord], object]


def drop(stream: Stream, start: float, for_s: float, keeping_every: int = 0) -> None:
    def stays(number: int, at: float) -> bool:
        return not start < at < start + for_s or bool(keeping_every) and number % keeping_every == 0

    kept = [pair for pair in zip(stream.numbers, stream.arrived, strict=True) if stays(*pair)]
    stream.numbers, stream.arrived = array("I", (it[0] for it in kept)), array("d", (it[1] for it in kept))


def audio(call: CallRecord) -> Stream:
    return call.parties[0].streams[0]


def repeat_packet(_: Run, call: CallRecord) -> None:
    audio(call).numbers.append(audio(call).numbers[-1])
    audio(call).arrived.append(audio(call).arrived[-1])


def delay_packet(_: Run, call: CallRecord) -> None:
    audio(call).arrived[-1] = audio(call).sent[audio(call).numbers[-1]] + 0.401


def message(call: CallRecord, place: int) -> Event:
    return call.parties[1].saw("control")[place]


def swap_messages(_: Run, call: CallRecord) -> None:
    a, b = message(call, 0), message(call, 1)
    a["body"], b["body"] = b["body"], a["body"]


def repeat_after_restart(_: Run, call: CallRecord) -> None:
    """Three messages come again, unmarked, to a party whose window is two."""
    party = call.parties[1]
    party.window, party.has_state = 2, False
    party.events += [message(call, place) | {"life": 1, "may_be_repeat": False} for place in range(3)]


def withhold_receipts(_: Run, call: CallRecord) -> None:
    call.parties[1].done_at = {}


def with_samples(**values: float) -> Change:
    return lambda run, _: setattr(run, "samples", [it | values for it in run.samples])


def kills(run: Run, call: CallRecord) -> list[float]:
    """When edges were killed, well within the call."""
    since, until = call.since or 0, call.until or 0
    return [it.start for it in run.faults if it.what.startswith("kill") and since and since + 3 < it.start < until - 4]


def silence(after_s: float, for_s: float, keeping_every: int = 0) -> Change:
    return lambda run, call: drop(audio(call), kills(run, call)[0] + after_s, for_s, keeping_every)


def flatter(run: Run, call: CallRecord) -> None:
    silence(0, 0.31)(run, call)
    run.logged = [{"call": call.id, "is_complete": True, "blame": None}]


OF_MEDIA: list[tuple[str, Change]] = [
    ("P1: media flows again within 1 s", silence(0, 1.01)),
    ("P1: after 1 s, more than a trickle gets through", silence(0, 2, keeping_every=2)),
    ("P2: at most once", repeat_packet),
    ("P2: never from another call, and unchanged", lambda _, call: audio(call).strange.append("00")),
    ("P3: never after 400 ms", delay_packet),
    (verdict.CALM, silence(-2, 0.21)),
    (verdict.TAKEOVER, silence(0, 0.21)),
    (verdict.AFTER, silence(2, 0.21)),
    (verdict.TRUE_RECORD, flatter),
]
OF_THE_LIBRARY: list[tuple[str, Change]] = [
    (messages.DELIVERED, lambda _, call: call.parties[1].events.remove(message(call, 1))),
    (messages.SETTLED, lambda _, call: call.parties[1].events.remove(message(call, 1))),
    (messages.ONCE, lambda _, call: call.parties[1].events.append(message(call, 1))),
    (messages.UNCHANGED, lambda _, call: message(call, 1).update(body=message(call, 1)["body"] + "?")),
    (messages.IN_ORDER, swap_messages),
    (messages.WITHIN_WINDOW, repeat_after_restart),
    (messages.MARKED, repeat_after_restart),
    (messages.RECEIPT, withhold_receipts),
    (verdict.KEPT, lambda _, call: call.saw("ended")[0].update(reason="lost")),
    (verdict.ENDS, lambda _, call: call.parties[0].exits.append(-9)),
    (verdict.ONE_RECORD, lambda run, _: setattr(run, "logged", [])),
    (verdict.HISTORY, lambda run, call: setattr(run, "history", {call.parties[0].name: ["another"]})),
    (verdict.STAYS_DENIED, lambda run, call: vars(call).update(kind="denied", placed=run.denial["at"] + 1)),
    (verdict.DENIED, lambda _, call: vars(call).update(kind="denied", placed=0)),
    (verdict.CAUGHT_UP, with_samples(serial=1)),
    (verdict.NO_DOUBT, with_samples(in_doubt=1)),
]


def calm_moves(run: Run, call: CallRecord) -> list[Event]:
    return [it for it in call.saw("moved") if verdict.is_calm(run, (it["left"], it["at"] + 1))]


def darkenings(run: Run, call: CallRecord) -> list[float]:
    return [it.start for it in run.faults if it.what.startswith("dark") and verdict.is_up(call, it) and it.end < call.until]


def has_talked(_: Run, call: CallRecord) -> bool:
    return call.kind == "room" and bool(call.since) and len(messages.told(call.parties[0], "acked")) >= 3


def stay_in_london(_: Run, call: CallRecord) -> None:
    for event in call.parties[0].saw("ice"):
        event["what"] = "selects london/0"


def is_turn_call_that_met_a_kill(run: Run, call: CallRecord) -> bool:
    return run.name == "floating" and call.kind == "turn" and not call.away and bool(kills(run, call))


# Not every world has these calls. `verdict.NOVEL` fails one that should, and has none.
OF_SPECIAL_CALLS: list[tuple[str, Callable[[Run, CallRecord], object], Change]] = [
    (verdict.FLOATS, is_turn_call_that_met_a_kill, silence(0, 1.01)),
    ("P2: at most once", lambda _, call: call.kind == "turn" and call.since and call.away, repeat_packet),
    ("P3: never after 400 ms", lambda _, call: call.kind == "turn" and call.since and call.away, delay_packet),
    (verdict.ROAMS, calm_moves, lambda run, call: calm_moves(run, call)[0].update(codes=[0, 508, 508])),
    (verdict.NEARER, verdict.homings, stay_in_london),
    (verdict.DARK, darkenings, lambda run, call: drop(audio(call), darkenings(run, call)[0], 1.01)),
    (verdict.ROOM, has_talked, lambda _, call: call.saw("ending")[0].update(at=call.since)),
    (messages.DELIVERED, has_talked, lambda _, call: call.parties[1].events.remove(message(call, 1))),
    (messages.ONCE, has_talked, lambda _, call: call.parties[1].events.append(message(call, 1))),
    (verdict.SHELVED, lambda _, call: call.saw("shelved"), lambda _, call: call.parties[1].events.remove(message(call, 0))),
]


def blames(run: Run, call: CallRecord, claim: str) -> int:
    verdicts = Verdicts(loud=False)
    verdict.judge_call(run, call, verdicts)
    verdict.judge_fleet(run, verdicts)
    return len(verdicts.broken[claim])


def trials(run: Run, kind: str, claim: str, change: Change) -> Iterator[bool]:
    """For each call that lived through a kill and kept this promise, the shortest first: whether the change is noticed."""
    for call in sorted((it for it in run.calls if it.kind == kind and kills(run, it)), key=lambda it: len(audio(it).sent)):
        has_messages = kind != "library" or len(messages.told(call.parties[0], "delivered")) >= 3
        is_unsettled = claim == messages.SETTLED and not any(it["settled"] for it in call.parties[1].saw("ended"))
        if has_messages and not is_unsettled and not blames(run, call, claim):
            altered = dataclasses.replace(run), dataclasses.replace(call, parties=copy.deepcopy(call.parties))
            change(*altered)
            yield bool(blames(*altered, claim))


def judge_doctored(run: Run, verdicts: Verdicts) -> None:
    for kind, changes in (("library", OF_MEDIA + OF_THE_LIBRARY), ("webrtc", OF_MEDIA)):
        for claim, change in changes:
            # With no call left to doctor, the real record must have broken this claim.
            is_noticed = next(trials(run, kind, claim, change), bool(verdicts.broken[claim]))
            verdicts.expect(NOTICES, is_noticed, f"{kind}: {claim}")
    for claim, is_fit, change in OF_SPECIAL_CALLS:
        for call in itertools.islice((it for it in run.calls if is_fit(run, it) and not blames(run, it, claim)), 1):
            altered = dataclasses.replace(run), dataclasses.replace(call, parties=copy.deepcopy(call.parties))
            change(*altered)
            verdicts.expect(NOTICES, blames(*altered, claim), f"{call.kind}: {claim}")
    idle = dataclasses.replace(run, calls=[call for call in run.calls if not call.saw("refused")])
    verdicts.expect(NOTICES, not any(verdict.load_before(idle, it)[0] for it in run.faults), verdict.AT_PEAK)
