// Times call set-up and bursts of messages in real browsers, 250 ms apart there and back. The cell is at party A's site.
//
//     test/isolated node test/signalling.mjs [--browser firefox] [--window 256] [--trials 3] [BURST...]

/* global call, received */

import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { Browser } from "./browser.mjs";
import { Lab, until } from "./lab.mjs";

const text = (value) => ({ type: "string", default: value });
const options = { browser: text("chromium"), window: text("256"), trials: text("3") };
const { values, positionals: bursts } = parseArgs({ options, allowPositionals: true });
const [cleanups, window] = [[], Number(values.window)];
const scope = { after: (cleanup) => cleanups.push(cleanup) };

/** Runs in the page: when the first packet of audio is decrypted. */
async function firstAudio() {
  while (!(await received("audio"))) await new Promise((resolve) => setTimeout(resolve, 20));
  return Date.now();
}

/** Runs in the page: the time from the first of `count` messages to the last one's acknowledgement. */
function burst(count) {
  const began = Date.now();
  const last = Array.from({ length: count }, () => call.send("x".repeat(40))).at(-1);
  return new Promise((resolve) => call.on("acked", ({ seq }) => seq >= last && resolve(Date.now() - began)));
}

try {
  const browser = await Browser.start(scope, values.browser);
  const lab = await Lab.start(scope, { sites: ["tokyo", "london"], relays: 3, rttMs: 210 });
  const ring = async () => {
    const parties = await Promise.all((await lab.call("london", "tokyo")).map((it) => browser.party(it)));
    await parties[0].join({ window });
    await sleep(3000);
    return parties;
  };
  for (let trial = 0; trial < values.trials; trial++) {
    const [a, b] = await ring();
    await b.join({ window });
    const heard = await Promise.all([a, b].map(({ page }) => page.evaluate(firstAudio)));
    const { at } = await b.event("joined");
    const line = { audioMs: heard.map((it) => it - at) };
    for (const count of bursts.map(Number)) {
      for (const [sender, receiver] of [[a, b], [b, a]]) {
        await sleep(2000);
        (line[`burstOf${count}Ms`] ??= []).push(await sender.page.evaluate(burst, count));
        const [{ sent }, { received }] = await Promise.all([sender, receiver].map(({ page }) => page.evaluate(() => call.counts)));
        if (received < sent) line.wasOnlyStored = true;
        await until("the messages", () => receiver.page.evaluate((sent) => call.counts.received === sent, sent), 200_000);
      }
    }
    await Promise.all([a, b].map(({ page }) => page.close()));

    const [caller, callee] = await ring();
    await caller.page.evaluate(burst, 22);
    await caller.page.evaluate(() => call.hangUp());
    await caller.event("ended");
    await callee.join({ window });
    const [rang, stopped] = [await callee.event("message"), await callee.event("ending")];
    line.rangMs = Math.max(0, stopped.at - rang.at);
    await Promise.all([caller, callee].map(({ page }) => page.close()));
    console.log(JSON.stringify(line));
  }
} finally {
  await Promise.all(cleanups.map((cleanup) => cleanup()));
}
