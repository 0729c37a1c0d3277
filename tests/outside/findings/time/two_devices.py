"""A's first device hangs up while offline, after A has gone on at a second. Then the first has a network again. The call must go on.
The first device's clock is 60 s ahead; with --control it is right. It needs the working clock.c from this folder in the rig.
never: the first never reached the fleet. joined: it did. With `rerun` it is killed after its hang-up, and run again with its state."""

import shutil
import time
from rig.base import CONTROL, drop, say, until
from rig.clocks import Clock, Fleet, Party, main


def story():
    f, clock, cases = Fleet(cell=True), Clock(0 if CONTROL else 60), {}
    for how in ("never", "never rerun", "joined", "joined rerun"):
        files = f.mint()
        heal_all = (lambda: 0) if "joined" in how else drop("meta l4proto udp ip saddr 127.0.0.1 ip daddr 127.1.0.0/24")
        first = Party(files[0], state=True, env=clock.env)
        time.sleep(1)
        heal = first.cut()
        heal_all()
        second, b = Party(shutil.copy(files[0], files[0] + ".second.json"), state=True, talks=True), Party(files[1], state=True, talks=True)
        second.say("hello")
        until(lambda second=second, b=b: second.last("delivered") and b.hears(0), 15, "the call")
        time.sleep(1), first.tell(hangup=True), time.sleep(1)
        if "rerun" in how:
            first.kill()
            first = Party(files[0], state=True, env=clock.env)
        heal()
        first.ended(12)
        t = time.time()
        b.ended(20 if second.ended(2) else 0)
        say("waited", round(time.time() - t))
        say(how, "first", first.ended(), "second", second.ended(), "B", b.ended())
        cases[how] = second.ended() or b.ended()
        [p.kill() for p in (first, second, b)]
    return any(cases.values()), f"the live call ended: {cases}"


main(story)
