// Real browsers behind a geostationary satellite: 300 ms each way.
/* global call, callByTurn, filters, played -- of page.html */

import assert from "node:assert/strict";
import { test } from "node:test";
import { Browser } from "./browser.mjs";
import { Lab, until } from "./lab.mjs";
import { Nat } from "./nat.mjs";

const SATELLITE_MS = 300;

// One call at a time, unless TOGETHER is set: pages that start together answer late on a busy machine, and that counts
// toward the deadline.
test("a page behind a satellite", { concurrency: Boolean(process.env.TOGETHER) }, async (suite) => {
  const [chromium, lab] = await Promise.all([Browser.start(suite), Lab.start(suite, { sites: ["london", "paris"] })]);
  const join = async (...flags) => {
    const parties = await Promise.all((await lab.call("london", "paris", ...flags)).map((it) => chromium.party(it)));
    parties[0].nat.delayMs = SATELLITE_MS;
    await Promise.all(parties.map((party) => party.join()));
    return parties;
  };

  await Promise.all([
    suite.test("is refused as slow, with the figure", async () => {
      for (const party of await join()) {
        const { reason, ageMs } = await party.event("refused");
        assert.ok(reason === "slow" && ageMs > 2 * SATELLITE_MS, `${reason}, ${ageMs} ms`);
      }
    }),

    suite.test("is heard with a deadline of 800 ms, and drops what comes later", async () => {
      const [a, b] = await join("--deadline-ms", "800");
      await Promise.all([a, b].map((party) => party.hears().then(() => party.plays("audio"))));
      await a.nat.holdMedia(900);
      await until("a late packet to be dropped", () => a.page.evaluate(() => call.late > 0));
      await a.plays("audio");
    }),

    suite.test("is heard through TURN, if its user name asks for that deadline", async () => {
      const [page, nat] = [await chromium.open(), Object.assign(new Nat(), { delayMs: SATELLITE_MS })];
      const [[near], [far]] = ["london", "paris"].map((site) => lab.turnServers(site, "+800"));
      await page.evaluate((...lists) => callByTurn(lists), [await nat.frontTurn(near)], [far]);
      await until("a second of audio", () => page.evaluate(async () => (await played("audio")) > 48_000));
      assert.equal(await page.evaluate(() => filters[1].deadlineMs), 800);
    }),
  ]);
});
