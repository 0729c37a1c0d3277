// The storage and mail that released packages have left. `tests/formats/calls/README.md` says how they were made.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { World, stepClock } from "./world.mjs";

const THE_REST = ["two", "three".repeat(300)];

// The samples' loads are named by the time at which they were made.
stepClock(2 ** 41);

/** A world whose pages have been loaded with a sample's storage, and whose store has its mail. */
function storedBy(version, mailbox) {
  const sample = JSON.parse(readFileSync(new URL(`../../../tests/formats/calls/${version}/pages-${mailbox}.json`, import.meta.url)));
  const world = Object.assign(new World(1), { harm: 0, assurance: mailbox === "cell" ? "replicated" : "one_copy" });
  for (const page of world.pages) {
    const { storage, records, summary } = sample[page.party];
    Object.entries(records).forEach(([number, body]) => page.stored.set(Number(number), body));
    [page.ledger.summary, page.secret] = [summary, "\x05"];
    page.restore(Object.entries(storage));
  }
  return [world, ...world.pages];
}

for (const version of ["84367a9", "857a11e", "61ee3f41"]) {
  test(`a page with the storage of ${version} collects just what it had not had`, async () => {
    const [world, a, b] = storedBy(version, "cell");
    a.isAway = true;
    await world.run(5000);
    assert.deepEqual([b.delivered, b.state.saved.received], [THE_REST, 3]);
  });
}

test("pages go on from the summaries that 61ee3f41 kept in one file, and send again what had no receipt", async () => {
  const [world, a, b] = storedBy("61ee3f41", "file");
  await world.run(5000);
  assert.deepEqual([b.delivered, a.acked, a.isSuperseded], [THE_REST, 3, false]);
});
