"""Promise 3, judged by what the apps said and were handed over all their lives."""

import collections
import itertools

from judge import Verdicts

from peak.record import Event, PartyRecord, title

UNCHANGED = "P5 P137: no message is made up or changed"
ONCE = "P5 P55: no message comes again, unless its receiver lost its state or its receipt"
WITHIN_WINDOW = "P122 P200: a kill repeats at most the window, with the same identifiers"
MARKED = "P200: with a window, each repeat is marked"
UNMARKED = "P200: nothing is marked before a restart"
IN_ORDER = "P5 P141: acknowledged messages keep their order"
DELIVERED = "P5 P7 P9 P51 P52 P66 P138 P148 P163: every acknowledged message is delivered"
SETTLED = "P54: `settled` is true only with every acknowledged message"
RECEIPT = "P53 P202: `delivered` comes only after the other app has it, or has said `done`"
GOODBYE = "P53 P145: no message comes after `peer_hung_up`"


def told(sender: PartyRecord, name: str) -> dict[str, float]:
    """When the sender was first told `acked`, or `delivered`, of each message. Either covers all before it."""
    found: dict[str, float] = {}
    reached: dict[int, int] = {}
    for event in sender.saw(name, *["resumed"] * (name == "acked")):
        first = sender.firsts[event["life"]]
        end = first + event["seq" if "seq" in event else "acked"]
        for body in sender.said[reached.get(first, first) : end]:
            found.setdefault(title(body), event["at"])
        reached[first] = max(end, reached.get(first, first))
    return found


def judge_messages(sender: PartyRecord, receiver: PartyRecord, verdicts: Verdicts) -> None:
    def tell(titles: list[str]) -> list[str]:
        words = [it.get("message") or f"{it['reason']}, settled={it['settled']}" for it in receiver.saw("ended", "error")]
        return [f"{receiver.name}: {len(titles)}, such as {titles[:4]}; it said {words[-3:]}"] * bool(titles)

    places, bodies = {title(body): place for place, body in enumerate(sender.said)}, set(sender.said)
    handed, acked = receiver.saw("control"), told(sender, "acked")
    came: dict[str, Event] = {}
    repeats: list[tuple[Event, Event]] = []
    latest: dict[str, Event] = {}
    for event in handed:
        name = title(event["body"])
        repeats += [(latest[name], event)] if name in latest else []
        latest[name] = event
        came.setdefault(name, event)
    verdicts.hold(UNCHANGED, tell([title(it["body"]) for it in handed if it["body"] not in bodies]), len(handed))
    order = [name for name in came if name in acked]
    verdicts.hold(IN_ORDER, tell([b for a, b in itertools.pairwise(order) if places[b] < places[a]]), len(order))
    verdicts.hold(DELIVERED, tell([name for name in acked if name not in came]), len(acked))
    for end in receiver.saw("ended"):
        if end["settled"]:
            verdicts.hold(SETTLED, tell([name for name in acked if name not in came or came[name]["life"] > end["life"]]))
    for goodbye in receiver.saw("peer_hung_up"):
        verdicts.hold(
            GOODBYE, tell([title(it["body"]) for it in handed if it["life"] == goodbye["life"] and it["at"] > goodbye["at"]])
        )

    # Two pipes are not read in the order in which they were written, so only our own receipts are held to a time.
    had, delivered = dict.fromkeys(came, 0.0) if receiver.done_at is None else receiver.done_at, told(sender, "delivered")
    verdicts.hold(RECEIPT, tell([name for name, at in delivered.items() if name not in had or at < had[name]]), len(delivered))

    may_forget = not receiver.has_state or receiver.done_at is not None
    wrong = [b for a, b in repeats if a["life"] == b["life"] or not may_forget]
    verdicts.hold(ONCE, tell([title(it["body"]) for it in wrong]), len(handed))
    most = 1 if receiver.has_state else receiver.window or 1
    counts = collections.Counter(b["life"] for _, b in repeats)
    wrong = [b for a, b in repeats if counts[b["life"]] > most or (a["stream"], a["seq"]) != (b["stream"], b["seq"])]
    verdicts.hold(WITHIN_WINDOW, tell([title(it["body"]) for it in wrong]), max(0, len(receiver.exits) - 1))
    if receiver.window:
        verdicts.hold(MARKED, tell([title(it["body"]) for _, it in repeats if not it.get("may_be_repeat")]), len(handed))
        verdicts.hold(
            UNMARKED, tell([title(it["body"]) for it in handed if it.get("may_be_repeat") and not it["life"]]), len(handed)
        )
    verdicts.figures["messages that came again after a kill, where any did"] += counts.values()
    waits = [(at - sender.said_at[places[name]]) * 1e3 for name, at in acked.items()]
    verdicts.figures[f"{verdicts.story}: time until a message was acknowledged, ms"] += waits
