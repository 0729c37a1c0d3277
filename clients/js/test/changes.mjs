// Calls in real browsers whose apps change their media, while pages are reloaded and edges fail.
//
// SEEDS=1,2,3 and STEPS=40 choose the random calls. On a quiet machine, set LONGEST_GAP_MS=1000.
// Seeds under 8 draw ten basic steps freely. Seeds 8 to 15 take each further step once, and higher ones each of both lists.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Apps } from "./app.mjs";
import { Browser } from "./browser.mjs";
import { Lab } from "./lab.mjs";

/** By then a page has tried a restart for the silence. */
const SILENCE_MS = 2500;

/** Each of the `names` is a party's browser. */
async function connect(t, names, isServerCall) {
  // Hooks run in order, so this one runs before any browser closes.
  let isEnding = false;
  t.after(() => void (isEnding = true));
  const started = new Map([...new Set(names)].map((name) => [name, Browser.start(t, name)]));
  const [lab, ...browsers] = await Promise.all([Lab.start(t, { sites: ["london", "new-york"], relays: 3 }), ...names.map((it) => started.get(it))]);
  const apps = await Apps.connect(lab, browsers, isServerCall, () => isEnding);
  await apps.recovery();
  return [apps, ...apps.parties];
}

test("a call in Chromium resumes after either party's hold", async (t) => {
  const [apps, a, b] = await connect(t, ["chromium", "chromium"]);
  for (const [party, direction] of [[a, "sendonly"], [b, "inactive"]]) {
    await apps.change(party, { direction });
    await sleep(SILENCE_MS);
    await apps.settle();
    await apps.change(party, { direction: "sendrecv" });
    await apps.settle();
  }
});

test("Chromium's simulcast and data channel come back after the other page's reload", async (t) => {
  const [apps, a, b] = await connect(t, ["chromium", "chromium"]);
  for (const changes of [{ simulcast: true }, { channel: true }]) {
    await apps.change(b, changes);
    await sleep(SILENCE_MS);
    await apps.settle();
    await a.reload();
    await apps.settle();
  }
});

test("Firefox leaves its edge while its offer is open, and the offer still takes effect", async (t) => {
  const [apps, a, b] = await connect(t, ["firefox", "firefox"]);
  for (const [party, kind] of [[a, "crash"], [b, "pause"]]) {
    await apps.whileDeaf(apps.other(party), () => apps.change(party, { camera: true }).then(() => apps.strike(party, kind)));
    await apps.settle();
    await apps.recovery();
  }
});

test("Chromium restarts ICE after the other party has declined its simulcast", async (t) => {
  const [apps, a] = await connect(t, ["chromium", "firefox"]);
  await apps.change(a, { simulcast: true });
  await apps.settle();
  await apps.changeNetwork(a);
  await apps.settle();
});

test("Firefox takes the offer that Chromium makes again, after its first has crossed one of Firefox's", async (t) => {
  const [apps, a, b] = await connect(t, ["firefox", "chromium"]);
  const both = (step) => Promise.all([a, b].map(({ page }) => page.evaluate(step)));
  await both("holdSockets()");
  await Promise.all([apps.change(a, { camera: true }), apps.change(b, { camera: true, sharesNoSection: true })]);
  await sleep(300);
  await both("releaseSockets()");
  await apps.settle();
});

test("Firefox shows a transceiver's video though its first offer was withdrawn", async (t) => {
  const [apps, a, b] = await connect(t, ["firefox", "firefox"]);
  for (const party of [a, b]) {
    await apps.withdraw(party, { screen: true });
    await apps.settle();
  }
});

test("Chromium takes two videos that change places when Firefox's first offer of them is withdrawn", async (t) => {
  const [apps, , b] = await connect(t, ["chromium", "firefox"]);
  await apps.withdraw(b, { camera: true, simulcast: true, isCameraLast: true });
  await apps.settle();
});

test("both parties can still add tracks after the transceiver of a withdrawn offer was stopped", async (t) => {
  const [apps, a, b] = await connect(t, ["firefox", "chromium"]);
  for (const party of [a, b]) {
    await apps.withdraw(party, { screen: true }, { screen: false });
    await apps.settle();
  }
  for (const party of [b, a]) {
    await apps.change(party, { screen: true });
    await apps.settle();
  }
  await sleep(1000);
  const offered = () => b.page.evaluate("peer.remoteDescription.sdp.match(/^o=.*/m)[0]");
  assert.equal(await offered(), await sleep(1500).then(offered));
});

test("a hold stands, and can be ended, after the other page's reload", async (t) => {
  const [apps, a, b] = await connect(t, ["chromium", "firefox"]);
  for (const [party, direction] of [[a, "inactive"], [b, "sendonly"]]) {
    await apps.change(party, { direction });
    await apps.settle();
    await apps.reload(apps.other(party));
    await sleep(2 * SILENCE_MS);
    await apps.settle();
    await apps.change(party, { direction: "sendrecv" });
    await apps.settle();
  }
});

test("a second tab takes a server's call over, though the first has moved to another edge", async (t) => {
  const [apps, first, server] = await connect(t, ["chromium", "chromium"], true);
  await apps.strike(first, "crash");
  await apps.recovery();
  await first.page.evaluate("call.on('ended', (event) => record.push({ name: 'ended', ...event }))");
  await server.page.evaluate("peer.close()");
  await server.join();
  const second = await apps.browsers[0].party(first.credential);
  await apps.add(0, Object.assign(second, { credential: first.credential, nat: first.nat }));
  await apps.settle();
  assert.equal((await first.event("ended")).reason, "superseded");
});

const PAIRS = [["chromium", "chromium"], ["firefox", "chromium"], ["chromium", "firefox"], ["firefox", "firefox"]];

for (const seed of (process.env.SEEDS ?? "1,6,13").split(",").map(Number)) {
  const [names, isServerCall] = [PAIRS[seed % 4], seed % 8 >= 4];
  test(`random steps of seed ${seed}: ${names.join(" and ")}, by ${isServerCall ? "joinServer" : "join"}`, async (t) => {
    const [apps] = await connect(t, names, isServerCall);
    // On plain connections too, Chromium can't both send simulcast to Firefox and take its offers, and it shows no video
    // that comes in a section in which it sends simulcast.
    const limit = names.includes("firefox") ? { hasOneLayer: true } : { sharesNoSection: true };
    for (const party of apps.parties.filter((_, place) => names[place] === "chromium")) await apps.change(party, limit);
    const stopsTransceivers = seed % 16 >= 8;
    if (stopsTransceivers) for (const party of apps.parties) await apps.change(party, { sharesNoSection: true });
    let state = Math.imul(seed, 2654435761);
    const pick = (all) => all[Math.floor(((state = (Math.imul(state, 1664525) + 1013904223) >>> 0) / 2 ** 32) * all.length)];
    const fault = () => pick(["crash", "pause", "isolate"]);
    const track = ({ wants }) => pick([{ camera: !wants.camera }, { camera: !wants.camera }, { simulcast: true }, { channel: true }]);
    // A change to this list changes what every seed under 8 draws. Add steps to `further`.
    const basic = {
      hold: (it) => apps.change(it, { direction: it.wants.direction === "sendrecv" ? pick(["sendonly", "recvonly", "inactive"]) : "sendrecv" }),
      mute: (it) => apps.change(it, { isMuted: !it.wants.isMuted }),
      resume: () => Promise.all(apps.parties.map((it) => apps.change(it, { direction: "sendrecv", isMuted: false }))),
      track: (it) => apps.change(it, track(it)),
      "crossed offers": () => Promise.all(apps.parties.map((it) => apps.change(it, track(it)))),
      fault: (it) => apps.strike(it, fault()).then(() => apps.recovery()),
      "fault and offer": (it) => apps.strike(it, fault(), () => apps.change(it, track(it))).then(() => apps.recovery()),
      ...(seed < 8 && !isServerCall && { reload: (it) => it.reload() }),
    };
    const further = {
      "fault under an open offer": (it) =>
        apps.whileDeaf(apps.other(it), () => apps.change(it, { camera: !it.wants.camera }).then(() => apps.strike(it, fault()))).then(() => apps.recovery()),
      "hold and resume": async (it) => {
        await basic.resume().then(() => apps.settle());
        await basic.hold(it).then(() => sleep(SILENCE_MS)).then(() => apps.settle());
        await basic.hold(it);
      },
      "reload and recovery": (it) => apps.reload(it).then(() => apps.settle()).then(() => apps.recovery()),
      "other devices": (it) => apps.change(it, { otherDevices: !it.wants.otherDevices }),
      "withdrawn offer": (it) => apps.withdraw(it, track(it)),
      // Stopping a transceiver also ends what the other party sends in its section.
      ...(stopsTransceivers && { screen: (it) => apps[pick(["change", "withdraw"])](it, { screen: !it.wants.screen }) }),
    };
    const steps = seed < 8 ? basic : seed < 16 ? further : { ...basic, ...further };
    const length = Number(process.env.STEPS ?? (steps === basic ? 10 : Object.keys(steps).length));
    for (let [count, left] = [0, []]; count < length; count++) {
      if (left.length === 0) left = Object.keys(steps);
      const [name, party] = [pick(left), pick(apps.parties)];
      if (steps !== basic) left = left.filter((it) => it !== name);
      t.diagnostic(`${name} at ${party.credential.party}, after ${JSON.stringify(apps.parties.map(({ wants }) => wants))}`);
      await steps[name](party);
      await apps.settle();
      await sleep(pick([0, 0, SILENCE_MS]));
    }
  });
}
