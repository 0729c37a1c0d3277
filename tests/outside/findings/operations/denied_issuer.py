"""The runbook's steps after the theft of an issuer's key, through `deny --issuer`.

mail:      a party that had joined returns with its state, for three acknowledged messages. --control denies the call instead.
stateless: it has lost its state. It must be told that its token is void, and get the mail once the new issuer has signed its token. --control as above.
removed:   as `mail`, but the issuer is only removed, the sender hangs up, and the party stays away. --control as above.
record:    the records of six live calls must say `denied` for each party. --control denies those calls instead.
"""
import base64
import json
import re
import time

from office import Fleet, errors
from rig.base import CONTROL, until
from rig.upkeep import CASE, NEW, Party, main


def sign_again(file, key_file):
    from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

    key = Ed25519PrivateKey.from_private_bytes(base64.urlsafe_b64decode(key_file.read_text().strip() + "=="))
    credential = json.loads(file.read_text())
    signed = credential["token"].rsplit(".", 1)[0]
    signature = base64.urlsafe_b64encode(key.sign(signed.encode())).decode().rstrip("=")
    file.write_text(json.dumps(credential | {"token": f"{signed}.{signature}"}))


def story(folder):
    fleet = Fleet(folder, ["london/0", "london/1", "paris/0"])
    fleet.up(), time.sleep(3)
    names = [f"live-{n}" for n in range(6 if CASE == "record" else 1)]
    a, b = [fleet.call(it, state=True) for it in names][0]
    time.sleep(2)
    if CASE != "record":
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
        a.hang_up() if CASE == "removed" else fleet.op("deny", "--wait", "--issuer", old)
    sender = until(lambda: a.saw("ended"), 15, "the sender's end")[0]
    if CASE == "record":
        time.sleep(5)
        endings = [party["ending"] for it in names for party in json.loads(fleet.run("trace", it).stdout)["parties"]]
        return set(endings) != {"denied"}, f"nobody hung up; the endings are {endings}"
    if CASE == "stateless":
        b.file.with_name(f"{b.file.name}.state").unlink()
    # Its edge vouches for it until it has come to evict it, or has given it up.
    time.sleep(150 if CASE == "removed" else 6)
    again = Party(b.file, NEW, True)
    # Without its state nothing shows that its party has no newer token, so an edge must not end the call for it.
    reasons = ("denied", "expired") if CASE == "stateless" and not CONTROL else ("denied",)
    is_told = until(lambda: any(it["reason"] in reasons for it in again.saw("refused")), 10)
    ended = until(lambda: again.saw("ended"), 30 if CASE == "mail" else 75)
    got, said = again.got(), f"{errors(again)} {ended}"
    is_wrong = not is_told and CASE != "removed" or not ended or ended[0]["settled"] != (len(got) == 3)
    if CASE == "stateless" and not CONTROL:
        again.kill(), sign_again(b.file, fleet.folder / "next.key")
        renewed = Party(b.file, NEW, True)
        ended = until(lambda: renewed.saw("ended"), 30)
        got, said = got + renewed.got(), f"{said}; with the new token: {errors(renewed)} {ended}"
    return is_wrong or len(got) != 3, f"sender settled: {sender['settled']}; told: {bool(is_told)}; {len(got)} of 3 came; {said}"


main(story)
