// Pages whose listeners answer each message, while their send windows are full. In virtual time.

import assert from "node:assert/strict";
import { test } from "node:test";
import { MAILBOXES, Tab, empty } from "./tab.mjs";

/** Each page fills its window with questions of `size`, and answers each of the other's with all of `answers`. */
function askEachOther(claims, size, answers) {
  const [world, ...pages] = empty(claims);
  const [tabs, expected] = [pages.map((page) => new Tab(page)), []];
  for (const tab of tabs) {
    const { call } = Object.assign(tab, { answers: [] });
    tab.deafen();
    call.on("message", ({ body, seq }) => (body[0] === "?" ? answers.forEach((text) => call.send(seq + text)) : tab.answers.push(body)));
    while (!call.isFull) call.send("?".repeat(size));
  }
  for (let seq = 1; seq <= tabs[0].call.counts.sent; seq++) expected.push(...answers.map((text) => seq + text));
  return [world, tabs, expected];
}

for (const [mailbox, claims] of Object.entries(MAILBOXES)) {
  for (const [what, answers] of Object.entries({ briefly: ["!"], "at length": ["!".repeat(16_000)], twice: ["a".repeat(9000), "b".repeat(9000)] })) {
    test(`two full pages that answer ${what} get all their answers, with ${mailbox}`, async () => {
      const [world, tabs, expected] = askEachOther(claims, 6000, answers);
      await world.runUntil(() => tabs.every((tab) => tab.answers.length >= expected.length));
      for (const tab of tabs) assert.deepEqual(tab.answers, expected);
    });
  }
}

test("answers beyond eight windows still wait, and a hang-up gets past them", async () => {
  const [world, tabs] = askEachOther({ one_file: true }, 130, ["!".repeat(16_000)]);
  await world.run(60_000);
  for (const { call } of tabs) assert.ok(call.counts.received < 9 * 8, "the other party can't fill the storage");
  tabs[0].call.hangUp();
  await world.run(1000);
  assert.equal(tabs[1].ending, "peer-hung-up");
});
