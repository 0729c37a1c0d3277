"""Usage, from a checkout: page_stalls.py pages [--control]. $JS is the package, if not the checkout's.
The cell goes down under two pages. B is stopped for 3 s (not in the control).
Then A sends one message, and B another, and A hangs up."""
from rig.clocks import *


def story():
    fleet = Fleet([site + " tcp=8443 web=ws://{ip}:8443" for site in ("london", "london", "paris", "paris")], cell=True)
    files = fleet.mint("--pages")
    a, b = Party(files[0]), Party(files[1])
    a.say("a1"), b.say("b1")
    until(lambda: a.last("acked") and b.last("acked"), 20, "acknowledgements")
    time.sleep(3), fleet.kill(*fleet.stores), time.sleep(1)
    if not CONTROL:
        b.pause(), time.sleep(3), b.wake()
    time.sleep(2), a.say("a2"), b.say("b2"), time.sleep(10)
    a.tell(hangup=True), b.ended(40)
    return "a2" not in b.got(), f"A got {a.got()}; B got {b.got()}, and ended {b.ended()}"


main(story)
