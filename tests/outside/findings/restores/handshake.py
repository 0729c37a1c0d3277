"""A store loses power while its etcd is starting (it listens, and does not answer yet). Each proxy's TLS handshake with it then hangs for good.
Case flap: all three stores lose power, return, and lose it again as they start. Control: the second cut comes once they serve.
Case frozen: one store is paused for 12 s, and its machine is then reset. After it serves again, another store is stopped. Control: no pause."""
from net import *
WAIT = int(os.environ.get("WAIT", 60))
def flap(f, *names):
    f.power_off(*names); time.sleep(10); marks = {it: f.mark(it) for it in names}; f.power_on(*names)
    if CONTROL: need(f.serving(f.stores), "no return")
    else:
        need(until(lambda: sum("starting etcd" in f.log(it)[marks[it]:] for it in names) >= min(2, len(names)), 30, .01), "etcd did not start")
        time.sleep(float(os.environ.get("AFTER", .7)))
    say("second cut; serving:", [it for it in names if "INFO serving" in f.log(it)[marks[it]:]])
    f.power_off(*names); time.sleep(3); f.power_on(*names); need(f.serving(), "the cell did not return"); say("all serve"); time.sleep(10)
def judge(f, bodies, b):
    sender, receiver, began = f.join(f.mint()[0]), f.join(b), time.time(); sender.send(["new"])
    until(lambda: sender.told() and receiver.got() == bodies, WAIT)
    seen = f"after {time.time() - began:.0f} s: a new message acknowledged: {bool(sender.told())}; waiting mail collected: {len(receiver.got())} of 3; serving or ready: {[it for it in f.address if f.serves(it)]}"
    is_broken = not sender.told() or receiver.got() != bodies
    if is_broken:
        say(f.inside(f.relays[0], "ss -tnoi dport = :2379 | grep -o 'ESTAB.*\\|bytes_[a-z]*:[0-9]*\\|lastrcv:[0-9]*' | xargs | sed 's/ESTAB/\\n&/g'").stdout.decode())
        f.kill(f.relays[0]); f.start(f.relays[0]); say("after one proxy's restart:", bool(until(lambda: sender.told() and receiver.got() == bodies, 30)))
    return is_broken, seen
def all_three():
    with Net() as f:
        f.start_all(); mail = leave_mail(f); flap(f, *f.stores); return judge(f, *mail)
def one():
    with Net() as f:
        f.start_all(); mail = leave_mail(f); it = f.stores[2]
        CONTROL or f.signal(it, signal.SIGSTOP); time.sleep(12); f.power_off(it); time.sleep(3); f.power_on(it)
        need(f.serving(), "it did not return"); time.sleep(10); f.stop(f.stores[1]); time.sleep(3); return judge(f, *mail)
main({"flap": all_three, "frozen": one})
