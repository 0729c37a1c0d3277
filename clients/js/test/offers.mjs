// Random changes, crossed offers and restarts of ICE between two real browsers, with no relays and no media.
// It tries far more orders than whole calls can, and prints the steps of each in which a browser refused a description.
//
//     BROWSERS=firefox,chromium DURATION_S=150 test/isolated node --test test/offers.mjs
/* global apply, begin, carry, negotiation, peer, trouble -- of the page */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Browser } from "./browser.mjs";

const NAMES = (process.env.BROWSERS ?? "firefox,chromium").split(",");
const CHANGES = [{ camera: true }, { camera: true }, { camera: false }, { simulcast: true }, { channel: true }, { direction: "sendonly" }, { direction: "sendrecv" }];
const pick = (all) => all[Math.floor(Math.random() * all.length)];

/** It runs in the page. Chromium can't both send simulcast to Firefox and take its offers. */
async function install(party, hasOneLayer) {
  const { Negotiation } = await import("/src/negotiation.js");
  const stream = await navigator.mediaDevices.getUserMedia({ audio: true, video: { width: 160, height: 120, frameRate: 5 } });
  const [[microphone], [video]] = [stream.getAudioTracks(), stream.getVideoTracks()];
  const sendEncodings = hasOneLayer ? undefined : [{ rid: "h" }, { rid: "l", scaleResolutionDownBy: 2 }];
  let made;
  window.apply = ({ camera, simulcast, channel, direction }) => {
    if (direction) peer.getTransceivers()[0].direction = direction;
    if (camera) made.camera ??= peer.addTrack(video, stream);
    if (camera === false && made.camera) made.camera = peer.removeTrack(made.camera);
    if (simulcast) made.simulcast ??= peer.addTransceiver(video.clone(), { sendEncodings });
    if (channel) made.channel ??= peer.createDataChannel("chat");
  };
  window.begin = (id) => {
    window.peer?.close();
    [window.peer, made] = [new RTCPeerConnection({ bundlePolicy: "max-bundle" }), {}];
    peer.addTrack(microphone, stream);
    const ice = { ufrag: "edge", pwd: "p".repeat(24) };
    window.negotiation = new Negotiation(peer, { party, ice }, { id }, { send: carry, candidates: () => [], trouble });
  };
  setInterval(() => window.negotiation?.review(), 50);
}

test(`${NAMES.join(" and ")} take every description`, async (t) => {
  const pages = await Promise.all(NAMES.map((name) => Browser.start(t, name).then((it) => it.open())));
  const post = [Promise.resolve(), Promise.resolve()];
  let [steps, errors, lagMs, carried, runs] = [[], [], 0, 0, 0];
  for (const [place, page] of pages.entries()) {
    const hand = (signal) => sleep(Math.random() * lagMs).then(() => pages[1 - place].evaluate((it) => negotiation.handle(it), signal));
    await page.exposeFunction("carry", (signal) => void (carried++, (post[place] = post[place].then(() => hand(signal)))));
    await page.exposeFunction("trouble", (error) => void errors.push(error));
    await page.bringToFront();
    await page.evaluate(install, "ab"[place], NAMES[place] === "chromium" && NAMES.includes("firefox"));
  }
  const settle = async () => {
    for (let [before, left] = [-1, 40]; before !== carried && left > 0; left--) {
      before = carried;
      await sleep(150 + lagMs).then(() => Promise.all(post));
    }
  };
  const atRandom = (name, step, argument) => {
    const place = pick([0, 1]);
    steps.push(`${"ab"[place]}: ${name}`);
    return pages[place].evaluate(step, argument);
  };
  const change = (changes = pick(CHANGES)) => atRandom(JSON.stringify(changes), (it) => apply(it), changes);

  const failures = [];
  for (const end = Date.now() + 1000 * Number(process.env.DURATION_S ?? 60); Date.now() < end; runs++) {
    const first = pick([0, 1]);
    [steps, errors, lagMs] = [[`${"ab"[first]} offers`], [], pick([0, 20, 80])];
    await Promise.all(pages.map((page) => page.evaluate((id) => begin(id), `${runs}`)));
    for (const place of [1 - first, first]) await pages[place].evaluate((id, own) => negotiation.meet(id, { own, peer: !own }), `${runs}`, place === first);
    await settle();
    for (let count = 0; count < 7 && errors.length === 0; count++) {
      await Promise.all([change(), Math.random() < 0.5 && change()]);
      for (let left = pick([0, 1, 1, 2]); left > 0; left--) {
        await sleep(Math.random() * 80);
        await atRandom("restart", () => void negotiation.restartAlone([]));
      }
      if (Math.random() < 0.6) await settle().then(() => steps.push("settle"));
    }
    await settle();
    if (errors.length > 0) failures.push(`${errors[0]}, after ${steps.join(", ")}`);
  }
  t.diagnostic(`${failures.length} of ${runs} runs failed`);
  assert.deepEqual(failures, []);
});
