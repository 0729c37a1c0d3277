"""Calls with only messages, whose parties live many lives: one after another or at once, with kept, old or no state.

They are judged by what the apps said and were handed, and not by any number that a restart may reset.
"""

import asyncio
import collections
from pathlib import Path

from calls import Party, until
from media import AUDIO

A, B = 0, 1


class Life(Party):
    """One process of a party."""

    def __init__(self, call, side, before):
        super().__init__(call, side, [AUDIO])
        self.side, self.peer = side, call.parties[1 - side]
        self.before = before  # The life that wrote the state from which it resumes.

    def numbered(self):
        """What it and those that it carries on have said, by `seq`."""
        resumed = self.saw("resumed")
        sent = resumed[0]["sent"] if resumed else 0
        earlier = self.before.numbered() if self.before else []
        return (earlier + [None] * sent)[:sent] + self.said

    def told(self, event):
        """For each message that such an event covers, when the first came."""
        numbered, found, done = self.numbered(), {}, 0
        for seen in self.saw(event, *["resumed"] * (event == "acked")):
            upto = seen["seq"] if "seq" in seen else seen["acked"]
            found |= dict.fromkeys(filter(None, numbered[done:upto]), seen["at"])
            done = max(done, upto)
        return found

    def running(self):
        return not self.life.done()


class Conversation:
    def __init__(self, call, verdicts, about):
        self.call, self.name, self.verdicts, self.about = call, call.name, verdicts, about
        self.lives, self.said, self.writers = ([], []), ([], []), [None, None]
        self.is_recoverable = True  # False if the story destroys every copy. The receiver must then be told.
        self.amnesias = [0, 0]  # How often a side was killed in mid-flow, and came back without its latest state.

    @classmethod
    async def book(cls, testbed, loadgen, story, about, sites=("london", "paris"), minting=()):
        call = await loadgen.book(story, *sites, says_per_s=0, minting=minting)
        loadgen.calls.remove(call)
        loadgen.others.append(conversation := cls(call, testbed.verdicts, about))
        return conversation

    def feed(self, _):
        for life in self.lives[A] + self.lives[B]:
            life.write()

    def files(self, side):
        path = self.call.parties[side].path
        return list(path.parent.glob(f"{path.name}.state*"))

    def back_up(self, side):
        return {file: file.read_bytes() for file in self.files(side)}, self.writers[side]

    def restore(self, side, backup=({}, None)):
        """With no backup, the state is lost."""
        for file in self.files(side):
            file.unlink()
        for file, content in backup[0].items():
            file.write_bytes(content)
            file.chmod(0o600)
        self.writers[side] = backup[1]

    async def join(self, side, state=False, reader=None):
        life = Life(self.call, side, self.writers[side] if state and Path(f"{self.call.parties[side].path}.state").exists() else None)
        life.reader = reader or life.reader
        life.start(state)
        self.lives[side].append(life)
        if life.before:
            await until(lambda: life.saw("resumed") or not life.running(), 5)
        if state and (life.saw("resumed") or life.running()):
            self.writers[side] = life
        return life

    async def join_both(self, state=(False, False), reader=None):
        a, b = await self.join(A, state[A]), await self.join(B, state[B], reader)
        self.verdicts.expect("P6: an idle fleet admits a call", await until(lambda: a.saw("admitted"), 15), f"{self.name}: {a.events}")
        return a, b

    def say(self, life, size=0):
        body = f"{life.name} {len(self.said[life.side]) + 1} ".ljust(size, "abcdefg"[len(self.said[life.side]) % 7])
        life.said.append(body), self.said[life.side].append(body)
        life.write({"send": body})
        return body

    async def talk(self, life, count, size=0, due=True, patience_s=15):
        """Says so many things, and waits for their acknowledgement, which must come if it is `due`."""
        bodies = [self.say(life, size) for _ in range(count)]
        await until(lambda: bodies[-1] in life.told("acked") or not life.running(), patience_s if due else min(patience_s, 5))
        if due:
            self.verdicts.expect("P51: messages are acknowledged when they can be", bodies[-1] in life.told("acked"), f"{life.name}: {life.events[-3:]}")
        await asyncio.sleep(0.5)  # So that no kill falls in the moment of a hand-over, where a repeat can't be helped.
        return bodies

    def acked(self, side):
        return {body: at for life in self.lives[side][::-1] for body, at in life.told("acked").items()}

    def handed(self, side):
        return sorted((event for life in self.lives[side] for event in life.saw("control")), key=lambda event: event["at"])

    async def collect(self, life, patience_s=12):
        """Gives a receiver time to have all that was acknowledged for it. Then it hangs up."""
        due = self.acked(1 - life.side).keys()
        await until(lambda: due <= {event["body"] for event in self.handed(life.side)} or not life.running(), patience_s)
        await asyncio.sleep(1.5)  # For any repeat.
        await self.leave(life)

    async def leave(self, life, patience_s=75):
        life.hang_up()
        await until(life.life.done, patience_s)

    async def end(self):
        for life in self.lives[A] + self.lives[B]:
            if life.running():
                await life.kill()
            life.streams[0].close()
        for side, lives in enumerate(self.lives):
            lines = (f"{number} {str(event)[:300]}\n" for number, life in enumerate(lives) for event in life.events)
            Path(f"{self.call.parties[side].path}.events").write_text("".join(lines))

    def judge(self, _, verdicts):
        for side in (A, B):
            if self.said[side]:
                self.judge_side(side, verdicts)

    def judge_side(self, side, verdicts):
        place, acked, handed = {body: n + 1 for n, body in enumerate(self.said[side])}, self.acked(side), self.handed(1 - side)
        got, ends = [event["body"] for event in handed], [end for life in self.lives[1 - side] for end in life.saw("ended")]
        errors = [event["message"] for life in self.lives[1 - side] for event in life.saw("error")]

        def tell(bodies):
            numbers = [place.get(body, body[:20]) for body in bodies]
            endings = [f"{end['reason']}, settled={end['settled']}" for end in ends]
            return [f"{self.name}{'ab'[side]}: {len(numbers)} of {len(acked)} acknowledged, such as {numbers[:10]}; the receiver said {endings[-2:] + errors[:1]}"] * bool(numbers)

        least = len(place) * (getattr(self.call.world, "stores", None) == [])  # One file may rightly acknowledge none, and deliver none.
        # Where every copy is gone there may be nothing to deliver, and what the story puts to the test is `settled`.
        five, told = (f"P5 {self.about}".strip(), "P54") if self.is_recoverable else ("P5", f"P54 P119 {self.about}".strip())
        twice = list((collections.Counter(got) - collections.Counter(set(got))).elements())
        verdicts.hold(f"{five}: no message is made up or changed", tell(body for body in got if body not in place), len(got) or least)
        verdicts.hold(f"{five}: no message is repeated", tell(twice), len(got) or least)
        if self.amnesias[1 - side]:
            verdicts.hold("P17 P122: a kill that takes the state repeats one message at most", tell(twice) * (len(twice) > self.amnesias[1 - side]), len(got))
        names = {(event["body"], event["stream"], event["seq"]) for event in handed if "stream" in event}
        verdicts.hold("P122: a message that comes again has the same identifier", tell(body for body in twice if sum(name[0] == body for name in names) > 1), len(names))
        first = [body for body in dict.fromkeys(got) if body in acked]
        verdicts.hold(f"{five}: acknowledged messages keep their order", tell(b for a, b in zip(first, first[1:]) if place[b] < place[a]), len(first) or least)
        if self.is_recoverable:
            verdicts.hold(f"{five}: every acknowledged message is delivered", tell(body for body in acked if body not in got), len(acked) or least)
        came = {event["body"]: event["at"] for event in handed[::-1]}
        for end in ends:
            lacking = [body for body, at in acked.items() if body not in came or at < end["at"] < came[body]]
            verdicts.hold(f"{told}: `settled` is true only with every acknowledged message", tell(lacking) * end["settled"])
        receipts = [body for life in self.lives[side] for body in life.told("delivered")]
        verdicts.hold("P53: `delivered` means that the other party has it", tell(body for body in receipts if body not in came), len(receipts))
