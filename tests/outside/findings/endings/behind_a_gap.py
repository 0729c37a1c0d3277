"""One file. B joins and is killed, without state. A says "one", is restarted without state, says "two" and "three", and hangs up. B joins again.
With the word `state`, A has a state file, and says all three before it is restarted. In the control A is not restarted."""
from rig.clocks import *


def one(fleet):
    state = "state" in WORDS
    files = fleet.mint()
    a, b = Party(files[0], state=state), Party(files[1])
    until(lambda: a.saw("admitted") and b.saw("admitted"), 20, "admission")
    time.sleep(2), b.kill(), time.sleep(3)
    a.say(*["one", "two", "three"][: 1 + 2 * state]), time.sleep(2)
    if not CONTROL:
        a.kill()
        a = Party(a.credential, state=state)
    state or a.say("two", "three"), time.sleep(3)
    need(a.hang_up(), "A did not end")
    b = Party(b.credential)
    b.ended(30)
    again = Party(b.credential)
    again.ended(30)
    say(b.got(), brief(b), "; run again:", again.got())
    return "three" not in b.got() + again.got()


def story():
    fleet = Fleet()
    missed = together(one, [fleet] * 4)
    return any(missed), f"B missed A's last stream in {sum(missed)} calls of 4"


main(story)
