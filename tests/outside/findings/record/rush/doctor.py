"""Spoils a record in one way at a time, and shows that the judge notices. python3 -m rush.doctor FOLDER"""
import pickle
import sys

from .judge import Judge, load, overlaps, saw


def flows(world, kind, seconds=6):
    """A party that heard the other for so long with no fault near, and a time in the middle of that."""
    for call in world["calls"]:
        for start, end in call.get("spans", []) if call["kind"].startswith(kind) else ():
            for at in range(int(start) + 2, int(end) - 3):
                if call["parties"][1]["got"][0] and Judge(world).stall(at, at + 1) < 0.08 and not any(overlaps(at - 1, at + 3, it["began"], it["ended"] + 1) for it in world["faults"] if not it["is_store"]):
                    yield call, call["parties"][1], at


def struck(world, kind, fault):
    for call in world["calls"]:
        for start, end in call.get("spans", []) if call["kind"].startswith(kind) else ():
            for it in world["faults"]:
                if not it["is_store"] and it["fault"].startswith(fault) and start + 1 < it["began"] < end - 2 and call["parties"][1]["got"][0] and sum(it["began"] < at < it["began"] + 0.25 for at in call["parties"][0]["sent"][0]) > 10:
                    yield call, call["parties"][1], it["began"]


def talks(world, kind):
    for call in world["calls"]:
        if call["kind"].startswith(kind) and len(call["parties"]) == 2:
            a, b = call["parties"]
            if len(saw(b, "control")) > 5 and len(saw(a, "acked")) and any(it["settled"] for it in saw(b, "ended")) and saw(a, "acked")[-1]["seq"] > 5:
                yield call, b, saw(b, "control")


def silence(seconds, *fault):
    def spoil(call, party, at):
        party["got"][0][:] = [it for it in party["got"][0] if not at < it[1] < at + seconds]
    return spoil


def swap(call, party, got):
    got[1]["body"], got[2]["body"] = got[2]["body"], got[1]["body"]


def add(**event):
    return lambda call, party, at: party["events"].append({"at": at if isinstance(at, (int, float)) else at[0]["at"], "run": 0} | event)


WAYS = []
for kind in "lib-udp", "lib-tcp", "ice-udp", "ice-tcp", "turn-udp", "turn-t", "stack", "page":
    WAYS += [
        (f"{kind}: a packet twice", "P2", flows, [kind], lambda call, party, at: party["got"][0].append(party["got"][0][5])),
        (f"{kind}: another call's packet", "P3", flows, [kind], lambda call, party, at: party["strange"].append((at, ""))),
        (f"{kind}: 20 packets at 410 ms", "P4 ", flows, [kind], lambda call, party, at: party["got"][0].__setitem__(slice(None), [(n, call["parties"][0]["sent"][0][n] + 0.41 if at < t < at + 0.4 else t) for n, t in party["got"][0]])),
        (f"{kind}: 250 ms silent with no fault", "P6 no gap", flows, [kind], silence(0.25)),
        (f"{kind}: every 20th packet lost", "P6 under", flows, [kind], lambda call, party, at: party["got"][0].__delitem__(slice(None, None, 20))),
        (f"{kind}: 1.1 s silent at a fault", "P1 ", struck, [kind, ("kill", "pause", "sever", "isolate", "cut")], silence(1.1)),
        (f"{kind}: 300 ms silent at a SIGTERM", "P88/", struck, [kind, "term"], silence(0.3)),
    ]
for kind in "lib-udp", "lib-restart", "page":
    WAYS += [
        (f"{kind}: a message lost", "P5/P54", talks, [kind], lambda call, party, got: [party["events"].remove(it) for it in got if it["body"] == got[1]["body"]]),
        (f"{kind}: a message twice", "P5 again", talks, [kind], lambda call, party, got: party["events"].append(got[1] | {"may_be_repeat": True})),
        (f"{kind}: an unmarked repeat after a restart", "P5 again", talks, [kind], lambda call, party, got: party["events"].append(got[1] | {"run": 99, "may_be_repeat": False})),
        (f"{kind}: two messages swapped", "P5 in order", talks, [kind], swap),
        (f"{kind}: a message that nobody sent", "P5 a message", talks, [kind], lambda call, party, got: party["events"].append(got[1] | {"body": "x 0 999"})),
        (f"{kind}: never settled", "P142", talks, [kind], lambda call, party, got: [it.update(settled=False) for it in saw(party, "ended")]),
        (f"{kind}: a false hang-up", "P145 a hang", talks, [kind], add(event="peer_hung_up")),
        (f"{kind}: lost in mid-call", "P25 an", flows, [kind], add(event="ended", reason="lost", settled=False)),
        (f"{kind}: a crash", "P101", talks, [kind if kind != "page" else "none"], add(event="exited", status=101)),
    ]
WAYS += [
    ("ice: a 403 in mid-call", "P25 no 403", flows, ["ice"], add(event="refused", code=403, reason="capacity", edge="x")),
    ("lib: a refusal with no time to retry", "P40/", flows, ["lib"], add(event="refused", reason="capacity")),
    ("a call with no record", "P96", flows, ["lib"], lambda call, party, at: call.update(name="other")),
]
WHOLE = [
    ("a confirmed denial is gone", "P169", lambda world: [it.update(directory="") for it in list(world["last"].values())[:1]]),
    ("a relay is ready with an old directory", "P8 a relay", lambda world: [it.update(directory=["serial=1"]) for it in world["faults"] if it.get("directory")]),
    ("media after a denial", "P79", lambda world: [it.update(ended=it["began"] - 1.9) for it in world["denials"]]),
    ("a relay ended by itself", "P101 no service", lambda world: world["deaths"].update({"london/0": 101})),
    ("a slow exit", "P88 SIG", lambda world: [it.update(exited=it["began"] + 6) for it in world["faults"] if it["fault"] == "term"]),
    ("all records say usable", "P231", lambda world: [it.update(blame=None) for it in world["records"]]),
]


def main():
    world = load(sys.argv[1])
    whole = Judge(world).run()
    def count(judge, claim):
        return sum(len(found) for name, found in judge.broken.items() if name.startswith(claim))
    results = {}
    for title, claim, find, words, spoil in WAYS:
        # Only a call that passes that claim as it is shows anything.
        for call, party, at in find(world, *words):
            small = world | {"calls": [call]}
            if not count(Judge(small).run(), claim):
                small["calls"][0], party, at = pickle.loads(pickle.dumps((call, party, at)))
                spoil(small["calls"][0], party, at)
                results[title] = count(Judge(small).run(), claim) > 0
                break
    for title, claim, spoil in WHOLE[3 * (not world["denials"]) :]:
        spoil(other := pickle.loads(pickle.dumps(world)))
        results[title] = count(Judge(other).run(), claim) > count(whole, claim)
    print(f"{sum(results.values())} of {len(results)} doctored records were noticed. Missed: {[title for title, it in results.items() if not it]}")
    print(sum(it[0] not in results for it in WAYS), "ways found no call to spoil")
    sys.exit(not all(results.values()))


main()
