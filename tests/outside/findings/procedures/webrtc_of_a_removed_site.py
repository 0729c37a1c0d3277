"""Stock WebRTC parties whose home is a site of one relay. That relay is removed. With --control it is only stopped, and stays listed."""
from rig.stock import *

def remove(fleet):
    if not CONTROL:
        del fleet.hosts["amsterdam/0"]
        fleet.write()
        fleet.run("publish", "--wait")
    fleet.kill("amsterdam/0")

def unused():
    with Fleet(("london", "paris", "madrid", "amsterdam")) as fleet:
        credentials = fleet.call("amsterdam", "paris")
        remove(fleet)
        parties = pair(*map(Ice, credentials))
        loop.run(25, lambda: all(len(it.ages) > 25 for it in parties))
        return not all(it.ages for it in parties), f"packets {[len(it.ages) for it in parties]}; refused {[it.is_refused for it in parties]}"

main({"unused": unused})
