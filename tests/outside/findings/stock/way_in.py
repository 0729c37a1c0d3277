"""One-way video fills the link from London to Paris. London callers then begin at Paris, since their home does not answer them for a moment.

one:   the link is full, and one comes. It must be refused.
burst: the link has room for one more call, and four come together. --control: they come 3 s apart.
raise: the link has no room for video. One comes with its camera off, and then turns it on. --control: it is at home.
Each call sends only what its `rate` event allows."""

import time
from rig.base import CONTROL, WORDS, need, say
from rig.relays import VIDEO, main
from rig.wan import Wan, answer


def story():
    f = Wan(["london", "london", "paris", "paris"], "--link-mbps", 8)
    time.sleep(4)
    def place(**k):
        return f.call("london", "paris", mint=("--video-kbps", 1000), options_b=("--video-kbps", 0), video_size=1100, **k)
    def books():
        return [(x["primary_mbps"], x["capacity_mbps"]) for x in f.ask(f.leader("london"))["ledgers"] if x["to"]]
    full = []
    while answer(pair := place()) == "admitted":
        full.append(pair)
    need(len(full) >= 4, "the link did not fill")
    room = int("burst" in WORDS)
    room and full.pop()[0].tell(hangup=True)
    time.sleep(6)
    say(len(full), "calls", books())
    raises = "raise" in WORDS
    late = [place(start=(False, False), options=("--video-kbps", 0) * raises) for _ in range(1 + 3 * room)]
    heals = [f.cut([a], f.at("london")) for a, _ in late if not (raises and CONTROL)]
    for a, b in late:
        b.start(), a.start(), time.sleep(3 * CONTROL)
    answers = [answer(c) for c in late]
    admitted = [c for c, it in zip(late, answers, strict=False) if it == "admitted"]
    say(answers, [(a.edge(), a.kbps) for a, _ in admitted])
    if raises:
        a = need(admitted, "its audio was refused")[0][0]
        time.sleep(1), a.tell(video_kbps=1000), time.sleep(3), a.show()
        admitted = admitted * (a.kbps == 1000)
    time.sleep(1)
    [heal() for heal in heals]
    for _ in range(6):
        time.sleep(5)
        say(books(), [(a.edge(), a.kbps, b.hears(time.time() - 2, VIDEO) // 2) for a, b in full + admitted])
    return len(
        admitted
    ) > room, f"room for {room}, admitted {len(admitted)}; rates after 30 s: {[a.kbps for a, _ in full + admitted]}; ledger {books()}"


main(story)
