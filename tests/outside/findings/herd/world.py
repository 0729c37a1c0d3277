"""Runs one scenario at peak load, in the lab or the simulator, and prints one line.

    world.py WORLD TRIGGER [key=value ...]

worlds    herd (two edges, a link, two ways round), transit (two edges and two relays between them), site (one site)
triggers  joined by +: none, halve, kill, stall:WHO:MS[:TIMES:EVERY_S[:AFTER_S]], where WHO is all, a site, or a relay
keys      see DEFAULTS. `slow`, `x` and `trace` need trace.patch.
"""
import json
import os
import shutil
import subprocess
import sys
import tempfile

DEFAULTS = dict(calls=1200, client="library", video=0.0, relays=1, lanes=1, own=0, seed=1, sim=0.0, after=12, at=10.0,
                slow="", x="", trace=0, pin="", out="", rtt=70, jitter=0, round=0, ramp=4.0, queue=100)


def scenario(world, triggers, o):
    sites = {
        "herd": {"london": o["relays"], "new-york": o["relays"], "dublin": 1, "boston": 1},
        "transit": {"london": o["relays"], "new-york": o["relays"], "dublin": 2, "boston": 1},
        "site": {"london": o["relays"], "boston": 1},
    }[world]
    links = {
        "herd": [("london", "new-york", o["rtt"])] + [(e, w, o["rtt"] // 2 + 5) for e in ("london", "new-york") for w in ("dublin", "boston")],
        "transit": [("london", "new-york", 0)] + [(e, "dublin", o["rtt"]) for e in ("london", "new-york")]
        + [(e, "boston", o["round"]) for e in ("london", "new-york")],
        "site": [("london", "boston", 20)],
    }[world]
    text = (f"seed = {o['seed']}\nduration_s = {o['at'] + o['after']}\n[world]\nsites = {list(sites)}\nrelays_per_site = 1\n"
            f"lanes = {o['lanes']}\nrelay_mbps = 25000\nlink_mbps = 25000\nstores = [['boston']]\njitter_ms = {o['jitter']}\n"
            f"queue_ms = {o['queue']}\n")
    text += f"host_scale = {o['sim']}\n" if o["sim"] > 0 else ""
    for a, b, rtt in links:
        text += f"[[world.link]]\nbetween = ['{a}', '{b}']\n" + (f"rtt_ms = {rtt}\n" if rtt else "mbps = 0\n")
    for name, relays in sites.items():
        text += f"[[world.site]]\nname = '{name}'\nrelays = {relays}\n"
    groups = [("london", "london" if world == "site" else "new-york", o["calls"])]
    groups += [(it, it, o["own"]) for it in ("dublin", "boston") if o["own"]]
    for a, b, calls in groups:  # As in `bench peak`: a quarter more than fit, and new calls never stop coming.
        for name, share, start, ramp in [("first", 0.85, 0, o["ramp"]), ("more", 0.4, o["ramp"], 5)]:
            text += (f"[[calls]]\nname = '{a}-{name}'\ncount = {round(calls * share)}\nfrom = '{a}'\nto = '{b}'\n"
                     f"client = '{o['client']}'\nvideo_share = {o['video']}\nstart_s = {start}\nramp_s = {ramp}\ncontrol_per_s = 0.033\n")
    relays = [f"{site}/{n}" for site, count in sites.items() for n in range(count)]
    for kind, *keys in (it.split(":") for it in triggers.split("+")):
        fault = f"[[fault]]\nat_s = {o['at']}\n"
        if kind == "halve":
            text += fault + "kind = 'congest'\ntarget = ['london', 'new-york']\nload_share = 0.5\n"
        elif kind == "kill":
            text += fault + f"kind = 'crash'\ntarget = '{keys[0] if keys else 'busiest-transit'}'\n"
        elif kind == "stall":
            who, ms, times, every, later = keys + ["1", "1", "0"][len(keys) - 2:]
            for relay in (it for it in relays if who == "all" or it.startswith(who)):
                text += f"[[fault]]\nat_s = {o['at'] + float(later)}\nkind = 'pause'\ntarget = '{relay}'\nfor_s = {int(ms) / 1000}\n"
                text += f"repeat = {times}\nevery_s = {every}\nsame_target = true\n" if int(times) > 1 else ""
    return text


def run(world, triggers, **keys):
    o = DEFAULTS | keys
    program = os.environ.get("MESHLINE", "target/release/meshline")
    out = o["out"] or tempfile.mkdtemp()
    shutil.rmtree(out, ignore_errors=True)
    os.makedirs(out)
    with open(f"{out}/scenario.toml", "w") as file:
        file.write(scenario(world, triggers, o))
    pin = o["pin"] or {"herd": "london,new-york", "transit": "london,new-york,dublin", "site": "london"}[world]
    engine = ["sim", "run"] if o["sim"] else ["lab", "run", "--redb", "--pin", pin]
    env = os.environ | {"MESHLINE_SLOW": o["slow"], "MESHLINE_X": o["x"]} | ({"MESHLINE_TRACE": os.path.abspath(out)} if o["trace"] else {})
    done = subprocess.run([program, *engine, "--out", out, f"{out}/scenario.toml"], env=env, capture_output=True, text=True)
    if not os.path.exists(f"{out}/report.json"):
        print("no report:", done.stderr[-500:])
        sys.exit(2)
    with open(f"{out}/summary.txt", "w") as file:
        file.write(done.stdout)
    shutil.rmtree(f"{out}/records", ignore_errors=True)
    with open(f"{out}/report.json") as file:
        report = json.load(file)
    line, first = report["timeline"], round(o["at"] * 10)
    def worst(key):
        return [max((it or 0) for it in line[key][at:at + 10]) for at in range(first - 10, len(line[key]) - 9, 10)]
    def mean(key):
        return [sum((it or 0) for it in line[key][at:at + 10]) / 10 for at in range(first - 10, len(line[key]) - 9, 10)]
    report["each_second"] = {"loss": mean("loss_percent"), "delay": worst("delay_p99_ms")}
    report["up"] = line["calls"][first - 1]
    report["line"] = (
        f"up {report['up']} refused {report['calls']['refused']} usable {100 * (report['calls']['usable_share'] or 0):.1f}% "
        f"gap {report['gap_ms']['p50']:.0f}/{report['gap_ms']['max']:.0f} reroutes {report['reroutes']['total']} (most {report['reroutes']['max_per_call']}) "
        f"edges {report['access']['needless_edge_changes']} dropped {report['calls']['dropped']} "
        f"broken {[k for k, v in report['promises'].items() if v == 'broken']} {'valid' if report['valid'] else 'INVALID ' + report['invalid'][0][:90]}"
        f"\n   loss% {' '.join(f'{it:.0f}' for it in report['each_second']['loss'])} | p99 ms {' '.join(f'{it:.0f}' for it in report['each_second']['delay'])}")
    if not o["out"]:
        shutil.rmtree(out)
    return report


if __name__ == "__main__":
    keys = {k: type(DEFAULTS[k])(v) for k, v in (it.split("=", 1) for it in sys.argv[3:])}
    print(" ".join(it for it in sys.argv[1:] if not it.startswith(("out=", "trace="))), "->", run(sys.argv[1], sys.argv[2], **keys)["line"])
