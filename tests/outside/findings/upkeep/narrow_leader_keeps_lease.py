"""Only small datagrams pass between london's leader and every other relay, and its admin port is out of reach. A user is denied.
CASE is the relays per site, and the largest UDP payload: 22,48. With `,in` the limit is only towards that relay.
REST=V0_2_0 runs the others on that version. With --control nothing passes."""
from rig.upkeep import *
def story(folder):
    shape,most,*rest=(CASE or "22,48,in").split(",")
    f=Fleet(folder)
    for s,c in zip(("london","paris","rome"),shape):
        for i in range(int(c)): f.add(f"{s}/{i}")
    f.write()
    for n in f.relays():
        c=f.config(n); c.write_text("".join(l for l in c.read_text().splitlines(True) if not l.startswith("seeds")))
    f.start("london/0"); f.up(program=os.environ.get(os.environ.get("REST","MESHLINE"))); time.sleep(7)
    v=next(n for n in f.relays() if any("leader" in k and x==1 for k,x in f.metrics(n).items()))
    files=[f.mint(f"new{i}","london","london","--users","mallory","bob") for i in range(8)]
    near,far=", ".join(f.hosts[n][0] for n in f.relays() if n!=v),f.hosts[v][0]
    drop="drop" if CONTROL else f"udp length > {int(most)+8} drop"
    rules=f"ip saddr {{ {near} }} ip daddr {far} {drop}; ip daddr {far} meta l4proto tcp drop;"
    if not rest: rules+=f"ip saddr {far} ip daddr {{ {near} }} {drop};"
    nft(f"table ip cut {{ chain input {{ type filter hook input priority 0; {rules} }}; }}")
    d=f.run("deny","--user","mallory"); say(v,d.said); need("start no calls" in d.said,d.said); time.sleep(5)
    # The callers are near that relay: they reach no other.
    nft(f"table ip near {{ chain input {{ type filter hook input priority 0; ip saddr 127.0.0.1 ip daddr {{ {near} }} meta l4proto udp drop; }}; }}")
    a,b=map(Party,files[0]); until(lambda:a.saw("admitted","refused"),20); a.speak(); time.sleep(3)
    return a.saw("admitted"),f"`deny` vouched, and the user gets {a.saw('admitted','refused')}; the other party hears {len(b.heard)} packets"
main(story)
