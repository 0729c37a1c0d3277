"""Usage, from a checkout: expired_pages.py pages CASE [--control]. $JS is the package, if not the checkout's.
talks:   B has joined once and gone. After exp it is loaded again without storage, and sends at once (--control: B has never joined).
rings:   A rings beyond exp. Its credential is opened in a second tab (--control: it is not). Then B joins with a good token.
backlog: A stores 2,600 short messages, or with `big` 40 of 16 KB, and hangs up before B joins."""
from rig.clocks import *
def fleet(): return Fleet([site + " tcp=8443 web=ws://{ip}:8443" for site in ("london", "london", "paris", "paris")], cell=True)
def talks():
    f = fleet(); files = f.mint("--pages", "--valid-s", 10); f.mint_again(files[0], exp=int(time.time()) + 3600)
    a = Party(files[0])
    if not CONTROL: b = Party(files[1]); time.sleep(5); b.kill()
    time.sleep(12); runs = []
    for n in range(3):
        runs.append(b := Party(files[1])); b.say(f"x{n}"); b.ended(20)
    time.sleep(2)
    return bool(a.got()), f"A got {a.got()}, ended {a.ended()}; B: {[brief(it) for it in runs]}"
def rings():
    f = fleet(); files = f.mint("--pages", "--valid-s", 10); f.mint_again(files[1], exp=int(time.time()) + 3600)
    a = Party(files[0]); time.sleep(14)
    two = None if CONTROL else Party(files[0]); two and two.ended(20)
    b = Party(files[1]); b.say("hi"); time.sleep(8)
    return bool(a.ended() or a.saw("refused")), f"A: {brief(a)}; second tab: {two and brief(two)}; B: {brief(b)}"
def backlog():
    f = fleet(); files = f.mint("--pages"); a = Party(files[0]); big = "big" in WORDS
    want = [f"{n}:" + "x" * (16000 * big) for n in range(24 if big else 2600)]; step = 6 if big else 650
    for at in range(0, len(want), step):
        a.say(*want[at:at + step]); until(lambda: a.last("acked") >= at + step, 90, "acks")
    a.hang_up(); say("stored"); b = Party(files[1]); b.ended(200)
    return b.got() != want, f"B got {len(b.got())} of {len(want)}: {brief(b)}"
main(globals()[WORDS[1]])
