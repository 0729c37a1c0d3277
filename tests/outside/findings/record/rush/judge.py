"""Holds a record against the promises. python3 -m rush.judge FOLDER [--doctor] [--all]"""
# ruff: noqa: B023  # Each closure here is meant for the round of its loop that is running.
import bisect
import collections
import glob
import itertools
import json
import re
import struct
import sys

NOTE = struct.Struct("dQIHHHBBBB2x")


def load(folder):
    world, calls, stalls = json.load(open(f"{folder}/world.json")), [], []
    for it in (json.loads(line) for file in sorted(glob.glob(f"{folder}/calls-*.jsonl")) for line in open(file)):
        calls.append(it) if "kind" in it else stalls.extend(it["stalls"])
    world["stalls"], world["net_stalls"] = stalls, [list(map(float, it.split())) for it in open(f"{folder}/net.log")]
    world["core_stalls"] = sorted(list(map(float, it.split())) for file in glob.glob(f"{folder}/pulse-*.log") for it in open(file))
    data, wire = open(f"{folder}/wire", "rb").read(), collections.defaultdict(list)
    for it in NOTE.iter_unpack(data[: len(data) // NOTE.size * NOTE.size]):
        wire[it[6]].append(it)
    for call in calls:
        if call.get("devices") and len(call["parties"]) == 2:
            read_wire(call, [[it for it in wire[world["hosts"][device]] if call["began"] < it[0] < call["ended"]] for device in call["devices"]], world)
    world["records"] = [json.loads(it) for it in open(f"{folder}/traced.jsonl")]
    world["calls"] = sorted(calls, key=lambda it: it["began"])
    world["faults"].sort(key=lambda it: it["began"])
    return world


def read_wire(call, notes, world):
    """Gives a real stack's party the `sent` and `got` of ours, from the RTP at its host. SRTP is the same at both ends."""
    names, numbers = {n: name for name, n in world["hosts"].items()}, [{}, {}]
    for party, own, numbered in zip(call["parties"], notes, numbers, strict=False):
        sizes = collections.defaultdict(list)
        [sizes[it[2]].append(it[4]) for it in own if not it[8]]
        audio = {it[2] for it in own if not it[8] and it[9] & 127 in (111, 109, 63)} or {ssrc for ssrc, all in sizes.items() if max(all) < 400 and len(all) > 20}
        party["sent"].append([]), party["got"].append([])  # RTX and probes, which are rightly dropped if their timestamps are old.
        repairs = {it[2] for it in own if not it[8] and it[9] & 127 in (97, 124) and it[2] not in audio and not party["kind"].startswith("aiortc")}
        for at, digest, ssrc, *_, is_in, _ in own:
            if not is_in and digest not in numbered and ssrc in repairs:
                numbered[digest] = 2, len(party["sent"][2])
                party["sent"][2].append(at)
            elif not is_in and digest not in numbered:
                numbered[digest] = (medium := ssrc not in audio), len(party["sent"][medium])
                party["sent"][medium].append(at)
    for party, own, theirs in zip(call["parties"], notes, numbers[::-1], strict=False):
        edge, ssrcs = None, {it[2] for all in notes if all is not own for it in all if not it[8]}
        for at, digest, ssrc, *_, other, is_in, _ in own:
            if is_in and digest in theirs:
                party["got"][theirs[digest][0]].append((theirs[digest][1], at))
            elif is_in and theirs and ssrc not in ssrcs:  # What its sender put on TCP was not noted.
                party["strange"].append((at, f"ssrc {ssrc}"))
            if is_in and other != edge:
                party["events"].append({"event": "wire_edge", "at": at, "edge": names[edge := other]})
        party["events"].sort(key=lambda it: it["at"])
        party["is_wire"] = True


def saw(party, *kinds):
    return [it for it in party["events"] if it["event"] in kinds]


def overlaps(a, b, c, d):
    return a < d and c < b


class Judge:
    def __init__(self, world):
        self.weights = {}
        self.world, self.counts, self.broken = world, collections.Counter(), collections.defaultdict(list)
        self.t0, self.faults = world["calls"][0]["began"], [it for it in world["faults"] if not it["is_store"]]
        self.names = {f"198.18.0.{n}": name for name, n in world["hosts"].items()}

    def expect(self, claim, holds, call=None, what=""):
        self.counts[claim] += 1
        if not holds:
            where = f"#{self.world['calls'].index(call)} {call['kind']} {'>'.join(call['sites'])} {call['kbps']}" if call else ""
            self.broken[claim].append(line := f"{where}: {what() if callable(what) else what}")
            self.weights[line] = max(map(float, re.findall(r"([\d.]+)\+? s at", line) or re.findall(r" (\d+)/\d+ ", line) or [0]))

    def time(self, at):
        return f"{at - self.t0:.2f}"

    def near(self, a, b):
        found = [f"[{it['fault']} {it['target']} {self.time(it['began'])}-{self.time(it['ended'])}]" for it in self.faults if overlaps(a, b, it["began"], it["ended"] + 5)]
        return " ".join(found + [f"(stall {self.stall(a, b):.2f})"])

    def stall(self, a, b):
        """The longest stall of a core, of the network or of our callers at that time."""
        return max((d - c for key in ("stalls", "net_stalls", "core_stalls") for c, d in self.world[key] if overlaps(a - 0.3, b, c, d)), default=0)

    def edge(self, party, at):
        edges = [it.get("edge") for it in saw(party, "admitted", "route", "wire_edge") if it["at"] < at]
        servers = [party.get("server")] + [it.get("server", party["server"]) for it in saw(party, "writable") if it["at"] < at]
        return self.names.get(servers[-1]) or (edges or [None])[-1]

    def is_tied(self, party, fault):
        """The documents say that this party does not outlive this fault."""
        is_bare = party["kind"].endswith("-ice") and not party["kind"].startswith("chromium")
        is_its = self.edge(party, fault["began"] + 0.01) == fault["target"]
        return is_its and ("server" in party and fault["fault"] != "drain" or is_bare)

    def loaded(self, call, at):
        """When a page that was reloaded then ran its script again. That is the browser's time, and not Meshline's."""
        return min([it["at"] for party in call["parties"] for it in saw(party, "resumed") if it["at"] > at and call["kind"].startswith("page")], default=at)

    def spans(self, call):
        """When both parties were in the admitted call, and should have heard each other."""
        parties = call["parties"]
        if "held_until" not in call or not all(it["got"][0] or it.get("heard") for it in parties):
            return []
        start, end = max(it["got"][0][0][1] if it["got"][0] else it["heard"][0] for it in parties) + 0.1, call["held_until"] - 0.5
        end = min([end, *(it["began"] for it in self.world["denials"] if it["name"] == call.get("name"))])
        tied = [at for fault in self.faults if fault["ended"] > call["began"] and any(self.is_tied(it, fault) for it in parties) for at in (fault["began"], fault.get("exited", fault["began"]))]
        end, spans = min([end, *tied * (not call["kind"].endswith("-restart"))]), []
        for at in sorted([it["at"] for party in parties for it in saw(party, "killed")] + tied):
            spans.append((start, min(at - 0.1, end)))
            start = max(start, self.loaded(call, at) + 3.5)
        return [it for it in [*spans, (start, end)] if it[1] > it[0] + 0.3]

    def media(self, call):
        group = call["kind"].split("-")[0]
        spans = call["spans"] = self.spans(call)
        for side, sender, receiver in zip("ba", call["parties"], call["parties"][::-1], strict=False):
            self.expect("P3 no packet of another call, none altered", not receiver["strange"], call, lambda: f"{side} {len(receiver['strange'])} from {self.time(receiver['strange'][0][0])}")
            for medium in range(len(receiver["got"])):
                sent, got = sender["sent"][medium], receiver["got"][medium]
                if not got:
                    continue
                self.counts["(packets)"] += len(got)
                seen, twice = set(), []
                for n, at in got:
                    twice.append(at) if n in seen else seen.add(n)
                self.expect("P2 at most once", not twice, call, lambda: f"{side} {receiver['kind']} medium {medium}: {len(twice)} at {self.time(twice[0])} {self.near(twice[0] - 1, twice[-1])}")
                late = [(at, at - sent[n]) for n, at in got if at - sent[n] > 0.4]
                allowed = 3 * len([it for it in self.faults if any(overlaps(at - age, at, it["began"], it["ended"] + 5) for at, age in late)]) * receiver["kind"].endswith(("e-tcp", "n-tcp", "tls"))
                self.expect("P4 none later than 400 ms", len(late) <= allowed, call, lambda: f"{sender['kind']}->{side} {receiver['kind']} medium {medium}: {len(late)}, up to {max(it[1] for it in late):.3f} at {self.time(late[0][0])} {self.near(late[0][0] - 1, late[-1][0])}")
            for start, end in spans if not receiver.get("is_wire") else ():
                sent, got = sender["sent"][1], {n for n, _ in receiver["got"][1]}
                runs = [list(run) for is_lost, run in itertools.groupby(range(bisect.bisect(sent, start), bisect.bisect(sent, end)), lambda n: n not in got) if is_lost]
                runs = [it for it in runs if "server" not in sender or sum(n < it[0] for n in got) > 30]  # A TURN name without video may get none.
                runs = [(sent[it[0]], sent[it[-1]]) for it in runs if sent[it[-1]] > sent[it[0]] + 1 and len(it) > 10]
                sent and self.expect("P1 video is never lost for 1 s", not runs, call, lambda: "; ".join(f"{sender['kind']}@{self.edge(sender, a)}->{side} {b - a:.2f} s at {self.time(a)} {self.near(a, b)}" for a, b in runs[:3]))
            arrivals = sorted(at for _, at in receiver["got"][0]) or receiver.get("heard", [])
            for start, end in spans:
                times = [start, *arrivals[bisect.bisect(arrivals, start) : bisect.bisect(arrivals, end)], end]
                gaps = [(a, b) for a, b in itertools.pairwise(times) if b - a > 0.2]
                sent = sender["sent"][0]
                if sent:  # A sender that paused is no gap of Meshline's.
                    gaps = [(a, b) for a, b in gaps if b - a > 1.5 or bisect.bisect(sent, b - 0.05) - bisect.bisect(sent, a - 0.05) >= 0.6 * 50 * (b - a)]
                def tell(gaps):
                    return "; ".join(f"{sender['kind']}@{self.edge(sender, a)}->{side} {receiver['kind']}@{self.edge(receiver, a)} {b - a:.2f}{'+' * (b == end)} s at {self.time(a)} {self.near(a, b)}" for a, b in gaps[:3])
                claimed = set()
                for fault in (it for it in self.faults if overlaps(start, end, it["began"], it["ended"] + 1)):
                    its = [it for it in gaps if overlaps(*it, fault["began"], fault["ended"] + 1)]
                    claimed |= set(its)
                    if fault["fault"] in ("term", "drain"):
                        self.expect(f"P88/P222 no gap of 200 ms in a {fault['fault']}", not its, call, lambda: tell(its))
                    else:
                        self.expect(f"P1 media again within 1 s: {group}", all(b - a <= 1 for a, b in its), call, lambda: tell([it for it in its if it[1] - it[0] > 1]))
                        if fault["fault"].startswith("kill"):
                            self.expect("P210 no gap of 200 ms at a kill", not its, call, lambda: tell(its))
                rest = [it for it in gaps if it not in claimed]
                self.expect("P6 no gap of 200 ms outside faults", not rest, call, lambda: tell(rest))
                for medium in 0, 1:
                    times, ages = sender["sent"][medium], {n: at - sender["sent"][medium][n] for n, at in receiver["got"][medium]}
                    calm = [n for n in range(bisect.bisect(times, start), bisect.bisect(times, end)) if not any(it["began"] - 0.4 < times[n] < it["began"] + 1.2 for it in self.faults)]
                    if bad := [n for n in calm if ages.get(n, 1) > 0.3] if calm else None:
                        pass
                    if calm:
                        bursts = collections.Counter(int(times[n] - self.t0) for n in bad)
                        self.expect(f"P6 under 1% lost or slow: {'video' if medium else 'audio'}", len(bad) <= max(5, len(calm) / 100), call, lambda: f"{sender['kind']}@{self.edge(sender, times[bad[0]])}->{side} {receiver['kind']}@{self.edge(receiver, times[bad[0]])} {len(bad)}/{len(calm)} {dict(list(bursts.items())[:8])} {self.near(times[bad[0]], times[bad[-1]])[:150]}")
            for it in saw(call["parties"][0], "ice_restart") if "held_until" in call else ():
                if not it["tries"] and it["at"] + 5 < call["held_until"]:
                    self.expect("P285 heard within 5 s of an ICE restart", any(it["at"] + 2.5 < at < it["at"] + 5 for at in arrivals), call, f"{side} at {self.time(it['at'])} {self.near(it['at'], it['at'] + 5)}")
            for killed in saw(sender, "killed") + saw(receiver, "killed") if "held_until" in call else ():
                later = [it["at"] for party in call["parties"] for it in saw(party, "killed") if it["at"] > killed["at"]]
                if min([call["held_until"], *later]) > (due := self.loaded(call, killed["at"]) + 5):
                    self.expect(f"N25/P55 heard within 5 s of a reload or restart: {group}", any(due - 4.4 < it < due for it in arrivals), call, f"{side} at {self.time(killed['at'])} {self.near(killed['at'], killed['at'] + 5)}")

    def life(self, call):
        parties, is_denied = call["parties"], any(it["name"] == call.get("name") for it in self.world["denials"])
        for side, party in zip("ab", parties, strict=False):
            admitted, refusals = saw(party, "admitted"), saw(party, "refused")
            for it in refusals:
                self.expect("P40/N14 a refusal says why", it.get("code") == 403 and it["reason"] or "code" not in it and it["reason"] and ("retry_after_ms" in it or "retryAfterMs" in it), call, f"{side} {it}")
                self.counts[f"(refused: {it['reason'][:40]})"] += 1
                self.expect("P40 only capacity or a denial refuses, with no fault", "capacity" in it["reason"] or is_denied or self.near(it["at"] - 5, it["at"]), call, f"{side} {self.time(it['at'])} {it['reason']}")
            if admitted and not is_denied:
                ends = [it for it in saw(party, "refused", "ended") if it["at"] > admitted[0]["at"] and it["reason"] not in ("hung_up", "peer_hung_up")]
                self.expect("P25 an admitted call ends only by hang-up or denial", not ends, call, lambda: f"{side} {ends[0]['event']} {ends[0]['reason']} at {self.time(ends[0]['at'])}, admitted {self.time(admitted[0]['at'])} {self.near(ends[0]['at'] - 3, ends[0]['at'])}")
            if saw(party, "connected") and party["kind"].startswith("ice"):
                after = [it for it in refusals if it["at"] > saw(party, "connected")[0]["at"]]
                self.expect("P25 no 403 after connecting", not after, call, lambda: f"{side} {after[0]['edge']} {after[0]['reason']} at {self.time(after[0]['at'])} {self.near(after[0]['at'] - 3, after[0]['at'])}")
                standbys = {it["edge"] for it in saw(party, "answered") if it["at"] < saw(party, "connected")[0]["at"] + 3} - {it["edge"] for it in refusals}
                self.expect("P180 connects with a standby", len(standbys) > 1, call, f"{side} {standbys} at {self.time(call['began'])}")
            for it in saw(party, "ended", "ending", "peer_hung_up"):
                if it.get("reason", "peer_hung_up").replace("-", "_") == "peer_hung_up":
                    other = parties[side == "a"]
                    self.expect("P145 a hang-up is true", any(x["at"] < it["at"] for x in saw(other, "hang_up")), call, f"{side} at {self.time(it['at'])}")
                self.expect("P121 superseded only by a later run", it.get("reason") != "superseded", call, f"{side} at {self.time(it['at'])}")
            for it in saw(party, "error", "uncaught", "threw"):
                is_due = "before this party restarted" in it["message"] and it["run"] > 0 and not party["state"] or "the call is over" in it["message"]
                self.expect("P132 no error without its cause", is_due, call, f"{side} at {self.time(it['at'])} {it['message'][:150]}")
            asked = saw(party, "asked")
            for it, then in zip(asked, [it["at"] for it in asked[1:]] + [call.get("held_until", 0)], strict=False):
                def answers(party):
                    return [x["event"] for x in saw(party, "video_granted", "video_refused") if it["at"] - 1.1 < x["at"] < then - 1.1]
                def held(party):
                    return ([x["video_kbps"] for x in saw(party, "video_granted", "video_refused", "rate") if x["at"] < it["at"] - 1.1] or [0])[-1]
                if then > it["at"] + 6.9:
                    self.expect("P45 a request for a rate is answered", answers(party), call, f"{side} at {self.time(it['at'])} {self.near(it['at'], then)}")
                    if it["jointly"] and side == "a" and all(held(x) < it["video_kbps"] for x in parties) and all(map(answers, parties)):
                        self.expect("P45 jointly, both or neither", answers(party)[-1] == answers(parties[1])[-1], call, f"at {self.time(it['at'])} {self.near(it['at'], then)}")
            for it in saw(party, "exited") if party["kind"].startswith("lib") else ():
                self.expect("P101 no party crashes", it["status"] in (0, 1, -9), call, f"{side} {it}")
        if call["kind"][:3] in ("lib", "pag") and "mail_wait" not in call and len(parties) == 2:
            self.expect("P40 a dial is answered", any(saw(it, "admitted", "refused") for it in parties), call, f"at {self.time(call['began'])} {self.near(call['began'], call['began'] + 20)}")
        if call["kind"].startswith("ice") and "held_until" not in call and len(parties) == 2:
            self.expect("N14 a dial connects or gets 403", any(saw(it, "refused") for it in parties), call, f"at {self.time(call['began'])} {self.near(call['began'], call['began'] + 12)}")
        if call["kind"].startswith("turn") and call.get("held_until", 0) > call["began"] + 3 and any(saw(it, "connected") for it in parties) and all(saw(it, "connected") for it in parties) and not any(self.is_tied(it, fault) for it in parties for fault in self.faults if overlaps(call["began"], call["ended"], fault["began"], fault["ended"])):
            self.expect("P287 a TURN call that connects is heard", all(it["got"][0] for it in parties), call, f"at {self.time(call['began'])} {self.near(call['began'], call['began'] + 12)}")
        for denial in (it for it in self.world["denials"] if it["name"] == call.get("name") and it["status"] == 0):
            last = max([at for it in parties for medium in it["got"] for _, at in medium], default=0)
            self.expect("P79/N33 a denial stops media in 1 s", last < denial["ended"] + 1.4, call, f"{last - denial['ended']:.2f} s after {self.time(denial['ended'])}")

    def messages(self, call):
        for side, sender, receiver in zip("ba", call["parties"], call["parties"][::-1], strict=False):
            if not saw(sender, "said"):
                continue
            is_page, stream, count, seqs, acked, delivered = sender["kind"].startswith("page"), 0, 0, {}, collections.Counter(), collections.Counter()
            pending = []  # What a run with state was told, of which `resumed` says how much it took.
            for it in sender["events"]:
                if it["event"] == "dialled" and not sender["state"]:
                    stream, count = it["run"], 0
                elif it["event"] == "resumed" and not is_page:
                    earlier = [body for body in pending if int(body.split()[1]) < it["run"]]
                    self.expect("P55 a resumed run has all that was acknowledged", it["sent"] >= acked[0], call, f"{side} {it}")
                    [seqs.pop(body) for body in earlier[it["sent"] :]]
                    pending = earlier[: it["sent"]] + [body for body in pending if body not in earlier]
                    seqs |= {body: (0, n) for n, body in enumerate(pending, 1)}
                    count = len(pending)
                elif it["event"] == "said" and not is_page:
                    seqs[it["body"]] = stream, (count := count + 1)
                    pending.append(it["body"])
                elif it["event"] == "numbered" and it["seq"]:
                    seqs[it["body"]] = 0, it["seq"]
                elif it["event"] in ("acked", "delivered"):
                    table = acked if it["event"] == "acked" else delivered
                    table[stream] = max(table[stream], it["seq"])
            said, got = {it["body"] for it in saw(sender, "said")}, saw(receiver, "control")
            first, order = {}, []
            for it in got:
                self.expect("P5 a message is one that was sent", it["body"] in said, call, f"{side} {it}")
                if it["body"] in first:
                    earlier = first[it["body"]]
                    self.expect("P5 again only after a crash, marked, with its numbers", it["run"] > earlier["run"] and it["may_be_repeat"] and (it["stream"], it["seq"]) == (earlier["stream"], earlier["seq"]), call, f"{side} {earlier} {it}")
                else:
                    first[it["body"]] = it
                    order.append(it)
            for run, again in collections.Counter(it["run"] for it in got if first[it["body"]] is not it).items():
                self.expect("P200 at most a window comes again", again <= receiver["window"], call, f"{side} run {run}: {again} of window {receiver['window']}")
            def is_acked(body):
                return body in seqs and seqs[body][1] <= acked[seqs[body][0]]
            numbers = [int(it["body"].split()[2]) for it in order if is_acked(it["body"])]
            self.expect("P5 in order", numbers == sorted(numbers), call, f"{side} {numbers}")
            ends = saw(receiver, "ended")
            is_settled = any(it["settled"] for it in ends)
            for body in filter(is_acked, seqs):
                if is_settled:
                    self.expect("P5/P54 an acknowledged message came before `settled`", body in first, call, f"{side} lacks {body} {seqs[body]}")
                if seqs[body][1] <= delivered[seqs[body][0]]:
                    self.expect("P53 `delivered` is true", body in first, call, f"{side} lacks {body} {seqs[body]}")
            if any(map(is_acked, seqs)):
                self.expect("P142 a receiver ends settled", is_settled, call, lambda: f"{side} lacks {sum(is_acked(it) and it not in first for it in seqs)}; {[(it['reason'], self.time(it['at'])) for it in ends]}")
            for it in saw(receiver, "peer_hung_up")[:1]:
                self.expect("P145 all messages precede peer_hung_up", all(x["at"] <= it["at"] for x in order), call, side)

    def records(self, call):
        if call["kind"].startswith(("lib", "ice", "page")) and call["spans"]:
            import hashlib
            found = [it for it in self.world["records"] if it["call"] in (call["name"], hashlib.sha256(call["name"].encode()).hexdigest()[: len(it["call"])])]
            self.expect("P96 one record for each call", len(found) == 1, call, f"{len(found)} for {call['name']} at {self.time(call['began'])}")
            def talked(sent, a, b):
                return bisect.bisect(sent, b - 0.1) - bisect.bisect(sent, a) >= 0.8 * 50 * (b - a - 0.1)
            gaps = [(a, b) for party, other in zip(call["parties"], call["parties"][::-1], strict=False) for start, end in call["spans"] for a, b in itertools.pairwise(sorted(at for _, at in party["got"][0] if start < at < end)) if b - a > 0.3 and talked(other["sent"][0], a, b)]
            worst = max([b - a - self.stall(a, b) for a, b in gaps], default=0)
            for it in found:
                call["record"] = it
                if worst > 0.3:
                    self.expect("P231 a gap of 300 ms is not called usable", it["blame"] is not None, call, f"{worst:.2f} s {call['name']}")

    def fleet(self):
        world = self.world
        self.expect("P101 no service ends by itself", not world["deaths"], None, world["deaths"])
        self.expect("(own) each process of callers ended", not world["unfinished"], None, world["unfinished"])
        self.expect("P232 `status` is well in the end", world["status"][0] == 0, None, world["status"][1])
        for name, last in world["last"].items() if world["last"][world["relays"][0]]["at"] > world["calls_ended"] + 80 else ():
            held = [it for it in last["status"]["ledgers"] if it["peak_mbps"] > 0.01]
            self.expect("N6 nothing is reserved, and no caller is left, 80 s after the last call", not held and not last["status"]["callers"], None, f"{name} {held} {last['status']['callers']}")
        import hashlib
        for denial in (it for it in world["denials"] if it["status"] == 0):
            digest = hashlib.sha256(denial["name"].encode()).hexdigest()[:16]
            for name, last in world["last"].items():
                self.expect("P169 a confirmed denial is kept", digest in (last["directory"] or ""), None, f"{name} lacks {digest}")
            for fault in (it for it in self.faults if it.get("directory") and it["began"] > denial["ended"]):
                self.expect("P8 a relay is ready only with each confirmed denial", digest in " ".join(fault["directory"]), None, f"{fault['fault']} {fault['target']} {self.time(fault['began'])} lacks {digest}")
        for it in world["faults"]:
            if "ready" in it:
                self.expect("P8 a node comes back within 90 s", it["ready"], None, f"{it['fault']} {it['target']} {self.time(it['began'])}")
            if it["fault"] == "term":
                self.expect("P88 SIGTERM exits with 0 within 5 s", it["exited"] - it["began"] < 5.3 + world.get("drain_s", 0) and it["status"] == 0, None, f"{it['target']} {it['exited'] - it['began']:.1f} s, {it['status']}")
        for fault in self.faults:
            is_full = any(fault["began"] - 8 < it["at"] < fault["began"] and "capacity" in it["reason"] for call in world["calls"] for party in call["parties"] for it in saw(party, "refused"))
            self.expect("(own) calls were refused in the 8 s before each fault", is_full, None, self.time(fault["began"]))

    def run(self):
        for call in self.world["calls"]:
            self.expect("(own) the call was played", "trouble" not in call, call, call.get("trouble"))
            if len(call["parties"]) == 2:
                self.media(call), self.life(call), self.messages(call), self.records(call)
        self.fleet()
        return self


def main():
    world = load(sys.argv[1])
    judge = Judge(world).run()
    kinds = collections.Counter((it["kind"], "held_until" in it) for it in world["calls"])
    print("calls (held/dialled):", {kind: f"{kinds[kind, True]}/{kinds[kind, True] + kinds[kind, False]}" for kind, _ in sorted(kinds)})
    print("faults:", len(world["faults"]), "stalls:", len(world["stalls"]), max([b - a for a, b in world["stalls"]], default=0), "net:", len(world["net_stalls"]), max([b - a for a, b in world["net_stalls"]], default=0))
    for claim, count in sorted(judge.counts.items()):
        print(f"{count:8} {len(judge.broken[claim]) or '':>4}  {claim}")
    for claim, found in judge.broken.items():
        found.sort(key=lambda it: -judge.weights.get(it, 0))
        for it in found if "--all" in sys.argv else found[:6]:
            print(f"{claim.split(':')[0][:28]} | {it}"[:420])
    json.dump({claim: [count, len(judge.broken[claim])] for claim, count in judge.counts.items()}, open(sys.argv[1] + "/verdicts.json", "w"))


if __name__ == "__main__":
    main()
