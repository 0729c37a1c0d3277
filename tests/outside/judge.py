"""Holds the record of a call against the promises."""

import collections
import itertools
import re
import time
from bisect import bisect
from pathlib import Path

from world import clock

LATE_S, RECOVERY_S, NOTICED_S = 0.4, 1.0, 0.2  # Promise 2, promise 1, and the gap that makes a call unusable.
MEMORY_S = 15  # A refusal is listed with the faults of this long before it.
AFTERMATH_S = 3  # A fault's window lasts this long after it is undone.
DENIAL_S = 1  # From a directory's arrival until the media that it denies has stopped.
FLOWING, FLOW_S, FLOW_PACKETS = 0.8, 0.5, (25, 75)  # Media flows where this share arrives of half a second's audio, or video.
VIDEO_KBPS = 1440  # What we send, unless the call follows its rate.
RATE_BACK_S = 30  # After a fault, video has this long to get its rate back.


class Verdicts:
    """For each claim, how often it was put to the test, and each time that it failed."""

    def __init__(self, loud=True, story=""):
        self.loud, self.story = loud, story
        self.tried = collections.Counter()
        self.broken = collections.defaultdict(list)
        self.figures = collections.defaultdict(list)
        self.struck = collections.defaultdict(set)  # For each claim, the stories in which it failed.
        self.refusals, self.skipped = [], []

    def hold(self, claim, failures, tried=1):
        """A claim begins with the numbers of its promises, or with `own` if it is about the checker."""
        assert re.match(r"(own|P\d+( P\d+)*): ", claim), claim
        self.tried[claim] += tried
        for failure in failures:
            self.broken[claim].append(failure)
            self.struck[claim].add(self.story)
            if self.loud and len(self.broken[claim]) <= 10:
                print(f"{clock(time.time())} BROKEN in {self.story or 'this run'}, {claim}: {failure}", flush=True)

    def expect(self, claim, true, failure):
        self.hold(claim, [] if true else [failure])

    def failures(self):
        return sum(map(len, self.broken.values()))

    def absorb(self, other):
        self.tried.update(other.tried)
        self.refusals += other.refusals
        self.skipped += other.skipped
        for ours, theirs in ((self.broken, other.broken), (self.figures, other.figures)):
            for name, items in theirs.items():
                ours[name] += items
        for claim, stories in other.struck.items():
            self.struck[claim] |= stories

    def word(self, claims):
        return "BROKEN" if any(self.broken[claim] for claim in claims) else "held" if any(self.tried[claim] for claim in claims) else "NOT TRIED"

    def conclude(self, folder, whole=True):
        """Prints the table, lists the refusals in `folder`, and gives the exit status. A whole run must try every claim, and skip no story."""
        (folder / "refusals.log").write_text("".join(f"{line}\n" for line in sorted(self.refusals)))
        numbers = collections.defaultdict(list)
        for number, promise in promises().items():
            claims = [claim for claim in sorted(self.tried) if number in claim.split(":")[0].split()]
            numbers[self.word(claims) if claims else "not checked"].append(number)
            if claims:
                print(f"{number:6}{self.word(claims):11}{promise}")
            for claim in claims:
                where = " ".join(sorted(self.struck[claim]))
                print(f"{'':8}{self.word([claim]):11}{claim:96}{len(self.broken[claim]):6} of {self.tried[claim]:<9}{where}".rstrip())
        for name, values in sorted(self.figures.items()):
            count, values = len(values), sorted(values) or [0]
            middle, most = values[len(values) // 2], values[-1]
            print(f"{'':19}{name:96}median {middle:.0f}, most {most:.0f}, of {count}")
        for why in self.skipped:
            print("SKIPPED", why)
        for word in ("held", "not checked", "NOT TRIED", "BROKEN"):
            if numbers[word]:
                print(f"{word} ({len(numbers[word])}):", *numbers[word])
        failed = any(self.broken.values()) or whole and not all(self.tried.values())
        print("VERDICT:", "FAILED" if failed else "INCOMPLETE, since stories were skipped" if self.skipped else "all held", flush=True)
        return int(bool(failed or self.skipped))


def promises():
    rows = re.findall(r"(?m)^\| (P\d+) \| (.*?) \|", Path(__file__).with_name("PROMISES.md").read_text())
    return {number: promise.replace("**", "") for number, promise in rows} | {"own": "The checker itself"}


def numbered(claim, subject):
    """A story may name further promises that a call's recovery, or a party's packets, put to the test."""
    return claim.replace(":", f" {subject.about}:", 1) if getattr(subject, "about", "") else claim


def overlap(span, spans):
    return sum(max(0, min(span[1], end) - max(span[0], start)) for start, end in spans)


def longest_part(span, excused):
    """The longest stretch of `span` that lies outside all of `excused`."""
    longest, at = 0, span[0]
    for start, end in sorted(excused):
        longest, at = max(longest, min(start, span[1]) - at), max(at, end)
    return max(longest, span[1] - at)


def gaps(call, stream):
    moments = [call.since, *(at for at in stream.arrived if call.since < at < call.until), call.until]
    return list(zip(moments, moments[1:]))


def outages(call, stream):
    """As `gaps`, but a stray packet does not end one: only media that flows does."""
    size, heard = min(FLOW_PACKETS[stream.label[2]], len(stream.sent)), set(stream.numbers)
    before = [0, *itertools.accumulate(number in heard for number in range(len(stream.sent)))]
    windows = [(first, first + size) for first in range(len(stream.sent) - size + 1)]
    if stream.label[2] and getattr(call, "follows_rate", False):  # Half a second then has fewer packets.
        ends = (max(bisect(stream.sent, at + FLOW_S), first + 3) for first, at in enumerate(stream.sent))
        windows = [(first, min(end, first + size)) for first, end in enumerate(ends) if end < len(stream.sent)]  # None is cut short by the call's end.
    flowing, reached = set(), 0
    for first, end in windows:
        if before[end] - before[first] >= FLOWING * (end - first):
            flowing.update(range(max(first, reached), end))
            reached = end
    moments = [call.since, *(at for number, at in zip(stream.numbers, stream.arrived) if call.since < at < call.until and number in flowing), call.until]
    return list(zip(moments, moments[1:]))


def slowed(call, stream, faults):
    """The spans in which a fault had the sender told to send less video than we went on sending. It may lose the excess then."""
    if not stream.label[2] or not hasattr(call, "a") or call.follows_rate:
        return []
    rates, spans = call.parties[stream.label[1]].saw("rate"), []
    for rate, end in zip(rates, [rate["at"] for rate in rates[1:]] + [call.until]):
        if rate["video_kbps"] < VIDEO_KBPS and any(fault.start < rate["at"] < fault.end + RATE_BACK_S for fault in faults):
            spans.append((rate["at"] - LATE_S, end + LATE_S))
    return spans


def longest_gap(call, start, end):
    spans = (gap for stream in call.streams() for gap in gaps(call, stream))
    return max((after - before for before, after in spans if before < end and start < after), default=0)


def harm(call, start, end, stalls):
    """Why the call was not usable between these moments, if it was not."""
    start, end = max(start, call.since), min(end, call.until)
    for stream in call.streams():
        for gap in gaps(call, stream):
            if gap[1] - gap[0] >= NOTICED_S and overlap(gap, [(start, end)]):
                return f"{call.name}: {describe(gap, stalls)}"
        sent = {number for number, at in enumerate(stream.sent) if start <= at < min(end, call.until - LATE_S)}
        ages = [at - stream.sent[number] for number, at in zip(stream.numbers, stream.arrived) if number in sent]
        lost, slow = len(sent) - len(ages), sum(age >= 0.3 for age in ages)
        if lost > max(5, len(sent) / 100) or slow > len(ages) / 100:
            return f"{call.name}: of {len(sent)} from {clock(start)}, {lost} lost and {slow} took 300 ms"
    return None


def describe(gap, stalls):
    return f"no media for {(gap[1] - gap[0]) * 1e3:.0f} ms from {clock(gap[0])} (we stalled {overlap(gap, stalls) * 1e3:.0f} ms)"


def judge(call, stalls, verdicts):
    for party in call.parties:
        for stream in party.streams:
            judge_media(party, stream, verdicts)
        judge_control(party, party.peer, verdicts)
        ends = [end for end in party.saw("ended") if end["life"] == len(party.exits) - 1]
        fair = ("hung_up", "peer_hung_up") + ("refused",) * (not call.since)
        clean = ends and all(end["reason"] in fair and end["at"] >= (call.since and call.until or 0) for end in ends)
        verdicts.expect("P25: a call ends only by a hang-up, and then does end", clean, f"{party.name}: {ends}, exits {party.exits[-3:]}")
        is_slow = party.name in getattr(call, "overdue", ()) and any(end["settled"] for end in ends)
        verdicts.expect("P25: a party whose mailbox answers ends within 40 s", not is_slow, party.name)
        verdicts.expect("P62: connect accepts our credentials, ports and state files", 2 not in party.exits, party.name)
        status = [int(end["reason"] not in ("hung_up", "peer_hung_up") or not end["settled"]) for end in ends]
        verdicts.hold("P62: connect's exit status matches `ended`", [party.name] * (status not in ([], party.exits[-1:])))
        told = [event["event"] for event in party.saw("admitted", "refused")]
        verdicts.expect("P6 P25: no party is admitted and then refused", ("admitted", "refused") not in zip(told, told[1:]), f"{party.name}: {party.saw('refused')}")
        if call.since and not call.away and not call.world.faults:
            verdicts.expect("P110: a call that nothing has struck ends `settled`", all(end["settled"] for end in ends), f"{party.name}: {ends}")
            verdicts.expect("P25: a call that nothing has struck ends within 40 s", all(end["at"] < call.until + 40 for end in ends), party.name)
    verdicts.expect("P6: a call is either admitted or refused", bool(call.since) != call.refused() or not call.media_due,
                    f"{call.name}: {[party.saw('admitted', 'refused') for party in call.parties]}")
    if call.since:
        judge_recovery(call, stalls, verdicts)
    if call.refused():
        note_refusal(call, verdicts)


def note_refusal(call, verdicts):
    """A refusal breaks no promise, but each should have an explanation."""
    first = min(call.a.saw("refused") + call.b.saw("refused"), key=lambda event: event["at"])
    at, waited_ms = first["at"], (first["at"] - call.joined) * 1e3
    recent = [fault for fault in call.world.faults if fault.start < at < fault.end + MEMORY_S]
    verdicts.figures[f"time to be refused for `{first['reason']}`, ms"].append(waited_ms)
    verdicts.refusals.append(
        f"{clock(at)} {call.name} {'video' if call.a.streams[1:] else 'audio'} {' to '.join(call.sites)}: "
        f"{first['reason']} after {waited_ms:.0f} ms, retry in {first.get('retry_after_ms')} ms"
        + "".join(f"\n    from {fault.start - at:+.1f} to {fault.end - at:+.1f} s: {fault.what}" for fault in recent)
    )


def judge_media(party, stream, verdicts):
    name, heard = f"{party.name} {('audio', 'video')[stream.label[2]]}", len(stream.numbers)
    twice = [number for number, times in collections.Counter(stream.numbers).items() if times > 1]
    ages = [(at - stream.sent[number], number, at) for number, at in zip(stream.numbers, stream.arrived)]
    late = [f"{name} #{number} took {age * 1e3:.1f} ms, at {clock(at)}" for age, number, at in ages if age > LATE_S]
    verdicts.hold("P2: at most once", [f"{name} #{number}" for number in twice], heard)
    verdicts.hold("P2: never from another call, and unchanged", [f"{name} {x}" for x in stream.strange], heard)
    verdicts.hold(numbered("P3: never after 400 ms", party), late, heard)
    if ages:
        verdicts.figures["oldest packet of a stream, ms"].append(max(ages)[0] * 1e3)


def is_several(fault, faults):
    """Whether a fault is more than promise 1 covers. One congested link never is, whatever its story says."""
    if fault.single:  # At once: after hundreds of faults, the rest would stall the checker for seconds.
        return False
    alone = not any(other is not fault and overlap((fault.start, fault.end), [(other.start, other.end)]) for other in faults)
    return not (alone and fault.what.startswith("congest"))


def judge_recovery(call, stalls, verdicts):
    faults = call.world.faults

    def during(test):
        return [(fault.start, fault.end + AFTERMATH_S) for fault in faults if test(fault)]

    def tell(stream, gap):
        near = [fault.what for fault in faults if fault.start < gap[1] and gap[0] < fault.end + AFTERMATH_S]
        return f"{call.name} {('audio', 'video')[stream.label[2]]}: {describe(gap, stalls)} near {near}"

    failures, returns, trickles, losses, longest = [], [], [], [], 0
    for stream in call.streams():
        excused = call.away + during(lambda fault: is_several(fault, faults) or stream.label[2] and fault.starves)
        for gap in (gap for gap in gaps(call, stream) if gap[1] - gap[0] > 0.04):
            length = longest_part(gap, excused)
            longest = max(longest, length)
            if length >= RECOVERY_S:
                returning = overlap((gap[0] - LATE_S, gap[1]), call.away)  # What it sent last may arrive after it has gone.
                (returns if returning else failures).append(tell(stream, gap))
        spared = [(start - LATE_S, end + RECOVERY_S) for start, end in call.away] + slowed(call, stream, faults)
        excused += spared + during(lambda fault: fault.too_thin)
        trickles += [tell(stream, gap) for gap in outages(call, stream) if gap[1] - gap[0] >= RECOVERY_S <= longest_part(gap, excused)]
        struck = spared + [(start - LATE_S, end) for start, end in during(lambda _: True)] + [(0, call.since), (call.until - LATE_S, float("inf"))]
        calm = {number for start, end in outside(struck) for number in range(bisect(stream.sent, start), bisect(stream.sent, end))}
        if len(lost := calm - set(stream.numbers)) > max(5, len(calm) / 100):
            losses.append(f"{call.name} {('audio', 'video')[stream.label[2]]}: {len(lost)} of {len(calm)}, from {clock(stream.sent[min(lost)])} to {clock(stream.sent[max(lost)])}")
    verdicts.hold(numbered("P1: media flows again within 1 s", call), failures[:1])
    verdicts.hold(numbered("P1: after 1 s, more than a trickle gets through", call), trickles[:1])
    verdicts.hold("P103: with no fault, at most 1% is lost", losses[:1])
    if call.away:
        verdicts.hold("P32: a party that was paused or restarted is heard again within 1 s", returns[:1], len(call.away))
    verdicts.figures["longest gap of a call, ms"].append(longest * 1e3)


def outside(spans):
    """The stretches of time before and between these."""
    at = 0
    for start, end in sorted(spans):
        if start > at:
            yield at, start
        at = max(at, end)


def judge_control(sender, receiver, verdicts, about=""):
    five = f"P5 {about or 'P55' * bool(receiver.saw('resumed'))}".strip()
    taken, disorder = 0, []
    for event in receiver.saw("control"):
        if event["seq"] != taken + 1 or [event["body"]] != sender.said[taken : taken + 1]:
            disorder.append(f"{receiver.name} got {event['seq']} {event['body'][:30]!r} after {taken}")
        taken = event["seq"]
    verdicts.hold(f"{five}: control is in order, unchanged and never repeated", disorder, taken)
    last_words = [e.get("message") or f"{e['reason']}, settled={e['settled']}" for e in receiver.saw("ended", "error")]
    lost = [f"{sender.name}: {sender.acked()} acknowledged, {taken} delivered; the receiver said {last_words}"]
    verdicts.hold(f"{five}: every acknowledged message is delivered", lost * (sender.acked() > taken), sender.acked())
    if settled := [end for end in receiver.saw("ended") if end["settled"]]:
        verdicts.hold("P54: `settled` is true only with every acknowledged message", lost * (sender.acked() > taken), len(settled))
    if receiver.saw("peer_hung_up"):
        last = receiver.saw("control", "peer_hung_up")[-1]
        verdicts.expect("P53: no message comes after `peer_hung_up`", last["event"] != "control", receiver.name)
    receipts = max((event["seq"] for event in sender.saw("delivered")), default=0)
    verdicts.hold("P53: `delivered` means that the other party has it", [sender.name] * (receipts > taken), receipts)
