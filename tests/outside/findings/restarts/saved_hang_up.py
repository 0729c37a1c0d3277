"""A's laptop has --state, is offline, and is hung up after A has moved to a phone. Online again it ends `superseded`, and the call goes on.
Then the laptop's command is run again. Add `file` for one file, or it is a cell. --control: the laptop is not hung up.
never: the laptop had never reached an edge.    admitted: it had been in the call.
offline: as `never`, but it ends while still offline, as `hung_up` and unsettled.
"""
import time

from rig.base import CONTROL, WORDS, drop, named_case, need, say, until
from rig.clocks import Fleet, Party, brief, main


def story(was_admitted, ends_offline=False):
    fleet = Fleet(cell="file" not in WORDS)
    files = fleet.mint()
    if was_admitted:
        laptop, b = Party(files[0], state=True), Party(files[1], talks=True)
        laptop.say("hello")
        until(lambda: laptop.last("delivered") and laptop.saw("admitted"), 30, "a call")
        heal = laptop.cut()
    else:
        heal_all = drop("meta l4proto udp ip saddr 127.0.0.1 ip daddr 127.1.0.0/24")
        laptop = Party(files[0], *["--linger", 5] * ends_offline, state=True)
        heal = laptop.cut()
        heal_all(), time.sleep(1)
        b = Party(files[1], talks=True)
    phone = Party(files[0], talks=True)
    phone.say("from the phone")
    until(lambda: phone.last("delivered") and phone.saw("admitted"), 20, "the phone")
    time.sleep(3)
    CONTROL or laptop.tell(hangup=True)
    time.sleep(1), laptop.ended(30 * ends_offline), heal()
    need((laptop.ended(30) or {}).get("reason") == "superseded" or ends_offline, f"the laptop: {brief(laptop)}")
    laptop.process.wait(), time.sleep(3)
    need(not b.ended() and not phone.ended(), "the call ended early")
    again = Party(files[0], state=True, talks=True)
    b.ended(15), again.ended(2)
    for name, it in {"laptop": laptop, "again": again, "phone": phone, "B": b}.items():
        say(name, brief(it))
    return bool(b.ended()), f"the laptop's next run ended {again.ended()} with {again.errors()}; the phone {phone.ended()}; B {b.ended()}"


main(named_case({"never": lambda: story(False), "admitted": lambda: story(True), "offline": lambda: story(False, True)}))
