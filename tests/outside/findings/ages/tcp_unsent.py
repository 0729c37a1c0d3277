"""tcp_unsent.py turn|ice [--control]: with no fault and no loss, a stock client on TCP gets late media if its relay's host uses BBR.

The receiver's last mile has an RTT of 150 ms, and the whole way takes 210 ms. Video is a steady 0.3 Mbit/s. The control uses Reno.
"""

import collections
from pathlib import Path

from rig.base import CONTROL, named_case, need, play
from rig.stock import loop, now
from stock_world import KINDS, Browser, World, talk, turn_call


def story():
    case = named_case({"turn": "turn", "ice": "ice"})
    # This setting is the network namespace's own.
    Path("/proc/sys/net/ipv4/tcp_congestion_control").write_text("reno" if CONTROL else "bbr")
    with World(("london", "madrid"), 1, stretch=6.1) as w:
        near, far = w.host("london", 5), w.host("madrid", 75)
        if case == "turn":
            a, b = turn_call(w, ("london/0", near, "udp"), ("madrid/0", far, "tcp"))
        else:
            ours, theirs = w.call("london", "madrid", "--video")
            a, b = Browser(ours, near), Browser(theirs, far, "tcp")
        talk(a, b, video=1100)
        b.camera, began = False, now()
        loop.run(65)
        ages = [(at - a.out[index][0], KINDS[a.out[index][1]], at) for at, _, index, _ in b.got if at > began + 3]
        need(sum(it[1] == "video" for it in ages) > 500, "little video came")
        late = [it for it in ages if it[0] > 0.4]
        return late, (
            f"{len(ages)} packets came at ages of {min(ages)[0]:.3f} to {max(ages)[0]:.3f} s;"
            f" late: {dict(collections.Counter(it[1] for it in late))}, in seconds {sorted({int(it[2] - began) for it in late})}"
        )


play(story)
