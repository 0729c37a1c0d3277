"""The example backend mints from a relay that has not caught up. Run under clients/js/test/isolated: backend.py stale [--control]"""
from rig.stock import *


def stale():
    """paris/1 is down while the operator removes london/1. It starts again while it is cut off from the others (they are paused).
    Control: it has caught up."""
    with Fleet(sites=("london", "paris", "berlin"), relays=2) as fleet:
        fleet.kill("paris/1")
        fleet.kill("london/1")
        del fleet.hosts["london/1"]
        os.rename(home := fleet.home("paris/1"), home + ".own")  # Its own disk, which `meshline fleet` can't reach.
        shutil.copytree(home + ".own", home)
        fleet.write()
        shutil.rmtree(home)
        os.rename(home + ".own", home)
        print(fleet.run("publish", must=False).strip())
        others = [fleet.processes[it] for it in ("london/0", "paris/0", "berlin/0", "berlin/1") if not CONTROL]
        [it.send_signal(signal.SIGSTOP) for it in others]
        fleet.launch("paris/1")
        loop.run(6)
        ready = fleet.admin("paris/1", "/readyz")
        urls = ",".join(f"http://{fleet.hosts[it]}:9400" for it in ("london/0", "paris/0", "paris/1"))
        done = subprocess.run(["node", os.path.abspath("examples/javascript/mint.mjs"), urls, "fleet/issuer.key", "london", "paris", "a.json", "b.json"], cwd=fleet.folder, stderr=subprocess.DEVNULL)
        edges = [] if done.returncode else [it["name"] for it in json.load(open(f"{fleet.folder}/a.json"))["edges"]]
        is_refused = not fleet.admin("paris/1", "/v1/directory") and fleet.admin("paris/1", "/v1/directory?any")
        return "london/1" in edges or not (edges or is_refused), f"paris/1 is {'ready' if ready else 'not ready'}; mint.mjs exited with {done.returncode} and named {edges}"


main({"stale": stale})
