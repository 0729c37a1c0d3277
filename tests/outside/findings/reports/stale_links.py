"""The link between two sites that died together stays up, on the dashboard and in `plan --measured`.

--control: madrid dies 10 s before paris.
"""
import json
import time
import urllib.request

from rig.hosts import HTTP, NEW, start_process, usual
from rig.base import CONTROL
from rig.upkeep import main


def story(folder):
    sites = ("london", "dublin", "frankfurt", "paris", "madrid")
    fleet = usual(folder, cell=False, relays=[f"{site}/{n}" for site in sites for n in (0, 1)])
    fleet.up()
    start_process([NEW, "dashboard"], cwd=folder)
    time.sleep(12)
    fleet.kill("madrid/0", "madrid/1")
    time.sleep(10 * CONTROL)
    fleet.kill("paris/0", "paris/1")
    time.sleep(120)
    ask = urllib.request.Request("http://127.0.0.1:8080/api/links", headers={"x-meshline-dashboard": "1"})
    shown = [it["link_status"] for it in json.load(HTTP.open(ask))["links"] if it["ends"] == ["madrid", "paris"]]
    plans = []
    for row in ("paris,madrid", "paris,paris"):
        (fleet.folder / "calls.csv").write_text(f"from,to,calls\n{row},100\n")
        done = fleet.op("plan", "calls.csv", "--measured")
        plans.append((row, done.returncode, done.said.splitlines()[0]))
    return shown == ["up"], f"two minutes later the dashboard shows {shown}; plans: {plans}"


main(story)
