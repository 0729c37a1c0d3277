"""Stores and proxies are killed, paused, emptied (one at a time) and switched between $V0_2_0 and $MESHLINE (unless --pure) under ringing calls. No loss may be told. SEED picks the faults.
Only a cold start of two versions may end in doubt. All acknowledged mail must still come, and a renewal must end the doubt. A new fleet then goes on."""
from rig.stores import *
def chaos():
    dice, end = random.Random(os.environ.get("SEED", "1")), time.time() + int(os.environ.get("FOR", 170))
    while not (outcome := one_fleet(dice, end))[0] and time.time() < end: say(outcome[1])
    return outcome
def one_fleet(dice, end):
    before, mix, may_doubt = os.environ.get("V0_2_0"), "--pure" not in sys.argv, False
    with Fleet(store_keys={"election_ms": 300}) as fleet:
        def start(*names):
            for name in names: fleet.start(name, program=dice.choice([before, None]) if mix else None)
        # A released store can't say that its disk is new, so a cell that two versions found begins in doubt.
        start(*fleet.relays); fleet.start(*fleet.stores, program=dice.choice([before, None]) if mix else None); need(fleet.serving(), "no fleet"); time.sleep(2.5)
        calls = [fleet.mint() for _ in range(6)]
        senders, sent, stop = [fleet.join(a, state=True) for a, _ in calls], [0] * 6, []
        def talk():
            while not stop:
                for n, it in enumerate(senders):
                    if sent[n] - it.told() < 3: sent[n] += 1; it.send([f"m{sent[n]}"])
                time.sleep(0.2)
        threading.Thread(target=talk, daemon=True).start()
        if "--long" in sys.argv: fill(fleet, fleet.leader(), 11000)
        while time.time() < end and not may_doubt:
            fault, one = dice.choice(["one", "two", "all", "empty", "all+empty", "stutter", "pause", "proxy", "empty+cut", "old"]), dice.choice(fleet.stores)
            if fault in ("one", "empty", "empty+cut"): down = [one]
            elif fault == "two": down = dice.sample(fleet.stores, 2)
            elif fault == "proxy": down = [dice.choice(fleet.relays)]
            elif fault == "pause": down = []; fleet.signal(one, signal.SIGSTOP); time.sleep(dice.uniform(1, 5)); fleet.signal(one, signal.SIGCONT)
            else: down = fleet.stores
            fleet.kill(*down)
            if "empty" in fault: shutil.rmtree(fleet.data(one))
            if fault == "old":
                spare = fleet.home(one) / "spare"
                if spare.exists(): shutil.rmtree(fleet.data(one)); spare.rename(fleet.data(one))
                else: subprocess.run(["cp", "-a", "--sparse=always", fleet.data(one), spare])
            start(*down)
            if fault in ("stutter", "empty+cut"):
                time.sleep(dice.uniform(0.1, 2)); fleet.kill(*fleet.stores); start(*fleet.stores)
            began = time.time(); up = fleet.serving(None, 70)
            told = [name for name in fleet.address if re.search("may have lost mail|were replaced", fleet.log(name))]
            say(fault, one, f"{time.time() - began:.1f}", told)
            may_doubt = mix and (len(down) > 1 or fault == "empty+cut")
            if not up or told and not may_doubt:
                for name in fleet.stores: say(name, fleet.report(name), *[line[11:220] for line in fleet.log(name).splitlines() if not line.startswith("{")][-14:], sep="\n   ")
                return True, f"after {fault}: up={up}, told={told}"
            time.sleep(dice.uniform(0, 2))
        stop.append(1); time.sleep(0.5)
        if may_doubt:
            # Only new relays know a renewed number.
            for name in fleet.relays: fleet.kill(name); fleet.start(name); need(fleet.serving(), f"{name} did not return")
            time.sleep(12); fleet.renew()  # A check ends within 10 s.
        else: until(lambda: [it.told() for it in senders] == sent, 30)
        acked = [it.told() for it in senders]
        for it in senders: it.kill()
        results = [collect(fleet, [f"m{k + 1}" for k in range(n)], b, 30) for n, (_, b) in zip(sent, calls)]
        if may_doubt: is_broken = any(it[0] < n for it, n in zip(results, acked)) or collect(fleet, *leave_mail(fleet)) != (3, [], True)
        else: is_broken = results != [(n, [], True) for n in sent]
        return is_broken, f"sent {sent}, acked {acked}, {results}; aside {[str(it) for it in fleet.out.glob('*/data/aside/*')]}"
main({"chaos": chaos})
