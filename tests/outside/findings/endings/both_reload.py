"""With one file, a call ends settled. Both pages are then reloaded, 2 s apart, with their storage. Both must end settled again.

With --control they are reloaded in turn. With the word `tab`, B opens a new tab instead. Give the word `pages`.
"""

import time

from rig.base import CONTROL, WORDS, need, until
from rig.clocks import Fleet, Party, main, together

HOSTS = [site + " tcp=8443 web=ws://{ip}:8443" for site in ("london", "london", "paris", "paris")]


def call(fleet):
    files = fleet.mint("--pages")
    a, b = (Party(file, state=True) for file in files)
    a.say("hello")
    until(lambda: a.last("acked") and b.got(), 30, "a message")
    need(a.hang_up()["settled"] and b.ended(40)["settled"], "the call did not settle")
    time.sleep(3)
    began, a = time.time(), Party(files[0], state=True)
    a.ended(60 if CONTROL else 2)
    b = Party(files[1], state="tab" not in WORDS)
    return [need(it.ended(60), "a page did not end")["settled"] for it in (a, b)], round(time.time() - began)


def story():
    fleet = Fleet(HOSTS)
    seen = together(lambda _: call(fleet), range(3))
    return not all(all(it) for it, _ in seen), f"settled, and after how many seconds: {seen}"


main(story)
