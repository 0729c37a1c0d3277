"""The operator denies A's user in an admitted call. What is B told? Control: the call is denied by its name. Add `pages` for the package under Node."""
from rig.clocks import *
def story():
    f = Fleet([site + " tcp=8443 web=ws://{ip}:8443" for site in ("london", "london", "paris", "paris")], cell=True)
    def one(k):
        files = f.mint(*["--pages"] * ("pages" in WORDS), "--users", f"alice{k}", f"bob{k}"); a, b = Party(files[0]), Party(files[1])
        a.say("hi"), until(lambda: a.last("acked"), 20, "an acknowledgement"), time.sleep(2)
        f.run("deny", *(["--call", json.load(open(files[0]))["call"]] if CONTROL else ["--user", f"alice{k}"])); a.ended(30), b.ended(30)
        say("A:", a.ended(), "| B:", b.ended(), "exit", b.process.wait(10)); return not b.saw("refused")
    out = [one(k) for k in range(3)]; return any(out), f"{sum(out)} of 3 other parties were not told of the denial"
main(story)
