// Two pages in Chromium, of which one loses a tenth of what is sent to it. Run it from the repository's root:
// clients/js/test/isolated node --test --test-reporter=spec tests/outside/webrtc/lossy.mjs

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import test from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { Browser } from "../../../clients/js/test/browser.mjs";
import { Lab, MESHLINE, until } from "../../../clients/js/test/lab.mjs";

const share = ({ received, lost }) => (100 * lost) / (received + lost);

/** The browser's own counts. */
const counts = (party, kind) =>
  party.page.evaluate(async (kind) => {
    const it = [...(await globalThis.peer.getStats()).values()].find((it) => it.type === "inbound-rtp" && it.kind === kind);
    return { received: it.packetsReceived, lost: it.packetsLost };
  }, kind);

/** Hangs up, and gives the call's record. */
async function finish(context, lab, party) {
  await party.page.evaluate(() => globalThis.call.hangUp());
  const trace = (...flags) => promisify(execFile)(MESHLINE, ["trace", "--dir", lab.dir, party.credential.call, ...flags]).catch((error) => error);
  const record = await until("the record", async () => {
    const it = JSON.parse((await trace()).stdout || "{}");
    return (it.record ?? it).is_complete && (it.record ?? it);
  });
  context.diagnostic((await trace("--explain")).stdout);
  return record;
}

test("a record's loss is within a point of the browser's own, through a reload, and blames that last mile", async (context) => {
  const [lab, browser] = await Promise.all([Lab.start(context), Browser.start(context)]);
  const [a, b] = await browser.connect(await lab.call("london", "new-york", "--video"));
  await b.page.evaluate(() => globalThis.addVideo());
  await a.hears("video");
  a.nat.downlinkLoss = 0.1;
  await sleep(15_000);
  // The counts of both start again at the reload.
  const read = () => Promise.all([a, b].map((it) => counts(it, "audio")));
  const first = await read();
  await a.reload();
  await a.hears();
  await sleep(15_000);
  const [own, other] = (await read()).map((it, place) => ({ received: first[place].received + it.received, lost: first[place].lost + it.lost }));

  const record = await finish(context, lab, a);
  const [ada, bob] = record.parties;
  context.diagnostic(`the browser lost ${share(own).toFixed(2)}%, and the record has ${share(ada.reported.audio).toFixed(2)}%`);
  assert(share(own) > 7 && Math.abs(share(ada.reported.audio) - share(own)) < 1);
  assert(Math.abs(share(bob.reported.audio) - share(other)) < 1 && ada.reported.video.received > 0);
  assert.deepEqual([ada.blame, ada.not_measured], [{ "last-mile": "a" }, undefined]);
});

for (const reports of [true, false]) {
  test(`the gap of a reload is not blamed on the other party, if the page sends ${reports ? "reports" : "none"}`, async (context) => {
    const [lab, browser] = await Promise.all([Lab.start(context), Browser.start(context)]);
    const [a, b] = await Promise.all((await lab.call("london", "new-york")).map((it) => browser.party(it)));
    // The package of `6a4c57e6` asks for a status with no report.
    const withhold = () => {
      const { send } = WebSocket.prototype;
      WebSocket.prototype.send = function (text) {
        send.call(this, text.startsWith('{"type":"status"') ? JSON.stringify({ ...JSON.parse(text), report: undefined }) : text);
      };
    };
    if (!reports) await Promise.all([a.page.evaluate(withhold), a.page.evaluateOnNewDocument(withhold)]);
    await Promise.all([a.join(), b.join()]);
    await a.hears();
    await sleep(5000);
    await a.reload();
    await a.hears();
    await sleep(5000);
    const [ada] = (await finish(context, lab, a)).parties;
    assert(ada.at_far_edge.audio.lost > 5 && Boolean(ada.reported) === reports, JSON.stringify(ada));
    assert(reports ? ada.blame["last-mile"] === "a" : ada.blame === "unknown" || ada.blame["last-mile"] === "a", JSON.stringify(ada));
  });
}

/** The next seconds of a party's audio: its rate in kbit/s, and the percentage that was concealed. */
async function listen(party, seconds) {
  const read = () =>
    party.page.evaluate(async () => [...(await globalThis.peer.getStats()).values()].find((it) => it.type === "inbound-rtp" && it.kind === "audio"));
  const [before, after] = [await read(), await sleep(seconds * 1000).then(read)];
  const more = (name) => after[name] - before[name];
  return { kbps: (8 * more("bytesReceived")) / more("timestamp"), concealed: (100 * more("concealedSamples")) / more("totalSamplesReceived") };
}

/** The flag that gives Chromium a sound that Opus takes for steady speech. Its own is a beep, whose rate swings. It needs ffmpeg. */
async function noise(context) {
  const folder = await mkdtemp(`${tmpdir()}/meshline-noise-`);
  context.after(() => rm(folder, { recursive: true }));
  await promisify(execFile)("ffmpeg", ["-f", "lavfi", "-i", "aevalsrc=0.2*sin(2*PI*(200+60*sin(5*t))*t)+0.1*random(0):d=10:s=48000", `${folder}/noise.wav`]);
  return `--use-file-for-fake-audio-capture=${folder}/noise.wav`;
}

for (const lossy of ["a", "b"]) {
  test(`audio for party ${lossy} is sent twice while it loses a tenth, and outlives an edge and new offers`, async (context) => {
    const [lab, browser] = await Promise.all([Lab.start(context), Browser.start(context, "chromium", { args: [await noise(context)] })]);
    const parties = await browser.connect(await lab.call("london", "new-york"));
    const [receiver, sender] = lossy === "a" ? parties : parties.toReversed();
    const usual = (await listen(receiver, 8)).kbps;
    const isTwice = async (party = receiver) => (await listen(party, 2)).kbps > 1.4 * usual;
    const began = performance.now();
    receiver.nat.downlinkLoss = 0.1;
    await until("RED", isTwice, 60_000);
    const tookS = Math.round((performance.now() - began) / 1000);
    const heard = await listen(receiver, 10);
    context.diagnostic(`after ${tookS} s: from ${usual} kbit/s to ${JSON.stringify(heard)}`);
    assert(heard.kbps > 1.4 * usual, "it stays on");

    const late = () => receiver.page.evaluate(() => globalThis.call.late);
    const lateBefore = await late();
    await receiver.nat.holdMedia(700);
    await until("late packets to be dropped", async () => (await late()) > lateBefore);

    const edge = await sender.edge();
    await lab.fault("crash", edge, 600);
    await sender.leaves(edge);
    for (const party of parties) {
      await party.page.evaluate(() => globalThis.peer.addTransceiver("video", { direction: "recvonly" }));
      await sleep(2000);
    }
    assert.deepEqual([await isTwice(receiver), await isTwice(sender)], [true, false]);

    receiver.nat.downlinkLoss = 0;
    await until("RED to end", async () => !(await isTwice()), 60_000);
    await Promise.all(parties.map((it) => it.plays("audio")));
    assert.deepEqual(await Promise.all(parties.map((it) => it.events("error"))), [[], []]);
  });
}

for (const [codec, outcome] of [["Opus", "admitted"], ["RED", "refused"], ["G.711", "refused"]]) {
  test(`on a link with room for two usual calls, a second is ${outcome} beside one of ${codec}`, async (context) => {
    // With one edge, since a new call is expected to be like the last ones at its edge.
    const world = { sites: ["london", "new-york"], relays: 1, linkMbps: 0.24 };
    const [lab, browser] = await Promise.all([Lab.start(context, world), Browser.start(context, "chromium", { args: [await noise(context)] })]);
    const [a, b] = await Promise.all((await lab.call()).map((it) => browser.party(it)));
    await a.join();
    if (codec === "G.711") {
      await a.page.evaluate(() => {
        const { codecs } = globalThis.RTCRtpReceiver.getCapabilities("audio");
        globalThis.peer.getTransceivers()[0].setCodecPreferences(codecs.filter((it) => it.mimeType === "audio/PCMU"));
      });
    }
    await b.join();
    await a.hears();
    if (codec === "RED") {
      a.nat.downlinkLoss = 0.1;
      await until("RED", async () => (await listen(a, 2)).kbps > 50, 60_000);
    }
    context.diagnostic(JSON.stringify(await listen(a, 10)));
    const second = await Promise.all((await lab.call()).map((it) => browser.party(it)));
    await Promise.all(second.map((it) => it.join()));
    const answer = await until("an answer", async () => (await second[0].events()).find((it) => ["admitted", "refused"].includes(it.name)));
    assert.equal(answer.name, outcome);
  });
}
