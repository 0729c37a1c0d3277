"""How a call is said to have ended. Usage: reasons.py CASE [pages] [--control]. With `pages` the unchanged package runs under Node, and otherwise `connect`.
asleep:   B is stopped for 65 s (control: 40 s), as on a locked phone. A says goodbye meanwhile.
new-tab:  A hangs up. B ends settled, and is then opened in a new tab (control: with its storage).
repeat:   B is handed a message, and ends settled. A new tab, 5 s later, is handed it again (control: B has its storage).
held:     a tab with an unsent message and an expired token, after another tab has run (control: the token is good)."""
from rig.clocks import *
from mile import Mile
CASE, PAGES = WORDS[0], ["--pages"] * ("pages" in WORDS)
def asleep(f):
    files = f.mint(*PAGES); m = Mile(files[1], ms=20); a, b = Party(files[0], state=True), Party(files[1], state=True)
    a.say("hi"), until(lambda: a.last("acked"), 20, "an acknowledgement"), time.sleep(1)
    b.pause(), m.out(999), time.sleep(5), a.say("bye"), until(lambda: a.last("acked") == 2, 20, "acked"), a.hang_up(), time.sleep(33 if CONTROL else 58)
    m.reset(), b.wake()
    ends = [b.ended(40)]; say(brief(b))
    for _ in range(2): time.sleep(1), ends.append((b := Party(files[1], state=True)).ended(40))
    return any(it["reason"] == "lost" and it["settled"] for it in ends), f"A ended {a.ended()}; B's runs ended {ends}"
def new_tab(f):
    files = f.mint(*PAGES); a, b = Party(files[0], state=True), Party(files[1], state=True)
    a.say("hi"), until(lambda: a.last("acked"), 20, "an acknowledgement"), time.sleep(1), a.hang_up(), b.ended(30), time.sleep(2)
    again = [Party(file, state=CONTROL).ended(30)["reason"] for file in files]; first = [a.ended()["reason"], b.ended()["reason"]]
    return again != first, f"A and B ended {first}, and then {again}"
def repeat(f):
    def one(k):
        files = f.mint(*PAGES); [Mile(file, ms=(40, 70, 100)[k % 3]) for file in files]; a, b = Party(files[0], state=True), Party(files[1], state=True)
        a.say("hi"), until(lambda: a.last("acked"), 20, "an acknowledgement"), time.sleep(1)
        a.say("1", "2", "3"), time.sleep(k * .02), b.tell(hangup=True), a.ended(40), b.ended(40), time.sleep(5)
        c = Party(files[1], state=CONTROL); c.ended(30); say(k, a.last("acked"), b.got(), b.ended(), c.got())
        return b.ended()["settled"] and bool(set(b.got()) & set(c.got()))
    out = together(one, range(15)); return any(out), f"{sum(out)} of 15 calls"
def held(f):
    files = f.mint(*PAGES, "--valid-s", 3600 if CONTROL else 22); m = Mile(files[1]); b = Party(files[1], state=True)
    b.say("b1"), until(lambda: b.last("acked"), 9, "b1"), m.out(999), b.say("unsent"), time.sleep(.5), b.kill(), m.reset()
    other = Party(files[1]); other.say("b2"), until(lambda: other.last("acked"), 9, "b2"), other.kill()
    a = Party(files[0]); a.say("mail"), until(lambda: a.last("acked"), 20, "an acknowledgement"), a.hang_up(), time.sleep(20)
    runs = []
    for _ in range(4): runs.append(b := Party(files[1], state=True)), b.ended(30), time.sleep(1)
    return not any(it.got() for it in runs), f"four loads: {[(it.got(), it.ended()) for it in runs]}"
main(lambda: globals()[CASE.replace("-", "_")](Fleet([site + " tcp=8443 web=ws://{ip}:8443" for site in ("london", "london", "paris", "paris")], cell=True)))
