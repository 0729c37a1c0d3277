"""The dashboard's verdict, in Chromium.
  cell-down   all three stores are stopped          --control: they run
  empty-site  a site's only relay has run `leave`   --control: it stays
"""
import signal
import subprocess
import time
from pathlib import Path
from office import RELAYS, main
from rig.base import CONTROL, WORDS, need


def story(f):
    f.found(RELAYS[:5], WORDS == ["cell-down"])
    if not CONTROL and WORDS == ["cell-down"]:
        f.stop("store-0-0", "store-0-1", "store-0-2", how=signal.SIGTERM)
    elif not CONTROL:
        f.run("leave", f.enrol()[0], "--config", "relay.toml", at=f.homes["madrid/0"])
        f.stop("madrid/0")
    f.spawn("dashboard")
    time.sleep(20)
    code = f.sh("status").returncode
    page = subprocess.run(["node", Path(__file__).with_name("page.mjs"), "#"], capture_output=True, text=True).stdout
    need("relays ready" in page, "the page")
    return ("All is well" in page) != (code == 0), f"status exits with {code}; the page says {' '.join(page.split())[:200]!r}"


main(story)
