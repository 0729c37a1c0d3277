"""A party is handed over to another user: its token is minted again with another `sub`. The former user is then denied, and runs again.

away: the new user is away for 15 s.     live: she is in the call, at another site.     --control leaves that run out.
"""
import base64
import json
import shutil
import time

from office import Fleet, errors
from rig.base import CONTROL, need, say, until
from rig.upkeep import CASE, NEW, Party, claims, main


def sign_again(file, key_file, **changes):
    from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

    key = Ed25519PrivateKey.from_private_bytes(base64.urlsafe_b64decode(key_file.read_text().strip() + "=="))
    credential = json.loads(file.read_text())
    body = base64.urlsafe_b64encode(json.dumps(claims(file) | changes).encode()).decode().rstrip("=")
    signed = credential["token"].split(".")[0] + "." + body
    signature = base64.urlsafe_b64encode(key.sign(signed.encode())).decode().rstrip("=")
    file.write_text(json.dumps(credential | {"token": f"{signed}.{signature}"}))


def brief(party):
    return [(it["event"], it.get("reason") or it.get("message") or it.get("body"), it.get("settled"), it["at"]) for it in party.events if it["event"] not in ("quality", "route", "rate")]


def story(folder):
    fleet = Fleet(folder, ["london/0", "london/1", "paris/0", "paris/1", "amsterdam/0", "amsterdam/1"])
    fleet.up(), time.sleep(3)
    shutil.copy(fleet.out / "issuer.key", fleet.folder / "next.key")
    a_file, b_old = fleet.mint("renewed", "london", "paris", "--users", "alice", "eve")
    b_new = shutil.copy(b_old, b_old.with_name("second.json"))
    sign_again(a_file, fleet.folder / "next.key"), sign_again(b_new, fleet.folder / "next.key", sub="carol")
    if CASE == "live":
        b_new.write_text(json.dumps(json.loads(b_new.read_text()) | {"edges": json.loads(a_file.read_text())["edges"]}))
        sign_again(b_new, fleet.folder / "next.key", **{key: value for key, value in claims(a_file).items() if key in ("home", "edges")})
    a = Party(a_file, NEW, True)
    a.speak()
    if CASE != "retry":
        first = Party(b_old, NEW, True)
        until(lambda: first.saw("admitted"), 15, "admission")
        time.sleep(2), first.kill()
    if CASE in ("away", "live"):
        b = Party(b_new, NEW, True)
        until(lambda: b.saw("admitted"), 15, "admission")
        a.write(send="before")
        need(until(lambda: b.got(), 10), "no message came")
    else:
        a.write(send="before")
    fleet.op("deny", "--wait", "--user", "eve")
    time.sleep(6)
    need(not a.saw("ended", "refused"), f"the denial itself ended the call: {brief(a)}")
    if CASE == "away":
        b.kill(), time.sleep(15)
    if not CONTROL:
        stale = Party(b_old, NEW, True)
        until(lambda: stale.saw("ended"), 30), stale.kill(), say("old token:", brief(stale))
    if CASE == "retry":
        shutil.copy(b_new, b_old)
        b = Party(b_old, NEW, True)
    if CASE == "away":
        b = Party(b_new, NEW, True)
    time.sleep(3), a.write(send="after"), b.write(send="back"), time.sleep(15)
    say("A:", brief(a)), say("B:", brief(b))
    ends = [[it["reason"] for it in party.saw("refused", "ended")] for party in (a, b)]
    is_heard = b.gap(time.time() - 2) < 1
    return any(ends) or "after" not in b.got() or not is_heard, f"ends of A and B: {ends}; B got {b.got()}, A {a.got()}; audio flows: {is_heard}; {errors(a)} {errors(b)}"


main(story)
