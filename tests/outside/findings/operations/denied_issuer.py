"""The runbook's steps after the theft of an issuer's key, through `deny --issuer`.

mail:   a party that had joined returns with its state, for three acknowledged messages. --control denies the call instead.
record: the records of six live calls must say `denied` for each party. --control denies those calls instead.
"""
import json
import re
import time

from office import Fleet, errors
from rig.base import CONTROL, until
from rig.upkeep import CASE, NEW, Party, main


def story(folder):
    fleet = Fleet(folder, ["london/0", "london/1", "paris/0"])
    fleet.up(), time.sleep(3)
    names = [f"live-{n}" for n in range(1 if CASE == "mail" else 6)]
    a, b = [fleet.call(it, state=True) for it in names][0]
    time.sleep(2)
    if CASE == "mail":
        b.kill()
        for n in range(3):
            a.write(send=f"message {n}")
        until(lambda: a.acked() == 3, 10, "acknowledgements")
    if CONTROL:
        fleet.op("deny", "--wait", *[f"--call={it}" for it in names])
    else:
        old, key = fleet.in_force("paris/0")["issuers"][0], fleet.keygen("issuer", "next.key")
        for issuers in ([key, old], [key]):
            fleet.edit(lambda text, it=issuers: re.sub(r"(?m)^issuers = .*", f"issuers = {json.dumps(it)}", text))
            fleet.op("publish", "--wait")
        fleet.op("deny", "--wait", "--issuer", old)
    sender = until(lambda: a.saw("ended"), 15, "the sender's end")[0]
    if CASE != "mail":
        time.sleep(5)
        endings = [party["ending"] for it in names for party in json.loads(fleet.run("trace", it).stdout)["parties"]]
        return set(endings) != {"denied"}, f"nobody hung up; the endings are {endings}"
    again = Party(b.file, NEW, True)
    ended = until(lambda: again.saw("ended"), 30)
    return len(again.got()) < 3, f"sender settled: {sender['settled']}; {len(again.got())} of 3 came; {errors(again)} {ended}"


main(story)
