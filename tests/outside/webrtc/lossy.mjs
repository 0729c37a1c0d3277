// Two pages in Chromium, of which one loses a tenth of what is sent to it. Run it from the repository's root:
// clients/js/test/isolated node --test --test-reporter=spec tests/outside/webrtc/lossy.mjs

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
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
