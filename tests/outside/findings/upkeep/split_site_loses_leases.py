"""SHAPE,KIND. London's relays lose paths between themselves; every relay keeps its paths to the other sites.
KIND `pair`: only london/0 (the leader) and london/1 can't reach each other. `lan`: no two of london's can. --control: no cut."""
from rig.upkeep import *
def story(folder):
    shape,kind=(CASE or "333,lan").split(",")
    f=Fleet(folder)
    for s,c in zip(("london","paris","amsterdam","rome","madrid"),shape):
        for i in range(int(c)): f.add(f"{s}/{i}")
    f.write(); f.up(); time.sleep(7); ip=lambda n:f.hosts[n][0]
    L=[n for n in f.relays() if n.startswith("london")]
    say("leaders",[n for n in f.relays() if any("leader" in k and v==1 for k,v in f.metrics(n).items())])
    C=",".join(map(ip,L[:2] if kind=="pair" else L))
    if not CONTROL: nft("table ip cut { chain input { type filter hook input priority 0; ip saddr { %s } ip daddr { %s } meta l4proto udp drop; }; }"%(C,C))
    time.sleep(7); rows={n:"" for n in f.relays()}; calls=[]
    for k in range(80):
        for n in rows: rows[n]+=".X"[not f.serves(n)]
        if k%4==0: calls.append([Party(x) for x in f.mint(f"c{k}","london","london" if k%8 else "paris")]); calls[-1][0].t=time.time()-BEGAN
        time.sleep(.3)
    time.sleep(8)
    for n,r in rows.items():
        if "X" in r: say(n,r)
    for k in (0,1): say(("to paris","local")[k],[f"{e[0].get('reason') or e[0]['edge']} {e[0]['at']-a.t:.1f}" if (e:=a.saw("admitted","refused")) else "none" for a,b in calls[k::2]])
    bad={n:round(100*r.count("X")/len(r)) for n,r in rows.items() if "X" in r}
    return bad,f"not ready, % of the time: {bad}"
main(story)
