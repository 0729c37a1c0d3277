"""London has 8 relays, Paris 3, and with `three` Berlin 3. Eight calls London-Paris run. Cases:
split:  two London relays that are no gateways to Paris lose the rest of London, but no other site (--control: no cut).
        With `narrow` the link is no mesh, so that it has only four gateways, and the calls are watched for 10 s more.
leader: London's leader loses only the gateways to Paris.
churn:  London's leader is paused or restarted, several times."""
import time, signal
from rig.relays import *
def narrow(directory: str) -> str:
    return directory.replace("link_mbps = 1000.0", "link_mbps = 100.0")
def story():
    fleet = Fleet(["london"] * 8 + ["paris"] * 3 + ["berlin"] * 3 * ("three" in WORDS), edit=narrow if "narrow" in WORDS else None)
    time.sleep(4)
    L = fleet.at("london"); leader = fleet.leader("london")
    say(leader, {n: len(fleet.ask(n)["trunks"]) for n in L})
    gw = [n for n in L if "paris/" in json.dumps([t for t in fleet.ask(n)["trunks"]])]
    if len(gw) > 4: gw = sorted([n for n in gw if n != leader], key=lambda n: -json.dumps(fleet.ask(n)["trunks"]).count("paris/"))[:4]
    say("gateways", gw)
    calls, pair = [], set([n for n in L if n not in gw][:2])
    for _ in range(300 * ("both" in WORDS)):  # Only calls whose edge and standby will both be cut off.
        files = fleet.mint("london", "paris")
        if len(calls) < 4 and {it["name"] for it in json.load(open(files[0]))["edges"][:2]} == pair:
            a, b = map(Party, files); a.other, b.other = b, a; calls.append((a, b))
        if len(calls) == 4: break
    calls += [fleet.call("london", "paris") for _ in range(8 - len(calls))]
    until(lambda: all(p.got("admitted") for c in calls for p in c), 20, "admission"); time.sleep(3)
    edges = [c[0].edge() for c in calls]; t = time.time(); few = []
    if CONTROL: pass
    elif WORDS[0] == "split":
        few = [n for n in L if n not in gw][:2] if "low" in WORDS else [n for n in L if n not in gw][-2:]
        say("cut", few); fleet.cut(few, [n for n in L if n not in few])
    elif WORDS[0] == "leader":
        few = [leader]; fleet.cut(few, [n for n in gw if n != leader])
    else:
        for how in (0.5, 1.5, 0, 4, 0):
            leader = until(lambda: next((n for n in L if (fleet.ask(n) or {}).get("leader")), None), 5)
            if how: fleet.signal(leader, signal.SIGSTOP); time.sleep(how); fleet.signal(leader, signal.SIGCONT)
            else: fleet.kill(leader); fleet.start(leader)
            time.sleep(4)
    time.sleep(15 if "narrow" in WORDS else 5)
    new = [fleet.call("london", "paris") for _ in range(4)] + [fleet.call("paris", "paris") for _ in range(2)]; time.sleep(10)
    gaps = [(e, a.got('admitted')[0].get('standby'), a.edge(), a.gap(t), b.gap(t), round(min(a.hears(t), b.hears(t)) / (time.time() - t) / 50, 2)) for e, (a, b) in zip(edges, calls)]
    if WORDS[0] == "split":
        mine = [g for g in gaps if g[0] in few]
        return any(max(g[3:5]) > 5 for g in gaps), f"calls whose edge was cut off (edge, standby, edge after, gap heard by A, by B, share): {mine}; longest gap of the others: {max(max(g[3:5]) for g in gaps if g not in mine)}"
    said = [[e.get("reason") or e["edge"] for e in a.got("admitted", "refused")] for a, _ in new]
    unready = [n for n in fleet.ip if fleet.get(n, "/readyz") is None]
    return any(max(g[3:5]) > 1 for g in gaps) or any(n.startswith("paris") for n in unready), f"edge, standby, edge after, gaps, share heard: {gaps}; new calls (4 London-Paris, 2 Paris-Paris): {said}; not ready: {unready}"
main(story)
