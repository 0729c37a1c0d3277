"""A party is handed over from Eve to Carol, and Eve is denied. Three messages are acknowledged while Carol is away.
Eve then runs again. She must end within 10 s, with none of them, and Carol must still get all three.

state: Eve has her old state file.     stateless: she has none.     --control leaves Eve's run out.
"""
import base64
import json
import shutil
import time

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from office import Fleet
from rig.base import CONTROL, need, until
from rig.upkeep import CASE, NEW, Party, claims, main


def sign_for(user, file, key_file):
    key = Ed25519PrivateKey.from_private_bytes(base64.urlsafe_b64decode(key_file.read_text().strip() + "=="))
    credential = json.loads(file.read_text())
    body = base64.urlsafe_b64encode(json.dumps(claims(file) | {"sub": user}).encode()).decode().rstrip("=")
    signed = credential["token"].split(".")[0] + "." + body
    signature = base64.urlsafe_b64encode(key.sign(signed.encode())).decode().rstrip("=")
    file.write_text(json.dumps(credential | {"token": f"{signed}.{signature}"}))


def story(folder):
    fleet = Fleet(folder, ["london/0", "london/1", "paris/0"])
    fleet.up(), time.sleep(3)
    alices, eves = fleet.mint("handed-over", "london", "paris", "--users", "alice", "eve")
    carols = shutil.copy(eves, eves.with_name("carol.json"))
    sign_for("carol", carols, fleet.out / "issuer.key")
    alice = Party(alices, NEW, True)
    alice.speak()
    eve = Party(eves, NEW, CASE == "state")
    need(until(lambda: eve.saw("admitted"), 15), "Eve was not admitted")
    time.sleep(2), eve.kill()
    carol = Party(carols, NEW, True)
    alice.write(send="hello")
    need(until(lambda: carol.got(), 15), "Carol got nothing")
    fleet.op("deny", "--wait", "--user", "eve"), time.sleep(6)
    need(not alice.saw("ended", "refused"), "the denial itself ended the call")
    carol.kill(), time.sleep(15)
    for n in range(3):
        alice.write(send=f"for Carol {n}")
    need(until(lambda: alice.acked() == 4, 10), "the messages were not acknowledged")
    taken, has_ended = [], True
    if not CONTROL:
        eve = Party(eves, NEW, CASE == "state")
        has_ended = bool(until(lambda: eve.saw("ended"), 10))
        eve.kill()
        taken = eve.got()
    carol = Party(carols, NEW, True)
    until(lambda: len(carol.got()) == 3, 25)
    ends = [it["reason"] for it in alice.saw("ended")]
    is_wrong = bool(taken or ends) or not has_ended or len(carol.got()) != 3
    return is_wrong, f"Carol got {carol.got()}; Eve got {taken}, and has ended: {has_ended}; the sender ended as {ends}"


main(story)
