"""A cell is far beyond its quota (quota_mib was lowered) and restarted. Control: the quota is not lowered."""
from two_versions import *
def full():
    with Fleet() as f:
        f.start(*f.address); need(f.serving(), "no start"); time.sleep(2.1); mails = [leave_mail(f) for _ in range(4)]
        used = lambda: f.report(f.leader())["store_status"]["used_bytes"]
        senders, deadline = [f.join(f.mint()[0]) for _ in range(30)], time.time() + 90; sent = [0] * 30
        while used() < 20 << 20:
            need(time.time() < deadline, "the cell did not fill")
            for n, sender in enumerate(senders):
                if sent[n] - sender.told() < 4: sender.send(["x" * 16_000] * 2); sent[n] += 2
            time.sleep(0.2)
        for sender in senders: sender.kill()
        def restart(quota):
            for name in f.stores: f.configure(name, quota_mib=quota)
            f.kill(*f.stores); f.start(*f.stores); need(f.serving(), "does not serve"); time.sleep(3)
        def look(what, mail):
            r = f.join(mail[1])
            until(lambda: r.got() == mail[0], 8); say(what, len(r.got()), r.errors(), r.hang_up(4)); r.kill(); return len(r.got())
        restart(1024 if CONTROL else 1); restart(1024 if CONTROL else 1); say(f.etcd(f.stores[0], "maintenance/alarm", action="GET").get("alarms"))
        look("a receiver:", mails[0]); look("another:", mails[1])
        roll(f, f.relays); got = look("after the proxies' restart:", mails[2])
        restart(1024); time.sleep(5); look("quota raised, untried call:", mails[3]); look("quota raised, tried call:", mails[2])
        return got != 3, f"collected while full: {got}"
main({"full": full})
