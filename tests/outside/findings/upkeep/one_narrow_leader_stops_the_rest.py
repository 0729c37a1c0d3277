"""One relay, london's leader, exchanges only small datagrams (100 bytes) with everybody. All other relays are sound.
CASE: relays per site, and `in`, `out` or `both`. $D is another nft match. --control: that relay is cut off altogether."""
from rig.upkeep import *
def story(folder):
    shape,way=(CASE or "311,both").split(",")
    f=Fleet(folder)
    for s,c in zip(("london","paris","rome"),shape):
        for i in range(int(c)): f.add(f"{s}/{i}")
    f.write(); f.up(); time.sleep(7)
    v=next(n for n in f.relays() if any("leader" in k and x==1 for k,x in f.metrics(n).items())); a=f.hosts[v][0]
    drop="meta l4proto udp drop" if CONTROL else os.environ.get("D", "udp length > 108") + " drop"
    rules=f"ip daddr {a} {drop};"*(way!="out")+f"ip saddr {a} {drop};"*(way!="in")
    nft(f"table ip cut {{ chain input {{ type filter hook input priority 0; {rules} }}; }}"); time.sleep(7)
    rows={n:"" for n in f.relays() if n!=v}; calls=[]; far="paris" if len(shape)>1 else "london"
    for k in range(40):
        for n in rows: rows[n]+=".X"[not f.serves(n)]
        if k%5==0: calls.append([Party(x) for x in f.mint(f"c{k}",*[far if k%2 else "london"]*2)])
        time.sleep(.4)
    time.sleep(8)
    say("calls within london, then within paris",[[(e[0].get("reason") or e[0]["edge"]) if (e:=a.saw("admitted","refused")) else "none" for a,b in calls[k::2]] for k in (0,1)])
    bad={n:round(100*r.count("X")/len(r)) for n,r in rows.items() if "X" in r}
    return bad,f"sound relays that are not ready, % of the time: {bad}"
main(story)
