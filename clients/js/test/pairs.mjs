// Calls between each two kinds of party, from one kind of credential, and on awkward networks.
//
//     test/isolated node --test --test-reporter=spec test/pairs.mjs
//
// With ALL=1 each kind calls each, and each party's edge is killed. That takes minutes, and holds gaps to their limits, so it needs
// a quiet machine. ONLY=PATTERN runs the cases whose titles match.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Browser } from "./browser.mjs";
import { Fleet, SUBNET, shell } from "./fleet.mjs";
import { Page, Phone, Server, TurnUser, place } from "./kinds.mjs";
import { until } from "./lab.mjs";

const IS_LONG = Boolean(process.env.ALL);

/** The limit of any gap in the short form, which must pass on a busy machine. */
const BUSY_GAP_MS = 10_000;

const KINDS = [Page, Phone, Server, TurnUser];
const EACH_TWO = [[Page, Phone], [Phone, Server], [Server, TurnUser], [TurnUser, Page], [Page, Server], [TurnUser, Phone]];

/** What a firewall lets through to the relays. ICE on TCP is known by STUN's cookie, after two bytes of length. */
const ONLY_TLS = "tcp dport 443 @ih,48,32 0x2112a442 drop; tcp dport 443 accept";
const firewall = (rules) => `nft 'table inet wall { chain out { type filter hook output priority 0; ip daddr != ${SUBNET}.0/24 accept; ${rules}; drop; }; }'`;

const a = (Kind, settings) => Object.assign(new Kind(), settings);
const allHear = (parties) => Promise.all(parties.map((it) => it.hears()));

/** Does `harm` to a call, and holds its gaps to the limit. */
async function outlives(t, parties, what, limitMs, harm) {
  const began = performance.now();
  await harm();
  await allHear(parties);
  const gaps = parties.map((it) => it.gapSince(began));
  t.diagnostic(`${what}: gaps of ${gaps.join(" and ")} ms`);
  assert.ok(gaps.every((it) => it < (IS_LONG ? limitMs : BUSY_GAP_MS)), `${what}: gaps of ${gaps} ms`);
  assert.deepEqual(parties.flatMap((it) => it.errors), []);
}

/** Waits until a fault would find the party prepared. A stock client can't tell, and checks one more pair every 48 ms. */
async function isPrepared(party) {
  await until("a standby", () => party.ask("hasStandby"));
  const goal = party.packets + 100;
  await until("two seconds of audio", () => party.packets > goal);
}

test("one credential and one `join`", async (suite) => {
  const args = ["--ignore-certificate-errors", `--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*, EXCLUDE ${SUBNET}.*`];
  const fleet = await Fleet.start(suite);
  const browser = await Browser.start(suite, "chromium", { args });
  const story = (title, run) =>
    suite.test(title, { skip: !title.match(process.env.ONLY ?? ""), todo: title.startsWith("known issue") }, async (t) => {
      await fleet.recover();
      await run(t, (...parties) => place({ test: t, fleet, browser }, parties));
    });
  const killEdge = async (t, parties, party) => {
    await fleet.recover();
    await isPrepared(party);
    const edge = await until("an edge", () => party.edge());
    await outlives(t, parties, `the edge of ${party.credential.party} is killed`, 1000, async () => {
      await fleet.kill(edge);
      await until("another edge", async () => ![edge, undefined].includes(await party.edge()));
    });
  };
  /** Pages and the test share a namespace, so this also lets the test ask whether relays are ready. */
  const wallPagesIn = (t, rules) => (shell(firewall(`tcp dport 9400 accept; ${rules}`)), t.after(() => shell("nft delete table inet wall")));

  for (const [A, B] of IS_LONG ? KINDS.flatMap((one) => KINDS.map((other) => [one, other])) : EACH_TWO) {
    await story(`${A.name} calls ${B.name}, and outlives an edge`, async (t, call) => {
      const parties = await call(a(A), a(B));
      await allHear(parties);
      for (const party of parties.slice(0, IS_LONG ? 2 : 1)) await killEdge(t, parties, party);
    });
  }

  await story("a phone and a page need no signalling, have messages, and outlive an edge", async (t, call) => {
    const parties = await call(a(Phone, { way: "messages" }), a(Page, { way: "messages" }));
    await allHear(parties);
    await killEdge(t, parties, parties[0]);
    // The first relay has the only mailbox, and nothing is acknowledged while that is down. Any other edge stays dead.
    if (!fleet.relays[0].process) await fleet.recover();
    for (const [from, to] of [parties, parties.toReversed()]) {
      await from.ask("send", `from ${from.credential.party}`);
      assert.equal((await to.event("message")).body, `from ${from.credential.party}`);
      await from.event("acked");
    }
  });

  await story("a phone that made the call outlives the other party's reloads", async (t, call) => {
    const parties = await call(a(Phone, { way: "messages" }), a(Page, { way: "messages" }));
    await allHear(parties);
    for (let count = 0; count < 2; count++) await parties[1].reload().then(() => allHear(parties));
    assert.deepEqual(parties[0].errors, []);
  });

  const moves = [["fade", "all along"], ["down", "all along"], ["fade", "later, as the app says"], ["fade", "later, unsaid"], ["down", "only then"]];
  for (const [how, when] of moves.slice(0, IS_LONG ? Infinity : 1)) {
    await story(`a phone's Wi-Fi ${how === "fade" ? "fades" : "goes down"}, and cellular is up ${when}`, async (t, call) => {
      const parties = await call(a(Phone, { hasCellular: when === "all along" }), a(Server));
      const [phone] = parties;
      await allHear(parties);
      if (when.startsWith("later")) phone.findCellular();
      if (when.endsWith("says")) {
        // On Linux, libwebrtc looks for new interfaces every 2 s.
        await sleep(2500);
        await outlives(t, parties, "the app says so", 500, () => phone.ask("networkChanged").then(() => sleep(2000)));
      }
      await isPrepared(phone);
      // By then libwebrtc has given up the pairs that it does not need.
      if (IS_LONG) await sleep(15_000);
      // It has no reason to prefer either interface.
      if (phone.latest.from !== phone.wifi.ip) [phone.wifi, phone.cellular] = [phone.cellular, phone.wifi];
      await outlives(t, parties, "the network changes", when === "only then" ? 3000 : 500, async () => {
        phone.wifi[how]();
        if (when === "only then") (phone.findCellular(), await phone.ask("networkChanged"));
        await until("the other network", () => phone.latest.from === phone.cellular.ip);
      });
    });
  }

  await story("a page with only TLS on port 443 connects, and outlives an edge", async (t, call) => {
    wallPagesIn(t, ONLY_TLS);
    const parties = await call(a(Page, { way: "messages" }), a(Phone, { way: "messages" }));
    await allHear(parties);
    t.diagnostic(`it was admitted after ${(await parties[0].event("admitted")).afterMs} ms`);
    assert.equal(parties[0].latest.by, "tls");
    // On a busy machine it may have been told that it had not connected yet.
    parties[0].events = parties[0].events.filter(({ code }) => code !== "unreachable");
    await killEdge(t, parties, parties[0]);
  });

  await story("a page with only TLS on port 443 outlives a reload after its credential has expired", async (t, call) => {
    wallPagesIn(t, ONLY_TLS);
    const parties = await call(a(Page, { way: "messages", terms: ["--valid-s", "25"] }), a(Phone, { way: "messages" }));
    await allHear(parties);
    const expiry = parseInt(parties[0].credential.iceServers[0].username);
    await until("the expiry", () => Date.now() / 1000 > expiry + 2);
    await parties[0].reload();
    await allHear(parties);
    assert.equal(parties[0].latest.by, "tls");
  });

  if (IS_LONG) {
    await story("a TURN user outlives its TURN server", async (t, call) => {
      const parties = await call(a(Server), a(TurnUser));
      await allHear(parties);
      await isPrepared(parties[1]);
      await sleep(15_000);
      const { from, edge } = parties[1].latest;
      await outlives(t, parties, `its server ${from === edge ? "and edge " : ""}is killed`, 1000, async () => {
        await fleet.kill(from);
        await until("its other server", () => parties[1].latest.from !== from);
      });
    });

    await story("known issue: a TURN user outlives a relay that is its edge and its server", async (t, call) => {
      const user = a(TurnUser);
      user.start = (world) => {
        const { edges, iceServers } = user.credential;
        iceServers.forEach((server, place) => (server.urls = server.urls.map((it) => it.replace(/[\d.]{7,}/, edges[place].address.split(":")[0]))));
        return TurnUser.prototype.start.call(user, world);
      };
      const parties = await call(a(Server), user);
      await allHear(parties);
      await sleep(6000);
      await killEdge(t, parties, user);
    });

    for (const [network, rules] of [["an open network", "ip protocol { tcp, udp } accept"], ["only TURN's port", `${ONLY_TLS}; udp dport 3478 accept`]]) {
      await story(`Firefox calls a phone from ${network}, and outlives an edge`, async (t, call) => {
        wallPagesIn(t, rules);
        const parties = await call(a(Page, { browser: await Browser.start(t, "firefox") }), a(Phone));
        await allHear(parties);
        await killEdge(t, parties, parties[0]);
        await sleep(3000);
        assert.equal(fleet.relays.some(({ ip }) => ip === parties[0].latest.from), network.includes("TURN"));
      });
    }

    await story("a page whose network begins to pass only TLS goes on", async (t, call) => {
      const parties = await call(a(Page), a(Phone));
      await allHear(parties);
      await outlives(t, parties, "the firewall closes", 5000, () => (wallPagesIn(t, ONLY_TLS), until("TLS", () => parties[0].latest.by === "tls")));
    });
  }

  await story("a phone that may use only TURN's port connects", async (t, call) => {
    const prepare = function () {
      this.host.shell(firewall(`${ONLY_TLS}; udp dport 3478 accept`));
    };
    await allHear(await call(a(Phone, { prepare }), a(Page)));
  });

  await story("a page with no way in is told, and connects when there is one", async (t, call) => {
    shell(firewall("tcp dport 9400 accept"));
    const parties = await call(a(Page), a(Phone));
    const { code, afterMs } = await parties[0].event("error").finally(() => shell("nft delete table inet wall"));
    t.diagnostic(`it was told after ${afterMs} ms`);
    assert.equal(code, "unreachable");
    assert.ok(afterMs < (IS_LONG ? 5000 : BUSY_GAP_MS), `${afterMs} ms`);
    await allHear(parties);
    assert.deepEqual(parties.map((it) => it.errors.length), [1, 0]);
  });
});
