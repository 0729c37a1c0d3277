"""Tokens last 10 s here. Cases:
second:   an admitted call outlives its tokens. B is cut off for a few seconds, while A sends a message. B's credential is run a second time
          (no state, so no ticket). The control leaves that run out.
talks:    B has joined once, and has gone. After `exp` it is run again, three times, each with a message to send. In the control it has no mail.
hang-up:  `echo '{"send":"x"}' | meshline connect` with the expired credential of a party that is in an admitted call. The control keeps stdin open.
"""
from rig.clocks import *

VALID_S = 10


def second():
    fleet = Fleet(cell=WORDS[1:] != ["file"])
    a, b = fleet.call("--valid-s", VALID_S, talks=True, state=True)
    time.sleep(VALID_S + 2)
    heal = b.cut()
    a.say("one")
    time.sleep(4)
    other = None if CONTROL else Party(b.credential)
    other and other.ended(15)
    heal()
    time.sleep(8)
    heard = a.hears(time.time() - 2)
    return bool(b.ended()), f"the admitted B ended {b.ended()}; A heard {heard} of its last 100 packets; the second run: {other and brief(other)}"


def talks():
    fleet = Fleet(cell=True)
    a, b = fleet.call("--valid-s", VALID_S)
    time.sleep(1), b.kill(), time.sleep(VALID_S + 2)
    acked = 0
    for round in range(3):
        CONTROL or a.say(f"ping {round}")
        time.sleep(2)
        b = Party(b.credential)
        b.say(f"pong {round}")
        need(b.ended(90) and b.saw("refused"), "B was not refused")
        acked += b.last("acked")
    time.sleep(3)
    return bool(a.got() or acked), f"B was refused as expired three times, and had {acked} messages acknowledged; A got {a.got()}"


def hang_up():
    fleet = Fleet(cell=True)
    a, b = fleet.call("--valid-s", VALID_S, talks=True)
    time.sleep(VALID_S + 2)
    other = Party(b.credential, "--linger", 8)
    other.say("x")
    CONTROL or other.process.stdin.close()
    other.ended(20)
    b.say("still here")
    time.sleep(10)
    return bool(a.ended() or b.ended()), f"A ended {a.ended()} with {a.got()}, and B {b.ended()}; the second run: {brief(other)}"


main({"second": second, "talks": talks, "hang-up": hang_up}[WORDS[0]])
