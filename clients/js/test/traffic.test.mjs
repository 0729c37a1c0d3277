// What a call asks of its mailbox, and leaves in it.

import assert from "node:assert/strict";
import { test } from "node:test";
import { World, hangUp, now, say, seedNoise } from "./world.mjs";

/** A page that rings alone, and has sent an invitation. The counts are of both pages' requests. */
function ringing() {
  seedNoise(1);
  const [world, counts] = [Object.assign(new World(1), { harm: 0 }), { put: 0, fetch: 0 }];
  for (const page of world.pages) {
    const { send } = page;
    page.send = (message) => (message.type in counts && counts[message.type]++, send(message));
  }
  const [a, b] = world.pages;
  b.isAway = true;
  say(a, "ring");
  return { world, a, b, counts };
}

const mailOf = ({ stored }) => [...stored.values()].filter(Boolean);

test("a message for a party that has not joined is stored at once, and its sender seldom polls", async () => {
  const { world, a, counts } = ringing();
  await world.runUntil(() => mailOf(a).length > 0);
  assert.ok(now < 400, `it waited ${now} ms`);
  await world.run(30_000);
  assert.ok(a.acked === 1 && counts.fetch <= 10, JSON.stringify(counts));
});

test("a message costs one put and one fetch, and a call that has settled leaves no mail", async () => {
  const { world, a, b, counts } = ringing();
  await world.run(8000);
  b.isAway = false;
  b.reload();
  await world.run(2000);
  const before = { ...counts };
  for (let turn = 0; turn < 10; turn++) say(world.pages[turn % 2], `${turn}`), await world.run(1000);
  assert.deepEqual([a.acked, b.acked, counts.put - before.put, counts.fetch - before.fetch], [6, 5, 10, 10]);
  hangUp(a);
  await world.runUntil(() => b.hasPeerHungUp);
  hangUp(b);
  await world.runUntil(() => a.control.isSettled && b.control.isSettled);
  assert.deepEqual([mailOf(a), mailOf(b)], [[], []]);

  b.forget();
  await world.runUntil(() => b.control.isSettled);
  assert.equal(b.delivered.length, 6);
});

test("a missed call leaves only the app's message, which its callee gets hours later", async () => {
  const { world, a, b } = ringing();
  await world.run(8000);
  hangUp(a);
  await world.runUntil(() => a.control.isSettled);
  assert.deepEqual([a.acked, mailOf(a).length, a.state.saved.pending], [1, 1, []]);
  a.isAway = true;
  world.skip(5 * 3_600_000);
  b.isAway = false;
  b.reload();
  await world.runUntil(() => b.hasPeerHungUp);
  hangUp(b);
  await world.runUntil(() => b.control.isSettled);
  assert.deepEqual([b.delivered, mailOf(a)], [["ring"], []]);
});
