// Whole calls in real browsers, through real relays.
//
// The machine may be small and busy, so the limits here only tell the package's doing from the browser's own, which
// takes seconds. `trials.mjs` measures.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Browser } from "./browser.mjs";
import { Lab, until } from "./lab.mjs";
import { Nat } from "./nat.mjs";

const LONGEST_GAP_MS = 2000;

/** Sends a numbered message every 20 ms, until the page is reloaded or `isQuiet` is set. */
function chatter({ page }) {
  return page.evaluate(() => {
    setInterval(
      () =>
        window.isQuiet ||
        call.isFull ||
        call.send(`${call.counts.sent + 1} ${"é".repeat(call.counts.sent % 50 ? 0 : 2000)}`),
      20,
    );
  });
}

async function assertEachMessageCameOnceInOrder(from, to) {
  const sent = await from.page.evaluate(() => ((window.isQuiet = true), call.counts.sent));
  // Each message takes a round trip, so the patience is for twenty.
  for (let count = 0; count < sent; count += 20) {
    await until("more messages", () => to.page.evaluate((count) => call.counts.received >= count, count));
  }
  await until("every acknowledgement", () => from.page.evaluate(() => call.counts.acked === call.counts.sent));
  const messages = await until("every message", () => to.events("message").then((all) => all.length >= sent && all));
  const numbers = Array.from({ length: sent }, (_, place) => place + 1);
  assert.ok(sent > 20);
  assert.deepEqual(
    messages.map(({ seq }) => seq),
    numbers,
  );
  assert.deepEqual(
    messages.map(({ body }) => parseInt(body)),
    numbers,
  );
}

/** Strikes the party's edge, and gives the gap in its audio. */
async function strikeEdge(lab, party, kind, seconds) {
  const [edge, began] = [await party.edge(), performance.now()];
  await lab.fault(kind, edge, seconds);
  await party.leaves(edge);
  return party.nat.gapSince(began);
}

test("pages", { concurrency: 2 }, async (suite) => {
  const [chromium, firefox] = await Promise.all([Browser.start(suite), Browser.start(suite, "firefox")]);
  // Chromium opens only 16 microphones, so the later cases start their own.
  const cases = [];
  // SHARD=1/3 runs every third case, from the first, so that three runs can share them.
  const [shard, shards] = (process.env.SHARD ?? "1/1").split("/").map(Number);
  let listed = 0;
  const it = (name, body) => listed++ % shards === shard - 1 && cases.push(suite.test(name, body));

  it("a call moves to an edge that was down for so long that the browser forgot it", async (t) => {
    const lab = await Lab.start(t, { sites: ["london", "new-york"], store: "new-york" });
    const credentials = await lab.call();
    // Without its neighbour's edges, A has only the two at home.
    credentials[0].edges.length = credentials[0].ice.candidates.length = 2;
    const [a, b] = await chromium.connect(credentials);
    const [first, second] = [await a.edge(), await until("a standby", () => a.standby())];
    await lab.fault("crash", second, 20);
    await until("the standby's death", async () => !(await a.standby()));
    await until("its return", async () => (await a.standby()) === second);
    assert.equal(await a.edge(), first);
    assert.ok((await strikeEdge(lab, a, "crash", 30)) < LONGEST_GAP_MS);
    await b.hears();
  });

  it("media and messages outlive an edge's death or pause, a reload and a change of network", async (t) => {
    const lab = await Lab.start(t);
    const [a, b] = await chromium.connect(await lab.call());
    const { edge, path } = await a.event("admitted");
    assert.deepEqual([edge.split("/")[0], path[0], path.at(-1)], ["london", "london", "new-york"]);
    await Promise.all([a, b].map(chatter));

    await until("a standby", () => a.standby());
    assert.ok((await strikeEdge(lab, a, "crash", 2)) < LONGEST_GAP_MS);
    await until("a standby", () => b.standby());
    assert.ok((await strikeEdge(lab, b, "pause", 4)) < LONGEST_GAP_MS);

    for (const party of [a, b]) {
      await party.reload();
      await chatter(party);
      await Promise.all([a.hears(), b.hears()]);
    }

    const before = (await a.events()).length;
    a.nat.changeNetwork();
    const since = async (name) => (await a.events()).slice(before).find((event) => event.name === name);
    await until("word of the interruption", () => since("interrupted"));
    assert.ok((await until("its end", () => since("restored"))).gapMs > 250);
    await Promise.all([a.hears(), b.hears()]);

    await assertEachMessageCameOnceInOrder(a, b);
    await assertEachMessageCameOnceInOrder(b, a);
    await a.page.evaluate(() => call.hangUp());
    const endings = await Promise.all([a, b].map((party) => party.event("ended")));
    assert.deepEqual(
      endings.map(({ reason, isSettled }) => [reason, isSettled]),
      [
        ["hung-up", true],
        ["peer-hung-up", true],
      ],
    );
    assert.deepEqual([...(await a.events("error")), ...(await b.events("error"))], []);
  });

  it("Chromium keeps its standby through later offers, whoever makes them", async (t) => {
    const lab = await Lab.start(t);
    const browser = await Browser.start(t);
    const [a, b] = await browser.connect(await lab.call("london", "new-york", "--video"));
    const writableEdges = ({ page }) =>
      page.evaluate(async () => {
        const stats = await peer.getStats();
        const pairs = [...stats.values()].filter((it) => it.type === "candidate-pair" && it.writable);
        return new Set(pairs.map((it) => stats.get(it.remoteCandidateId)).map((it) => `${it.address} ${it.port}`)).size;
      });
    for (const [offerer, other] of [
      [a, b],
      [b, a],
    ]) {
      await until("standbys", async () => (await writableEdges(a)) > 1 && (await writableEdges(b)) > 1);
      await offerer.page.evaluate(() => addVideo());
      await other.hears("video");
      assert.ok((await writableEdges(a)) > 1 && (await writableEdges(b)) > 1);
    }
  });

  it("Chromium can still negotiate after the other page has stopped its first transceiver", async (t) => {
    const lab = await Lab.start(t);
    const credentials = await lab.call("london", "new-york", "--video");
    const [a, b] = [await chromium.party(credentials[0]), await chromium.party(credentials[1])];
    const withVideo = () => {
      const get = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
      navigator.mediaDevices.getUserMedia = (wanted) => get({ ...wanted, video: { width: 160, height: 120 } });
    };
    await Promise.all([a, b].map((it) => it.page.evaluate(withVideo).then(() => it.join())));
    await Promise.all([a.hears("video"), b.hears("video")]);
    await b.page.evaluate(() => peer.getTransceivers()[0].stop());
    await until("the stop", () => a.page.evaluate(() => /^m=audio 0 /m.test(peer.currentRemoteDescription.sdp)));
    await Promise.all([a.hears("video"), b.hears("video")]);
    await b.reload();
    await a.hears();
    assert.deepEqual([...(await a.events("error")), ...(await b.events("error"))], []);
  });

  it("a DTLS handshake that fails is made again, at either end or at both", async (t) => {
    const lab = await Lab.start(t);
    const [a, b] = await chromium.connect(await lab.call());
    for (const victims of [[b], [a], [a, b]]) {
      await b.page.reload();
      victims.forEach(({ nat }) => (nat.handshakesToSpoil = 1));
      await b.join();
      await Promise.all([a.hears(), b.hears()]);
      assert.ok(victims.every(({ nat }) => nat.handshakesToSpoil < 1));
    }
  });

  it("an acknowledged message waits in the mailbox, and a refusal has its reason", async (t) => {
    const lab = await Lab.start(t, { linkMbps: 1 });
    const [a, b] = await Promise.all((await lab.call()).map((credential) => chromium.party(credential)));
    await a.join();
    await a.page.evaluate(() => call.send("ring"));
    await a.event("acked");
    await a.page.close();
    await b.join();
    assert.equal((await b.event("message")).body, "ring");

    const tooBig = await Promise.all((await lab.call("london", "new-york", "--video")).map((it) => chromium.party(it)));
    await Promise.all(tooBig.map((party) => party.join()));
    for (const party of tooBig) {
      assert.equal((await party.event("refused")).reason, "capacity");
      assert.equal((await party.event("ended")).reason, "refused");
    }

    const [own, other] = await lab.call();
    const forged = await chromium.party({ ...own, token: own.token.replace(/[^.]+$/, other.token.split(".")[2]) });
    await forged.join();
    const [{ at: began }, { at, reason }] = [await forged.event("joined"), await forged.event("refused")];
    assert.deepEqual([reason, at - began < LONGEST_GAP_MS], ["credential", true]);
  });

  it("Firefox moves itself, as offerer and as answerer", async (t) => {
    const lab = await Lab.start(t);
    const [a, b] = await firefox.connect(await lab.call());
    // An edge that is cut off misses the news of its replacement. A's next move is back to it.
    const first = await a.edge();
    assert.ok((await strikeEdge(lab, a, "isolate", 2)) < LONGEST_GAP_MS);
    await until("the first edge to stand by", async () => (await a.standby()) === first);
    for (const [party, kind] of [
      [a, "crash"],
      [b, "pause"],
    ]) {
      assert.ok((await strikeEdge(lab, party, kind, 30)) < LONGEST_GAP_MS);
      await Promise.all([a.hears(), b.hears()]);
    }
  });

  it("Firefox passes over a relay that is drained, and leaves its own when that is", async (t) => {
    const lab = await Lab.start(t, { sites: ["london", "new-york"], relays: 3 });
    const credentials = await lab.call();
    const first = credentials[0].edges[0].name;
    await lab.operate("drain", "--relay", first);
    const [a, b] = await firefox.connect(credentials);
    await until("another edge than the drained one", async () => (await a.edge()) !== first);
    const edge = await a.edge();
    await lab.operate("drain", "--relay", edge);
    await until("a third edge", async () => ![first, edge].includes(await a.edge()), 90_000);
    await Promise.all([a.hears(), b.hears()]);
  });

  it("Firefox leaves a paused edge although the other party sends no audio", async (t) => {
    const lab = await Lab.start(t);
    const [a, b] = await firefox.connect(await lab.call());
    await until("a standby", () => a.standby());
    await b.page.evaluate(() => peer.getSenders()[0].replaceTrack(null));
    // The silence itself makes A try another edge, once.
    await sleep(6000);
    const [edge, began] = [await a.edge(), performance.now()];
    await lab.fault("pause", edge, 30);
    await until(`a move from ${edge}`, async () => ![edge, undefined].includes(await a.edge()));
    await b.hears();
    assert.ok(b.nat.gapSince(began) < LONGEST_GAP_MS);
  });

  it("Firefox and Chromium each outlive the other's reload, and add video at the same moment", async (t) => {
    const lab = await Lab.start(t);
    const [a, b] = await firefox.connect(await lab.call("london", "new-york", "--video"), chromium);
    for (const party of [b, a]) {
      await party.reload();
      await Promise.all([a.hears(), b.hears()]);
    }
    await Promise.all([a, b].map(({ page }) => page.evaluate(() => addVideo())));
    await Promise.all([a.hears("video"), b.hears("video")]);
    assert.deepEqual([...(await a.events("error")), ...(await b.events("error"))], []);
  });

  it("Firefox keeps its DTLS role when it restarts ICE after it has answered an offer", async (t) => {
    const lab = await Lab.start(t);
    const [a, b] = await firefox.connect(await lab.call("london", "new-york", "--video"), await Browser.start(t));
    await b.page.evaluate(() => addVideo());
    await a.hears("video");
    const local = () => a.page.evaluate(() => peer.currentLocalDescription.sdp.match(/^a=(setup|ice-ufrag):\S+/gm).sort());
    const before = await local();
    await a.page.evaluate(() => dispatchEvent(new Event("online")));
    await until("a restart", async () => (await local())[0] !== before[0]);
    assert.deepEqual([before.at(-1), (await local()).at(-1)], ["a=setup:passive", "a=setup:passive"]);
    await Promise.all([a.hears(), b.hears()]);
  });

  it("Firefox finds its edge again if it moves just as the other page comes back from a reload", async (t) => {
    const chromium = await Browser.start(t);
    const lab = await Lab.start(t);
    const [a, b] = await firefox.connect(await lab.call(), chromium);
    await until("a standby", () => a.standby());
    // The silence makes A move, and this connection is replaced before a reading shows where to.
    await a.page.evaluate(() => {
      const [old, set] = [peer, peer.setRemoteDescription];
      old.setRemoteDescription = (description) => {
        [window.hasMoved, old.getStats] = [true, () => new Promise(() => {})];
        return set.call(old, description);
      };
    });
    await b.page.reload();
    await until("a move", () => a.page.evaluate(() => window.hasMoved));
    await sleep(1000);
    await b.join();
    await Promise.all([a.hears(), b.hears()]);
  });

  it("Firefox goes on watching when its connection is replaced during a reading", async () => {
    const page = await firefox.open();
    await page.evaluate(async () => {
      const { watchArrivals } = await import("/src/arrivals.js");
      let peer = new RTCPeerConnection();
      peer.addTransceiver("audio");
      await peer.setLocalDescription();
      const step = () => ((window.isWatching = true), peer.close());
      watchArrivals(() => peer, undefined, step);
      peer.close();
      peer = new RTCPeerConnection();
    });
    await until("a reading", () => page.evaluate(() => window.isWatching));
  });

  it("offers that cross are both made good, whichever browser gives way", async (t) => {
    const chromium = await Browser.start(t);
    const lab = await Lab.start(t);
    for (const [first, second] of [
      [firefox, chromium],
      [chromium, firefox],
    ]) {
      const parties = await first.connect(await lab.call("london", "new-york", "--video"), second);
      await parties[0].reload();
      await Promise.all(parties.map((party) => party.hears()));
      // Neither offer leaves before both are made.
      await Promise.all(parties.map(({ page }) => page.evaluate(() => holdSockets())));
      await Promise.all(parties.map(({ page }) => page.evaluate(() => addVideo())));
      await sleep(300);
      await Promise.all(parties.map(({ page }) => page.evaluate(() => releaseSockets())));
      await Promise.all(parties.map((party) => party.hears("video")));
      assert.deepEqual((await Promise.all(parties.map((party) => party.events("error")))).flat(), []);
      await Promise.all(parties.map(({ page }) => page.evaluate(() => call.hangUp())));
    }
  });

  it("a page drops and counts the media that is held up after its edge", async (t) => {
    const chromium = await Browser.start(t);
    const lab = await Lab.start(t);
    const [a, b] = await chromium.connect(await lab.call("london", "new-york", "--video"), firefox);
    await Promise.all([a, b].map(({ page }) => page.evaluate(() => addVideo())));
    for (const party of [a, b]) {
      const late = () => party.page.evaluate(() => call.late);
      await party.plays("video");
      const before = await late();
      // Any longer, and Firefox would leave its edge.
      await party.nat.holdMedia(550);
      await until("a late packet to be dropped", async () => (await late()) > before);
      await Promise.all([party.plays("audio"), party.plays("video")]);
    }
  });

  it("a page whose worker does not load says so, and is heard", async (t) => {
    const chromium = await Browser.start(t);
    const lab = await Lab.start(t);
    const [own, other] = await lab.call();
    const parties = [await chromium.party(own), await firefox.party(other)];
    await Promise.all(parties.map(({ page }) => page.goto(`${page.url()}?no-worker`)));
    await Promise.all(parties.map((party) => party.join()));
    for (const party of parties) {
      assert.match((await party.event("error")).message, /can't drop late packets/);
      await party.plays("audio");
    }
  });

  it("a TURN call moves to its second server", async (t) => {
    const lab = await Lab.start(t);
    const [page, { relays }] = [await chromium.open(), lab.cluster];
    await page.evaluate((...lists) => callByTurn(lists), lab.turnServers("london"), lab.turnServers("new-york"));
    const server = () => page.evaluate(() => turnServer());
    const first = await until(
      "a relayed call",
      async () => (await page.evaluate(() => received("audio"))) > 25 && server(),
    );

    await lab.fault("crash", relays.find(({ turn }) => first.includes(turn)).name, 30);
    await until("another server", async () => ![first, undefined].includes(await server()));
    const gapMs = await until("audio", () => page.evaluate(() => longestGap > 250 && longestGap));
    assert.ok(gapMs < LONGEST_GAP_MS, `${gapMs} ms`);
  });

  it("a TURN call drops and counts the media that is held up after its server", async (t) => {
    const chromium = await Browser.start(t);
    const lab = await Lab.start(t);
    const [page, nat] = [await chromium.open(), new Nat()];
    const servers = await Promise.all(lab.turnServers("london").map((server) => nat.frontTurn(server)));
    await page.evaluate((...lists) => callByTurn(lists), servers, lab.turnServers("new-york"));
    const [played, late] = [() => page.evaluate(() => played("audio")), () => page.evaluate(() => filters[0].count)];
    await until("a second of audio", async () => (await played()) > 48_000);
    const before = await late();
    await nat.holdMedia(550);
    await until("a late packet to be dropped", async () => (await late()) > before);
    const then = await played();
    await until("more audio", async () => (await played()) > then + 48_000);
  });

  it("a TURN call is heard though its worker does not load, or it is watched too late for one", async (t) => {
    const chromium = await Browser.start(t);
    const lab = await Lab.start(t);
    for (const [query, isCalledLate] of [["?no-worker", false], ["", true]]) {
      const page = await chromium.open();
      await page.goto(page.url() + query);
      const servers = [lab.turnServers("london"), lab.turnServers("new-york")];
      await page.evaluate((...words) => callByTurn(...words), servers, false, isCalledLate);
      await until(`audio: ${query}, ${isCalledLate}`, () => page.evaluate(async () => (await played("audio")) > 48_000));
      await page.close();
    }
  });

  it("a TURN call goes on by its spare connection while no signalling gets through", async (t) => {
    const chromium = await Browser.start(t);
    const lab = await Lab.start(t);
    const [page, { relays }] = [await chromium.open(), lab.cluster];
    await page.evaluate((...lists) => callByTurn(lists, true), lab.turnServers("london"), lab.turnServers("new-york"));
    await until("spare connections", () => page.evaluate(() => hasSpares()));
    const first = await page.evaluate(() => {
      connections.forEach((it) => (it.onnegotiationneeded = null));
      return turnServer();
    });

    await lab.fault("crash", relays.find(({ turn }) => first.includes(turn)).name, 30);
    const heard = () => page.evaluate(() => Promise.all(connections.slice(2).map((it) => received("audio", it))));
    await until("audio each way", async () => (await heard()).filter((packets) => packets > 10).length === 2);
    // Chromium moves so young a call by itself, after 2.5 s. The way back to the first connection counts too.
    await sleep(5000);
    const gapMs = await page.evaluate(() => playedGap);
    assert.ok(gapMs > 250 && gapMs < LONGEST_GAP_MS, `${gapMs} ms`);
  });

  it("a page that sends nothing keeps its port, and that port's next owner does not", async (t) => {
    const [lab, chromium] = [await Lab.start(t), await Browser.start(t)];
    for (const browser of [chromium, firefox]) {
      const [a, b] = await browser.connect(await lab.call("london", "new-york"), chromium);
      await a.page.evaluate(() => peer.getSenders()[0].replaceTrack(null));
      const muted = performance.now();
      // Its password counts from its next check, and Firefox's are up to 6 s apart.
      await sleep(12_000);
      assert.ok(a.nat.gapSince(muted) < LONGEST_GAP_MS, `${a.nat.gapSince(muted)} ms`);
      const left = performance.now();
      a.nat.strays = [];
      a.nat.changeNetwork();
      await sleep(4000);
      t.diagnostic(`its next owner got media for ${Math.round(a.nat.strays.at(-1) - left)} ms`);
      assert.ok(a.nat.strays.every((at) => at < left + LONGEST_GAP_MS));
      await b.page.evaluate(() => call.hangUp());
    }
  });

  await Promise.all(cases);
});
