"""The runbook's steps for a stolen relay, on a host that runs `relay --join` and is restarted when it exits, as deploy.md asks.

    runbook   step 1 (take it out of fleet/directory.toml, and publish), and 5 s later step 2 (replace the join token)

Nothing on the host is changed. With --control the token is replaced first.
"""
import re
import time

from rig.base import CONTROL, need, say
from rig.operators import entries, main, until
from scaling import Host, found


def runbook(f):
    found(f)
    (f.office / "join.key").rename(f.office / "enrol.key")
    (f.office / "join.key").symlink_to("enrol.key")
    (f.root / "host.key").write_text((f.office / "enrol.key").read_text())
    host = Host(f, "127.0.2.1", "paris", token=f.root / "host.key")
    need(until(host.is_ready, 30), "the host did not join")

    def wait(seconds):
        for _ in range(seconds * 2):
            host.runs_now() or host.start()
            time.sleep(0.5)

    def replace_token():
        f.run("keygen", "--kind", "shared", "next.key", quiet=True)
        (f.office / "next.key").rename(f.office / "enrol.key")
        say("the join token is replaced")

    CONTROL and replace_token()
    f.edit(lambda text: re.sub(r'\[\[site\.relay\]\]\n(?:\w.*\n)*?address = "127\.0\.2\.1:7400"\n(?:\w.*\n)*', "", text))
    f.run("publish", "--wait")
    wait(5)
    CONTROL or replace_token()
    wait(20)
    f.run("status", must=False)
    listed = [name for name, it in entries(f.in_force("london/0")).items() if it["address"].startswith("127.0.2.1:")]
    return bool(listed), f"after steps 1 and 2 the stolen host is listed as {listed}, and is {'ready' if host.is_ready() else 'not ready'}"


main(runbook)
