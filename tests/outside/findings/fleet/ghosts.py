"""Hosts join and are never started. Each voter is then restarted in turn. Usage: ghosts.py restart LONDON PARIS"""
from rig.operators import *
def restart(f):
    f.write(["127.0.1.1 london", "127.0.1.2 london", "127.0.1.3 paris"], *OPTIONS)
    f.up()
    voters, r = list(f.running), f.enrol(*OPTIONS)
    for n, site in enumerate(["london"] * int(sys.argv[2]) + ["paris"] * int(sys.argv[3])):
        f.join(r, f"127.0.2.{n + 1} {site}")
    time.sleep(5)
    for name in voters:
        f.stop(name); f.start(name)
        if not until(lambda: f.is_ready(name), 30):
            said = f.run("status", must=False, quiet=True).stdout
            return True, f"{name} is not back: " + " | ".join(l for l in said.splitlines() if "unknown" not in l)
    return False, "all came back"
main(restart)
