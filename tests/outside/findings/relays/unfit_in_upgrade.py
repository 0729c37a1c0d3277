#!/usr/bin/env python3
"""London has 8 relays, and only its leader is upgraded. It loses the gateways. The control upgrades all (`old`: none)."""
from mixed import *
def story():
    f = Mixed(["london"] * 8 + ["paris"] * 2, NEW if CONTROL else OLD)
    top = f.leader("london")
    gateways = [it for it in f.at("london") if any("paris" in t["peer"] for t in f.ask(it)["trunks"])]
    rest = [it for it in f.at("london") if it not in gateways]
    def mint(b):
        while True:
            files = f.mint("london", b)
            edges = [json.load(open(it))["edges"][0]["name"] for it in files]
            if edges[0] in rest and edges[1] not in gateways: return files
    files = [mint(b) for b in ["london", "paris"] * 4]
    f.replace(top, OLD if "old" in WORDS else NEW), time.sleep(8)
    if f.leaders("london") != [top] or top in gateways: raise SetUp("another leads")
    f.cut([top], gateways), time.sleep(6)
    calls = []
    for it in files:
        calls.append(pair(it, False)), time.sleep(1); say("leaders", f.leaders("london"))
    until(lambda: all(it.got("admitted", "refused") for it in calls), 12)
    say(top, gateways, said := [outcome(it) for it in calls])
    return any(it != "admitted" for it, _ in said[::2]), f"leaders {f.leaders('london')}, inside London {said[::2]}, to Paris {said[1::2]}"
main(story)
