"""One process of callers. Each line places call after call of one kind, and redials after a refusal. python3 -m rush.calls PLAN"""
# ruff: noqa: B023  # Each closure here is meant for the round of its loop that is running.
import asyncio
import contextlib
import gc
import json
import os
import random
import secrets
import sys
import traceback
from . import clients
from .clients import Ice, Library, Messenger, Process, Talker, Turn, now, sleep, until
from .world import HERE

sys.path.append("tests/stacks")
from party import COMMANDS, NEED_SIGNED_CHALLENGES, edited


class Caller:
    def __init__(self, plan):
        self.plan, self.folder, self.dice, self.tasks = plan, plan["folder"], random.Random(plan["seed"]), set()
        self.token, self.out = open(f"{self.folder}/minter.key").read().strip(), open(f"{self.folder}/calls-{plan['number']}.jsonl", "a")
        self.spares = {}
        clients.NS.update(plan["ns"])

    def is_over(self):
        return os.path.exists(f"{self.folder}/over")

    async def ask(self, verb, body, opening=None):
        reader, writer = await (opening or asyncio.open_connection("127.0.0.1", 9402))
        body = json.dumps(body)
        writer.write(f"{verb} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {self.token}\r\nContent-Type: application/json\r\nConnection: close\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
        head, _, answer = (await reader.read()).partition(b"\r\n\r\n")
        writer.close()
        if head[9:10] != b"2":
            raise ConnectionError(f"{verb}: {head[9:12]} {answer[:200]}")
        return json.loads(answer or "null")

    async def mint(self, call, pages):
        sides = {side: {"user": user, "site": site, "video_kbps": call["kbps"]} for side, user, site in zip("ab", call["users"], call["sites"], strict=False)}
        answer = await self.ask("POST /v1/calls", sides | {"pages": pages})
        call["name"], call["edges"] = answer["call"], [[edge["name"] for edge in answer[it]["edges"]] for it in "ab"]
        call["credentials"] = [answer["a"], answer["b"]]
        return answer["a"], answer["b"]

    async def hold(self, call, also=lambda: False):
        await until(lambda: also() or self.is_over(), call["length"])
        call["held_until"] = now()

    async def line(self, kind, devices=None, **fixed):
        dice, previous, browsers = self.dice, None, []
        await sleep(dice.uniform(0, self.plan.get("ramp_s", 8)))
        for device, name in zip(devices, kind.split("-")[1:], strict=False) if kind.startswith("page") else ():
            browsers.append(browser := Browser())
            await browser.launch(device, ["node", f"{HERE}/page.mjs", name], browser.on, open(f"{self.folder}/{device}.log", "a"))
        await until(lambda: all(it.is_ready for it in browsers), 90)
        while not self.is_over():
            pairs, weights = zip(*self.plan["pairs"], strict=False)
            sites = [it.split("@")[1] for it in devices] if devices else dice.sample(dice.choices(pairs, weights)[0], 2)
            call = {"kind": kind, "sites": sites, "users": [secrets.token_hex(5) for _ in "ab"], "kbps": dice.choice(self.plan["kbps"]), "devices": devices}
            call |= {"length": min(4 + dice.expovariate(1 / self.plan["length_s"]), 150)} | fixed
            if previous and dice.random() < 0.7:
                call |= {key: previous[key] for key in ("sites", "users", "kbps")} | {"is_redial": True}
            call["began"], parties = now(), []
            try:
                await getattr(self, kind.split("-")[0])(call, parties, *browsers)
            except Exception as error:
                call["trouble"] = traceback.format_exc()[-600:] if not isinstance(error, ConnectionError) else str(error)
            if call["kind"].startswith("lib") and parties:
                self.tasks.add(task := asyncio.create_task(self.settle(call, parties))), task.add_done_callback(self.tasks.discard)
            else:
                self.write(call, parties)
            previous = None if "held_until" in call else call
            await until(self.is_over, dice.choice((0.2, 0.5, 1, 2, 4, 8)) if previous else dice.expovariate(1))
        for it in browsers:
            it.writer.close()
            await asyncio.wait([it.reading], timeout=10)

    def write(self, call, parties):
        for it in parties:
            it.close()
        call.pop("credentials", None)
        print(json.dumps(call | {"ended": now(), "parties": [it.log for it in parties]}), file=self.out, flush=True)

    async def chat(self, party, is_on):
        pace = self.dice.choice((0.3, 1, 3))
        while True:
            await sleep(self.dice.expovariate(1 / pace))
            for _ in range(self.dice.choice((1,) * 12 + (4, 12)) * bool(is_on())):
                party.say(self.dice.choice((5, 5, 40, 200, 200, 1500)))

    async def lib(self, call, parties):
        """lib-udp, lib-tcp; lib-restart, whose parties are killed; lib-mail, whose B comes after A has gone; lib-deny."""
        dice, way = self.dice, call["kind"].split("-")[1]
        call["kbps"] = call["kbps"] or 900 * (way == "rates")
        for site, credential in zip(call["sites"], await self.mint(call, False), strict=False):
            host = f"{'tcp' if way == 'tcp' and (not parties or dice.random() < 0.5) else 'udp'}@{site}"
            options = {"window": dice.choice((1, 8, 256, 256)), "state": dice.random() < 0.6, "receipts": dice.random() < 0.5, "kbps": call["kbps"]}
            parties.append(Library("lib-" + host[:3], host, credential, self.folder + "/parties", 10000 + 2000 * self.plan["number"], **options))
        a, b = dice.sample(parties, 2)
        a.peer_id, b.peer_id = b.id, a.id
        await a.start()
        for _ in range(dice.choice((0, 1, 3)) + 3 * (way == "mail")):
            a.say(dice.choice((10, 200, 3000)))
        if way == "mail":
            await until(lambda: len(a.saw("acked")) >= a.said or not a.is_running(), dice.choice((0.3, 20, 20)))
            a.hang_up()
            call["mail_wait"] = dice.uniform(3, 40)
            return await sleep(3)
        await sleep(dice.choice((0, 0, 0.3, 2)))
        await b.start()
        if not await until(lambda: a.is_talking and b.is_talking or a.saw("refused") or b.saw("refused"), 20) or a.saw("refused") or b.saw("refused"):
            return
        chats = [asyncio.create_task(self.chat(it, lambda it=it: it.is_talking)) for it in parties]
        if way == "restart":
            chats.append(asyncio.create_task(self.restart(parties)))
        if way == "rates":
            chats.append(asyncio.create_task(self.change_rates(call, parties)))
        if way == "deny":
            await sleep(dice.uniform(2, 8))
            open(f"{self.folder}/to-deny/{call['name']}", "w").close()
            call["length"] = 25
        await self.hold(call, lambda: a.saw("ended") or b.saw("ended"))
        for it in chats:
            it.cancel()

    async def change_rates(self, call, parties):
        while True:
            await sleep(self.dice.uniform(7, 12))
            kbps, jointly = self.dice.choice((0, call["kbps"] // 2, call["kbps"], call["kbps"])), self.dice.random() < 0.5
            for it in self.dice.sample(parties, 1 + jointly):
                it.event("asked", video_kbps=kbps, jointly=jointly), it.tell(video_kbps=kbps, jointly=jointly)
                it.most = kbps
                it.kbps = min(it.kbps, kbps)
                await sleep(self.dice.choice((0, 0.05, 1)))

    async def restart(self, parties):
        async def once(it):
            await it.crash()
            await sleep(self.dice.choice((0, 0.2, 2)))
            await it.start()
        while True:
            await sleep(self.dice.uniform(4, 14))
            self.tasks.add(task := asyncio.create_task(once(it := self.dice.choice(parties)))), task.add_done_callback(self.tasks.discard)
            it.restarting = task
            await asyncio.shield(task)

    async def settle(self, call, parties):
        """One hangs up. Whoever ends unsettled, or never ran, runs again to collect."""
        for it in parties:
            hasattr(it, "restarting") and await it.restarting
        if "mail_wait" in call:
            await until(self.is_over, call["mail_wait"])
        elif running := [it for it in parties if it.is_running()]:
            self.dice.choice(running).hang_up()

        async def finish(it):
            for _ in range(3):
                if not it.is_running():
                    if it.run >= 0 and it.saw("exited")[-1]["status"] == 0 or it.saw("ended") and it.saw("ended")[-1].get("settled"):
                        return
                    await it.start()
                if not await until(lambda: not it.is_running(), 15):
                    it.hang_up()
                    await until(lambda: not it.is_running(), 70) or await it.crash()
        await asyncio.gather(*map(finish, parties))
        self.write(call, parties)

    async def ice(self, call, parties):
        ids = os.urandom(8), os.urandom(8)
        for site, credential in zip(call["sites"], await self.mint(call, True), strict=False):
            way = call["kind"].split("-")[1] if not parties or self.dice.random() < 0.5 else "udp"
            parties.append(Ice(f"ice-{way}", f"udp@{site}", credential, call["kbps"]))
            parties[-1].id, parties[-1].peer_id = ids if len(parties) == 1 else ids[::-1]
            parties[-1].log["id"] = parties[-1].id.hex()
            await sleep(self.dice.choice((0, 0.05, 0.3)))
        await until(lambda: all(it.is_talking for it in parties) or any(not it.candidates for it in parties), 12)
        if all(it.is_talking for it in parties):
            reloading = asyncio.create_task(self.reload(call, parties) if call["kind"].endswith("reload") else sleep(0))
            await self.hold(call)
            reloading.cancel()
            if self.dice.random() < 0.7:
                [it.bye() for it in parties]

    async def reload(self, call, parties):
        """One party comes back with the same credential, and a new port, ICE session and streams."""
        while True:
            await sleep(self.dice.uniform(6, 14))
            old = parties[n := self.dice.randrange(2)]
            old.event("killed"), self.dice.random() < 0.5 and old.bye(), old.close()
            await sleep(self.dice.choice((0.2, 0.5, 1.5)))
            parties[n] = new = Ice(old.log["kind"], old.host, call["credentials"][n], call["kbps"])
            old.log["events"] += new.log["events"]
            new.succeed(old).ssrcs = [self.dice.getrandbits(32) for _ in "av"]

    async def restart_ice(self, call, parties, lists):
        """Now and then, and after 0.7 s of silence, both allocate again with the same names, and keep their streams."""
        while True:
            def is_silent():
                return any(now() > max(since, it.log["got"][0][-1][1] if it.log["got"][0] else 0) + 0.7 for it in parties)
            since = now() + 1.3
            is_forced = await until(is_silent, self.dice.uniform(6, 14))
            for tries in range(100):
                olds, news = list(parties), []
                for old, servers in zip(olds, lists, strict=False):
                    others = [it for it in servers if old.server[0] + ":" not in it["urls"][0]]
                    news.append(Turn(old.log["kind"], old.host, self.dice.choice(others if is_forced and others and not tries else servers), call["kbps"]).succeed(old))
                olds[0].event("ice_restart", is_forced=bool(is_forced), tries=tries, servers=[it.server[0] for it in news])
                self.spares[id(call)] = news
                with contextlib.suppress(TimeoutError):
                    if all(await asyncio.wait_for(asyncio.gather(*(it.allocate() for it in news)), 1)):
                        news[0].spawn(news[0].check(news[1], True)), news[1].spawn(news[1].check(news[0], False))
                        if await until(lambda: all(it.is_talking for it in news), 2):
                            break
                for old, new in zip(olds, news, strict=False):
                    old.is_talking = True
                    self.later(self.let_go(new, 0))
            parties[:] = news
            [self.later(self.let_go(it, self.dice.choice((0, 3)))) for it in olds]

    async def let_go(self, party, seconds):
        party.is_talking = False
        await sleep(seconds), await party.release(), party.close()

    def later(self, work):
        self.tasks.add(task := asyncio.create_task(work)), task.add_done_callback(self.tasks.discard)

    async def servers(self, call):
        extra = {} if self.plan.get("is_old") else {"fleet_only": True} | ({"video_kbps": call["kbps"]} if call["kbps"] and not self.plan.get("unnamed") else {})
        return [(await self.ask("POST /v1/turn", {"user": user, "site": site} | extra))["iceServers"] for user, site in zip(call["users"], call["sites"], strict=False)]

    async def turn(self, call, parties):
        for site, servers in zip(call["sites"], lists := await self.servers(call), strict=False):
            way = call["kind"].split("-")[1] if not parties or self.dice.random() < 0.5 else "udp"
            parties.append(Turn(f"turn-{way}", f"udp@{site}", servers[0], call["kbps"]))
        a, b = parties
        a.peer_id, b.peer_id = b.id, a.id
        if all(await asyncio.gather(a.allocate(), b.allocate())):
            a.spawn(a.check(b, True)), b.spawn(b.check(a, False))
            if await until(lambda: a.is_talking and b.is_talking, self.dice.choice((4, 12))):
                def is_dead():
                    return any(it.log["got"][0] and now() > it.log["got"][0][-1][1] + 8 for it in parties)
                restarting = asyncio.create_task(self.restart_ice(call, parties, lists) if call["kind"].endswith("restart") else sleep(0))
                await self.hold(call, is_dead if not call["kind"].endswith("restart") else lambda: False)
                restarting.cancel()
                [self.later(self.let_go(it, 0)) for it in self.spares.pop(id(call), []) if it not in parties and it.is_open]
                a, b = parties
                a.bye(), b.bye()
        await asyncio.gather(a.release(), b.release())

    async def stack(self, call, parties):
        """stack-NAME-ice, -sidecar, -turn, -turntcp: the parties of tests/stacks, each on a watched host."""
        _, name, way = call["kind"].split("-")
        call["kbps"] = call["kbps"] and 600
        credentials = await self.servers(call) if way.startswith("turn") else await self.mint(call, True)
        try:
            for n, (device, credential) in enumerate(zip(call["devices"], credentials, strict=False)):
                parties.append(party := Stack(f"{name}-{way}", device))
                turn = credential[0] | {"urls": credential[0]["urls"][way == "turntcp"]} if way.startswith("turn") else None
                if turn:
                    party.log["server"] = turn["urls"].split(":")[1]
                local = {"ufrag": "meshline" + secrets.token_hex(2), "pwd": credential["ice"]["pwd"]} if way == "ice" and name in NEED_SIGNED_CHALLENGES else None
                stun = turn["urls"].split(":")[1] if turn else credential["edges"][0]["address"].split(":")[0]
                options = {"offers": not n, "kinds": ["audio", *["video"] * bool(call["kbps"]), "data"], "turn": turn, "local": local, "stun": f"stun:{stun}:3478"}
                await party.launch(device, [*COMMANDS[name], json.dumps(options)], party.on, open(f"{self.folder}/{device}.log", "a"))
            def sidecar(n, verb, body):
                return self.ask(f"{verb} /v1/parties/{call['name']}", body, asyncio.open_unix_connection(f"{self.folder}/sidecar-{call['devices'][n]}/api.sock"))
            if way == "sidecar":
                credentials = [await sidecar(n, "PUT", {"credential": it}) for n, it in enumerate(credentials)]
            for sender, receiver in (0, 1), (1, 0):
                if not await until(lambda: parties[sender].description, 25):
                    raise ConnectionError("no description")
                description = parties[sender].description
                if way == "sidecar":
                    await sidecar(sender, "PUT", {"description": description["sdp"]})
                parties[receiver].tell(**description if way.startswith("turn") else edited(description, credentials[receiver]["ice"], (name, way) == ("firefox", "ice")))
                parties[receiver].event("dialled")
            if await until(lambda: all(it.hears() for it in parties), call.get("patience_s", 10)):
                await self.hold(call, lambda: any(now() > it.log["heard"][-1] + 8 for it in parties))
        finally:
            for n, it in enumerate(parties):
                it.close(), it.writer.close()
                if way == "sidecar":
                    with contextlib.suppress(Exception):
                        await sidecar(n, "DELETE", {})
            for it in parties:
                await asyncio.wait([it.reading], timeout=5)
                it.child.kill()

    async def page(self, call, parties, *browsers):
        call["kbps"] = call["kbps"] and 600
        for browser, device, credential, name in zip(browsers, call["devices"], await self.mint(call, True), call["kind"].split("-")[1:], strict=False):
            parties.append(page := Page("page-" + name, device, browser))
            page.log["window"], page.log["state"] = self.dice.choice((1, 256)), True
            page.event("dialled", run=0), page.tell(join={"credential": credential, "window": page.log["window"], "video": bool(call["kbps"])})
            page.say(20)
        def is_over():
            return any(it.saw("refused", "ending", "ended") for it in parties)
        await until(lambda: all(it.saw("admitted") for it in parties) or is_over(), 20)
        if all(it.saw("admitted") for it in parties) and not is_over():
            chats = [asyncio.create_task(self.chat(it, lambda it=it: not is_over() and not it.is_loading)) for it in parties]
            end = now() + call["length"] + 15
            while not await until(lambda: is_over() or self.is_over() or now() > end, self.dice.uniform(5, 14)):
                it = self.dice.choice(parties)
                it.is_loading = True
                it.event("killed", run=it.run), it.tell(reload=True)
            call["held_until"] = now()
            [it.cancel() for it in chats]
        it = self.dice.choice(parties)
        it.event("hang_up", run=it.run), it.tell(hangup=True)
        await until(lambda: all(it.saw("ended") for it in parties), 70)
        for it in parties:
            it.tell(close=True)
        await sleep(0.3)


class Stack(Talker, Process):
    description = None

    def __init__(self, kind, host):
        super().__init__(kind, host)
        self.log["heard"] = []

    def hears(self):
        return self.log["heard"]

    def on(self, said):
        if "sdp" in said:
            self.description = said
        elif said.get("got") == "audio":
            self.log["heard"].append(round(now(), 4))
        elif "state" in said or "event" in said:
            self.event(**{"event": "state"} | said)


class Browser(Process):
    page, is_ready = None, False

    def on(self, event):
        self.is_ready = True
        if page := self.page:
            page.run += event["event"] == "reloaded"
            page.is_loading &= event["event"] != "resumed"
            page.note(event)


class Page(Talker, Messenger):
    run, is_loading = 0, False

    def __init__(self, kind, host, browser):
        super().__init__(kind, host)
        self.tell, browser.page = browser.tell, self


async def main(plan):
    gc.disable()
    caller, stalls = Caller(plan), []
    talking = asyncio.create_task(clients.talk(stalls))
    await asyncio.gather(*(caller.line(**it) for it in plan["lines"]))
    while caller.tasks:
        await asyncio.wait(caller.tasks)
    print(json.dumps({"stalls": stalls}), file=caller.out, flush=True)
    talking.cancel()


if __name__ == "__main__":
    asyncio.run(main(json.loads(sys.argv[1])))
