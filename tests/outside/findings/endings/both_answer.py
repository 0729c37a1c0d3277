"""Usage: both_answer.py pages [cell] [--control]. Two pages whose listeners answer each question (`call.send` in the listener). Each sends questions for as long as `!call.isFull`.
Control: they ask only three."""
from rig.clocks import *
def story():
    f = Fleet([s + " tcp=8443 web=ws://{ip}:8443" for s in ("london", "london", "paris", "paris")], cell="cell" in WORDS)
    runs = [spawn(os.path.dirname(os.path.abspath(__file__)) + "/answerer.mjs", os.environ.get("JS", os.getcwd() + "/clients/js"), it, 3 if CONTROL else 999, program="node", stdout=subprocess.PIPE) for it in f.mint("--pages")]
    out = [json.loads(it.stdout.read()) for it in runs]; return any(it["answers"] < it["asked"] for it in out), str(out)
main(story)
