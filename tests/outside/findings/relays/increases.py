#!/usr/bin/env python3
"""Increases of the video rate, with no fault unless one is named."""
from rig.wan import *
verdict = lambda party, since: (party.got("video_granted", "video_refused", since=since) or [{"event": "nothing"}])[-1]["event"][6:]


def uneven():
    """A has 300 kbit/s and B 1,000. They ask jointly for 800 and 2,000, B a second later. In the control A asks for 1,200."""
    f = Wan(["london", "paris", "berlin"])
    calls = [f.call("london", "paris", mint=["--video-kbps", 2500], options=["--video-kbps", 300], options_b=["--video-kbps", 1000]) for _ in range(4)]
    if (said := {answer(it) for it in calls}) != {"admitted"}:
        raise SetUp(said)
    time.sleep(2)
    began = time.time()
    [a.tell(video_kbps=1200 if CONTROL else 800, jointly=True) for a, _ in calls], time.sleep(1)
    [b.tell(video_kbps=2000, jointly=True) for _, b in calls], time.sleep(9)
    seen = [(verdict(a, began), verdict(b, began)) for a, b in calls]
    return any(it != ("granted", "granted") for it in seen), f"in an empty fleet, A and B were answered {seen}"


def late():
    """Both ask jointly for the same rate across an ocean, A from 5.6 to 5.95 s after B. In the control, from 2.6 to 2.95 s."""
    f = Wan(["london", "london", "sydney", "sydney", "berlin"], ms=lambda a, b: 130 if "sydney" in (a, b) else 10)
    calls = [f.call("london", "sydney", mint=["--video-kbps", 1500], options=["--video-kbps", 0]) for _ in range(24)]
    if (said := {answer(it) for it in calls}) != {"admitted"}:
        raise SetUp(said)
    time.sleep(2)
    began = time.time()
    [b.tell(video_kbps=1500, jointly=True) for _, b in calls]
    for n, (a, _) in enumerate(calls):
        time.sleep(max(began + 5.6 - 3 * CONTROL + n * 0.015 - time.time(), 0)), a.tell(video_kbps=1500, jointly=True)
    time.sleep(9)
    seen = [(round(5.6 - 3 * CONTROL + n * 0.015, 2), verdict(a, began), verdict(b, began), a.kbps, b.kbps) for n, (a, b) in enumerate(calls)]
    split = [it for it in seen if it[1] != it[2]]
    return split, f"{len(split)} of {len(seen)} went to one party only: {split}"


def other_way():
    """Paris to London is full, and calls that need it are being refused. London to Paris is empty, and A asks for that.
    In the control no call is being placed."""
    f = Wan(["london", "paris", "berlin"], "--link-mbps", 3)
    inbound = lambda: f.call("london", "paris", mint=["--video-kbps", 1000], options=["--video-kbps", 0], options_b=[])
    calls = [f.call("london", "paris", mint=["--video-kbps", 1000], options=["--video-kbps", 0])]
    while (said := answer(inbound())) == "admitted":
        pass
    time.sleep(3), say("Paris to London is full:", said, f.ask("london/0")["ledgers"])
    a, seen = calls[0][0], []
    for _ in range(5):
        CONTROL or answer(inbound())
        began = time.time()
        a.tell(video_kbps=1000), until(lambda: a.got("video_granted", "video_refused", since=began), 8)
        seen.append(verdict(a, began)), a.tell(video_kbps=0), time.sleep(4)
    return "refused" in seen, f"A's increase on the empty direction was {seen}"


def away():
    """London's only relay is dead, so A is at Paris, over a link of 4 Mbit/s. Both send 500 kbit/s, and B asks for 4,000. In the control, for 700."""
    thin = "".join(f'\n[[link]]\nbetween = ["london", "{b}"]\nmbps = 4\n' for b in ("paris", "berlin", "madrid"))
    f = Wan(["london", "paris", "paris", "berlin", "berlin", "madrid", "madrid"], edit=lambda text: text + thin, ms=lambda a, b: 8)
    a, b = call = f.call("london", "madrid", mint=["--video-kbps", 4000], options=["--video-kbps", 500], video_size=1200)
    if answer(call) != "admitted":
        raise SetUp("not admitted")
    time.sleep(3), f.kill("london/0"), time.sleep(8)
    say("A is at", a.edge(), "and the rates are", before := (a.kbps, b.kbps))
    began = time.time()
    b.tell(video_kbps=700 if CONTROL else 4000), time.sleep(30)
    heard = [round(it.hears(time.time() - 5, VIDEO) * 9.6 / 5) for it in (b, a)]
    return min(a.kbps, b.kbps) < 500 <= min(before), f"the increase was {verdict(b, began)}; 30 s later the rates were {(a.kbps, b.kbps)}, and {heard} kbit/s arrived"


def lower():
    """The same, with four calls of 800 kbit/s, of which only some fit on the link to the fallback site.
    A party that has its video lowers it to 700. In the control nobody lowers."""
    thin = "".join(f'\n[[link]]\nbetween = ["london", "{b}"]\nmbps = {mbps}\n' for b, mbps in (("paris", 4), ("madrid", 20), ("berlin", 20)))
    first = lambda text: re.sub(r"neighbours = .*\nspread = .*", 'neighbours = ["paris", "berlin"]\nspread = 1', text, count=1)
    f = Wan(["london", "paris", "paris", "berlin", "madrid", "madrid"], edit=lambda text: text + thin, ms=lambda a, b: 8, start=False)
    path = f"{f.dir}/fleet/directory.toml"
    f.start_all()
    text = first(open(path).read())
    open(path, "w").write(text), f.run("publish", "--to", "http://127.1.0.1:9400")
    calls = [f.call("london", "madrid", mint=["--video-kbps", 800], options_b=["--video-kbps", 0], video_size=1200) for _ in range(4)]
    if (said := {answer(it) for it in calls}) != {"admitted"}:
        raise SetUp(said)
    time.sleep(3), f.kill("london/0"), time.sleep(10)
    say([(a.edge(), a.kbps) for a, _ in calls])
    a = next(a for a, _ in calls if a.kbps == 800)
    began = time.time()
    CONTROL or a.tell(video_kbps=700), time.sleep(20)
    say([(a.edge(), a.kbps) for a, _ in calls]), a.show(began)
    return a.kbps < 700, f"20 s after lowering from 800 to 700 kbit/s, the party's rate is {a.kbps}"


main({"lower": lower, "away": away, "uneven": uneven, "late": late, "other-way": other_way}[WORDS[0]])
