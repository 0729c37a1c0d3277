"""Three relays run. The operator gives two of them new hosts (address and admin URL) in directory.toml, and publishes before those run.
--control: only one."""
from rig.upkeep import *
def story(folder):
    f=Fleet(folder)
    for n in ("london/0","paris/0","rome/0"): f.add(n)
    f.write(); f.up(); time.sleep(6)
    a,b=f.call("old","paris","rome"); time.sleep(2); since=time.time()
    for i,n in enumerate(["paris/0","rome/0"][:1 if CONTROL else 2]):
        f.edit(lambda t:t.replace(f.hosts[n][0]+":",f"{f.network}.{77+i}:"))
    d=f.run("publish",check=False); say(d.returncode,d.said); time.sleep(6)
    ready=[n for n in f.relays() if f.serves(n)]
    say("ready",ready,"gap",a.gap(since),[f.get(n,"/v1/directory")[1][21:30] for n in f.relays()])
    if not CONTROL:
        e=f.run("deny","--user","m",check=False); say("deny",e.returncode,e.said)
    return not ready,f"publish exits with {d.returncode}, ready: {ready}"
main(story)
