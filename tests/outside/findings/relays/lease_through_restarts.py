#!/usr/bin/env python3
"""Two relays of seven are cut off from the rest, and one of the two is killed and started again at once: `once`, or in a `loop`.
A user is denied meanwhile, and then calls at the other. The control has the cut and no restart."""
from rig.relays import *
def story():
    f = Fleet(["london", "paris"] + ["berlin"] * 3 + ["dublin"] * 2, start=False); few = ["london/0", "paris/0"]
    for x in few:  # On loopback their own HTTP requests can't be told from the operator's, so this stands for that part of the cut.
        path = f.folder(x) + "/relay.toml"; text = re.sub(r"(?ms)^seeds = \[.*?\]\n", "", open(path).read()); open(path, "w").write(text)
    f.start_all(); time.sleep(6); stop = []
    files = f.mint("paris", "paris", "--users", "mallory", "eve")
    def restarts():
        while not stop:
            f.kill("london/0"); time.sleep(float(os.environ.get("GAP", 0))); f.start("london/0")
            if "once" in WORDS: return
            time.sleep(1.5)
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input="table inet http { chain it { type filter hook input priority 0;\nip daddr {%s} tcp dport 9400 reject with tcp reset\n}\n}\n" % ",".join(f.ip[x] for x in few))
    if not CONTROL: threading.Thread(target=restarts, daemon=True).start(); time.sleep(float(os.environ.get("AHEAD", 1)))
    f.cut(few, [x for x in f.ip if x not in few]); at = time.time()
    say(f.run("deny", "--user", "mallory", "--user", "eve").strip()); say(f"deny returned {time.time() - at:.1f} s after the cut")
    time.sleep(float(os.environ.get("WAIT", 10)))
    for file in files:  # These users are behind the same cut.
        it = json.load(open(file)); it["edges"] = [e for e in it["edges"] if e["name"] in few]; json.dump(it, open(file, "w"))
    a, b = map(Party, files); a.other, b.other = b, a; time.sleep(6); stop.append(1); a.show(), b.show()
    return a.got("admitted"), f"the denied users' new call was {'admitted' if a.got('admitted') else 'not admitted'}, and {len(b.heard[0])} packets were heard"
main(story)
