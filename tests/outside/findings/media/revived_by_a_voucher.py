"""A call's issuer is removed, and the call hangs up. 75 s later both parties start from copies of their state files, and are admitted.
With `restart`, every relay is killed and restarted meanwhile. The control's copies are from before the removal."""
import re
from rig.relays import *


def remove_issuer(fleet):
    key, path = fleet.run("keygen", "--kind", "issuer", "next.key").split()[-1].strip('"[]'), fleet.dir + "/fleet/directory.toml"
    first = re.search(r"(?m)^issuers = \[(.*)\]", open(path).read())[1]
    for issuers in [f'{first}, "{key}"', f'"{key}"']:
        text = re.sub(r"(?m)^issuers = \[(.*)\]", f"issuers = [{issuers}]", open(path).read())
        open(path, "w").write(text)
        fleet.run("publish", "--wait")


def story():
    fleet = Fleet(["london", "london", "paris", "paris"])
    a, b = fleet.call("london", "paris", state=True)
    until(lambda: a.hears(0) > 50, 20, "media")
    copy = lambda: [shutil.copy(party.credential + ".state", party.credential + ".copy") for party in (a, b)]
    CONTROL and copy()
    remove_issuer(fleet)
    time.sleep(3)
    CONTROL or copy()
    a.tell(hangup=True)
    until(lambda: a.got("ended") and b.got("ended"), 20, "the end")
    time.sleep(60)
    if "restart" in sys.argv:
        for name in list(fleet.relays):
            fleet.kill(name)
        fleet.start_all()
    time.sleep(15)
    since = time.time()
    for party in (a, b):
        party.start("--state", party.credential + ".copy")
    time.sleep(10)
    is_admitted = bool(a.got("admitted", since=since))
    return is_admitted, f"admitted again: {is_admitted}"


main(story)
