#!/usr/bin/env python3
"""Backups that share a site or a risk with their primaries, though the world has a disjoint path."""
from rig.wan import *
route = lambda party: party.got("admitted", "route")[-1]


def video(calls, seconds=4):
    since = time.time(); time.sleep(seconds)
    return [round(b.hears(since, VIDEO, since + seconds) * 9.6 / seconds) for _, b in calls]


def full():
    """London reaches Rome through Paris, or over thin links through Madrid. Paris also has a second way in and out.
    Calls are placed until one is refused, and then Paris's only relay dies. The control has no second way out."""
    links = [("london", "paris"), ("paris", "rome"), ("london", "brussels"), ("brussels", "paris"), ("paris", "milan")] + [("milan", "rome")] * (not CONTROL)
    thin = "".join(f'\n[[link]]\nbetween = ["{a}", "madrid"]\nmbps = 3\n' for a in ("london", "rome"))
    f = Wan(["london", "london", "paris", "brussels", "milan", "madrid", "rome", "rome"], links=links, mbps=100, edit=lambda text: text + thin, ms=lambda a, b: 8)
    calls = []
    while len(calls) < 10:
        call = f.call("london", "rome", mint=["--video-kbps", 500], options_b=["--video-kbps", 0], video_size=1200)
        if answer(call) != "admitted":
            break
        calls.append(call), say(route(call[0])["path"], route(call[0])["backup"])
    shared = sum("paris" in (route(a)["backup"] or []) for a, _ in calls)
    time.sleep(2), say("video", video(calls))
    f.kill("paris/0"), time.sleep(10)
    return shared, f"{len(calls)} calls were admitted, {shared} with both paths through Paris; 10 s after its relay died they got {video(calls)} of 450 kbit/s"


def kept():
    """London's links to Paris and Brussels share a cable. Its link to Madrid is cut for 3 s, and heals. The control cuts nothing."""
    cable = "".join(f'\n[[link]]\nbetween = ["london", "{b}"]\nrisks = ["channel"]\n' for b in ("paris", "brussels"))
    f = Wan(["london", "london", "paris", "paris", "brussels", "madrid"], edit=lambda text: text + cable)
    calls = [f.call("london", "paris") for _ in range(6)]
    if {answer(it) for it in calls} != {"admitted"}:
        raise SetUp("not admitted")
    backups = lambda: ["-".join(route(party)["backup"] or []) for call in calls for party in call]
    time.sleep(3), say(set(backups()))
    heal = f.cut(f.at("london"), f.at("madrid"), loss=0 if CONTROL else 100)
    time.sleep(3), heal(), time.sleep(90)
    new = f.call("london", "paris")
    answer(new), say("a new call's backup:", route(new[0])["backup"])
    shared = sum("brussels" in it for it in backups())
    return shared, f"90 s after the link healed, {shared} of 12 legs have primary and backup in one cable: {set(backups())}"


main({"full": full, "kept": kept}[WORDS[0]])
