#!/usr/bin/env python3
"""A WebRTC party joins its call again (a new socket, as after a reload) with a credential that has another video_kbps, and sends 830 kbit/s of video.
up: from none to 1500. down: from 1500 to none. less: from 1500 to 200. Control: its first credential had the new limit too."""
from rig.stock import *
def story(old, new):
    with Fleet(relays=int(os.environ.get("RELAYS", 1))) as f:
        mint = lambda kbps: f.call("london", "paris", "--call", "it", *["--video-kbps", str(kbps)] * bool(kbps))
        old = new if CONTROL else old
        a, b = map(Ice, mint(old)); a.peer, b.peer = b, a; a.talk(90 * bool(old)); b.talk(); connected([a, b]); loop.run(4)
        e = a.edge(); a.close(); a = Ice(mint(new)[0]); a.peer, b.peer, b.seen = b, a, set(); a.talk(90); t = now(); loop.run(30)
        rates = [round((sum(t + s <= at < t + s + 5 for at, _ in b.ages) - sum(t + s <= at < t + s + 5 for at in b.audio)) * 9.2 / 5) for s in range(0, 30, 5)]
        calls = [(it["party"], it["video_kbps"]) for r in f.hosts for it in json.loads(f.admin(r, "/v1/calls"))]
        return (rates[-1] < 700 if new > 1000 else rates[-1] > new + 450), f"with a limit of {new} after {old}, B got {rates} kbit/s of video in steps of 5 s; reserved {calls}; its edge was {e}, and is {a.edge()}"
main({"up": lambda: story(0, 1500), "more": lambda: story(200, 1500), "down": lambda: story(1500, 0), "less": lambda: story(1500, 200)})
