"""SHAPE,KIND[,ring]. London's relays lose paths between themselves; every relay keeps its paths to the other sites.
KIND `pair`: only london/0 and london/1 can't reach each other. `lan`: no two can. `halves`: even from odd. `from0`/`to0`: one way only, between london/0 and its siblings.
`ring`: each site has links only to the two beside it (`link_mbps = 0`). --control: no cut."""
from rig.upkeep import *
import re
def story(folder):
    shape,kind,*ring=(CASE or "333,lan").split(",")
    f=Fleet(folder); S=("london","paris","amsterdam","rome","madrid","dublin","frankfurt","stockholm")[:len(shape)]
    for s,c in zip(S,shape):
        for i in range(int(c)): f.add(f"{s}/{i}")
    f.write()
    if ring:
        def ed(t):
            t=re.sub(r"(?m)^link_mbps = .*","link_mbps = 0",t)
            return t+"".join(f'\n[[link]]\nbetween = ["{S[i-1]}", "{s}"]\nmbps = 1000\n' for i,s in enumerate(S))
        f.edit(ed)
    f.up()
    if ring: f.run("publish","--wait")
    time.sleep(7); ip=lambda n:f.hosts[n][0]
    L=[n for n in f.relays() if n.startswith("london")]; J=lambda x:",".join(map(ip,x))
    cuts={"pair":[(L[:2],L[:2])],"lan":[(L,L)],"halves":[(L[::2],L[1::2]),(L[1::2],L[::2])],"from0":[(L[:1],L[1:])],"to0":[(L[1:],L[:1])]}[kind]
    if not CONTROL: nft("table ip cut { chain input { type filter hook input priority 0; %s }; }"%"".join("ip saddr { %s } ip daddr { %s } meta l4proto udp drop;"%(J(a),J(b)) for a,b in cuts))
    time.sleep(7); rows={n:"" for n in f.relays()}; calls=[]
    for k in range(80):
        for n in rows: rows[n]+=".X"[not f.serves(n)]
        if k%8==0: calls.append([Party(x) for x in f.mint(f"c{k}","london","london" if k%16 else "paris")]); calls[-1][0].t=time.time()-BEGAN
        time.sleep(.3)
    time.sleep(5)
    for n,r in rows.items():
        if "X" in r: say(n,r)
    for k in (0,1): say(("to paris","local")[k],[f"{e[0].get('reason') or e[0]['edge']} {e[0]['at']-a.t:.1f}" if (e:=a.saw("admitted","refused")) else "none" for a,b in calls[k::2]])
    bad={n:round(100*r.count("X")/len(r)) for n,r in rows.items() if "X" in r}
    return bad,f"not ready, % of the time: {bad}"
main(story)
