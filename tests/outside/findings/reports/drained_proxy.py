"""A drain of the default fleet's first relay pages for a mailbox that works. --control: the second relay is drained."""
import time

from rig.hosts import until, usual
from rig.base import CONTROL, need
from rig.upkeep import main


def story(folder):
    fleet = usual(folder, cell=False)
    fleet.up()
    alerts = fleet.prometheus()
    fleet.op("drain", "--relay", f"london/{int(CONTROL)}", "--wait")
    time.sleep(85)
    a, b = fleet.call("probe")
    a.write(send="hello")
    need(until(lambda: a.acked() and b.got(), 10), "the mailbox does not work")
    seen = alerts()
    return ("MeshlineMailboxUnreachable", "firing") in seen, f"a message was acknowledged and delivered; alerts: {seen}"


main(story)
