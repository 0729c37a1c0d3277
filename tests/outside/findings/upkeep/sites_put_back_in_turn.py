"""paris and then oslo are taken out of `hosts`, and put back in that order, with a `meshline fleet` after each step. Nothing is published.
--control: they are put back in the opposite order."""
from rig.upkeep import *
import tomllib
def story(folder):
    f=Fleet(folder)
    for n in ("london/0","paris/0","rome/0","madrid/0","oslo/0"): f.add(n)
    f.write(); f.edit(lambda t:t+'\n[[link]]\nbetween = ["paris", "oslo"]\nmbps = 20\n'); f.up(); f.run("publish")
    def facts():
        t=tomllib.loads((f.out/"directory.toml").read_text())
        return t.get("link"),next((s["id"],s["neighbours"]) for s in t["site"] if s["name"]=="oslo")
    was,full,gone=facts(),dict(f.hosts),["paris/0","oslo/0"]
    for g in gone: del f.hosts[g]; f.write()
    for g in gone[::-1] if CONTROL else gone: f.hosts={k:v for k,v in full.items() if k in f.hosts or k==g}; d=f.write()
    say(f.run("publish").said); now=facts()
    return was[0]!=now[0] or "paris" not in now[1][1],f"the link and oslo's neighbours were {was}, and are {now}"
main(story)
