"""Whom does a record blame? The overlay is sound throughout, but for the restarts in `restart` and `twice`.
gives-up: B's downlink dies. A hangs up 2 s later, and B 6 s after that. Control: A stays.
muted: A is muted. B's downlink dies, and B hangs up after 6 s. Control: A speaks.
uplink: A's uplink dies. B hangs up after 6 s, and A's uplink then returns. Control: it returns 2 s before.
restart: a rolling restart by the runbook. Later B's downlink is dead for 3 s. Control: no restart.
twice: B is offline when A hangs up. The relays at london restart in turn. B returns and ends. Control: no restart.
"""
from rig.upkeep import *
from rig import call_records

def story(folder):
    fleet = Fleet(folder)
    for name in ("london/0", "london/1", "paris/0", "paris/1"): fleet.add(name)
    fleet.write(); fleet.up(); time.sleep(3)
    names = [f"call-{n}" for n in range(8 if CASE == "twice" else 4)]
    calls = [fleet.call(it) for it in names]; time.sleep(4)
    relays = "{ %s }" % ", ".join(it[0] for it in fleet.hosts.values())
    def ports(side):
        pids = [f"pid={it[side].process.pid}," for it in calls]
        return "{ %s }" % ", ".join({line.split()[3].rsplit(":")[-1] for line in subprocess.getoutput("ss -Huanp").splitlines() if any(it in line for it in pids)})
    def cut(rule): nft(f"table inet cut {{ chain it {{ type filter hook input priority 0;\n{rule} drop\n}}\n}}\n")
    def down(): cut(f"ip saddr {relays} ip daddr != {relays} udp dport {ports(1)}")
    def heal(): nft("delete table inet cut\n")
    def hang_up(side): [it[side].write(hangup=True) for it in calls]
    def roll(which):
        for name in which * (not CONTROL): fleet.stop(name); fleet.up(name); time.sleep(5)
    wanted = {"last-mile": "a" if CASE == "uplink" else "b"}
    if CASE == "gives-up":
        down(); time.sleep(2); CONTROL or hang_up(0); time.sleep(6); hang_up(1); time.sleep(1); heal()
    elif CASE == "muted":
        if not CONTROL: [setattr(a, "port", 9) for a, _ in calls]
        time.sleep(2); down(); time.sleep(6); hang_up(1); time.sleep(1); heal()
    elif CASE == "uplink":
        cut(f"ip daddr {relays} ip saddr != {relays} udp sport {ports(0)}"); time.sleep(6)
        if CONTROL: heal(); time.sleep(3)
        hang_up(1); time.sleep(1); CONTROL or heal()
    elif CASE == "restart":
        roll(fleet.relays()); time.sleep(3); down(); time.sleep(3); heal(); time.sleep(4); hang_up(1)
    elif CASE == "twice":
        [os.kill(b.process.pid, signal.SIGSTOP) for _, b in calls]; hang_up(0); time.sleep(1)
        for name in ["london/0", "london/1"][:1] * (not CONTROL): fleet.stop(name); fleet.up(name)
        time.sleep(1); [os.kill(b.process.pid, signal.SIGCONT) for _, b in calls]; time.sleep(100)
        records = call_records.ended(folder)
        return len(records) != len(names), f"{len(names)} calls have {len(records)} whole records"
    records = lambda: [json.loads(fleet.run("trace", it, "--json", check=False).stdout or "null") for it in names]
    until(lambda: all(isinstance(it, dict) and len(it.get("parties", [])) == 2 for it in records()), 40)
    found = [it for it in records() if isinstance(it, dict)]; need(found, "no record"); print(json.dumps(found[0]))
    return any(it["blame"] == "overlay" for it in found), f"it was {wanted}; (blame, is_hit): {[(it['blame'], it['is_hit']) for it in found]}"
main(story)
