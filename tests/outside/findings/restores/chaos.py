"""Stores and proxies are killed, paused, emptied (one at a time) and switched between $RELEASED and $MESHLINE (unless --pure) under ringing calls. No loss may be told. SEED picks the faults.
A cold start of two versions ends in doubt, so those have one host down at a time."""
from rig import *
def chaos():
    dice, before = random.Random(os.environ.get("SEED", "1")), os.environ.get("RELEASED")
    mix = "--pure" not in sys.argv
    with Fleet(store_keys={"election_ms": 300}) as fleet:
        def start(*names):
            for name in names: fleet.start(name, program=dice.choice([before, None]) if mix else None)
        start(*fleet.address); need(fleet.serving(), "no fleet"); time.sleep(2.5)
        calls = [fleet.mint() for _ in range(6)]
        senders, sent, stop = [fleet.join(a, state=True) for a, _ in calls], [0] * 6, []
        def talk():
            while not stop:
                for n, it in enumerate(senders):
                    if sent[n] - it.told() < 3: sent[n] += 1; it.send([f"m{sent[n]}"])
                time.sleep(0.2)
        threading.Thread(target=talk, daemon=True).start()
        if "--long" in sys.argv: fill(fleet, fleet.leader(), 11000)
        end, slow = time.time() + int(os.environ.get("FOR", 170)), []
        while time.time() < end:
            fault, one = dice.choice(["one", "empty", "pause", "proxy"] if mix else ["one", "two", "all", "empty", "all+empty", "stutter", "pause", "proxy", "empty+cut", "old"]), dice.choice(fleet.stores)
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
            if not up or told:
                for name in fleet.stores: say(name, fleet.report(name), *[line[11:220] for line in fleet.log(name).splitlines() if not line.startswith("{")][-14:], sep="\n   ")
                return True, f"after {fault}: up={up}, told={told}"
            time.sleep(dice.uniform(0, 2))
        stop.append(1); time.sleep(0.5)
        until(lambda: [it.told() for it in senders] == sent, 30)
        acked = [it.told() for it in senders]
        for it in senders: it.kill()
        results = [collect(fleet, [f"m{k + 1}" for k in range(n)], b, 30) for n, (_, b) in zip(sent, calls)]
        return results != [(n, [], True) for n in sent], f"sent {sent}, acked {acked}, {results}; aside {[str(it) for it in fleet.out.glob('*/data/aside/*')]}"
main({"chaos": chaos})
