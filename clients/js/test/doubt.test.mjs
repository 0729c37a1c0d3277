// Calls whose cell may have lost mail, in virtual time.

import assert from "node:assert/strict";
import { test } from "node:test";
import { STEP_MS, calm, hangUp, say } from "./world.mjs";

/** A calm world, and what takes its store back to before any message. */
async function doomed() {
  const [world, a, b] = await calm();
  world.mayTrouble = /can't tell/;
  return [world, a, b, world.backUp()];
}

const LONG = "long".padEnd(8000, ".");

test("a new tab is not handed again what was collected from a cell that is in doubt", async () => {
  const [world, a, b] = await doomed();
  const texts = [..."abcdefgh"];
  b.isAway = true;
  say(a, ...texts);
  await world.runUntil(() => a.acked === texts.length);
  world.backUp()();
  [a.isAway, b.isAway] = [true, false];
  for (let tab = 0; tab < 2; tab++) b.forget(), await world.run(10_000);
  assert.deepEqual(b.delivered, texts);
});

test("whenever a cell loses a message, it is acknowledged before the error or else delivered", async () => {
  for (let ms = 0; ms < 1200; ms += STEP_MS) {
    const [world, a, b, restore] = await doomed();
    b.isAway = true;
    say(a, "hello");
    await world.run(ms);
    world.isStoreDown = true;
    await world.run(1000);
    if (a.acked > 0) return assert.ok(ms > 400);
    restore();
    world.isStoreDown = false;
    await world.run(5000);
    assert.deepEqual([a.troubles.length, a.acked], [1, 0], `after ${ms} ms`);
    b.isAway = false;
    await world.runUntil(() => a.acked === 1);
    assert.deepEqual(b.delivered, ["hello"]);
  }
  assert.fail("the cell acknowledged nothing");
});

test("a message does not wait for a record that the cell has lost", async () => {
  const [world, a, b, restore] = await doomed();
  b.isAway = true;
  a.reload();
  await world.run(1000);
  a.reload();
  await world.run(1000);
  restore();
  b.isAway = false;
  say(a, "hello");
  await world.runUntil(() => a.acked === 1);
  assert.deepEqual(b.delivered, ["hello"]);
});

test("nor for the rest of a message that was being stored as the power failed", async () => {
  const [world, a, b] = await doomed();
  b.isAway = true;
  say(a, "one", LONG);
  await world.runUntil(() => a.stored.size > 3);
  world.backUp()();
  a.reload();
  b.isAway = false;
  say(a, "three");
  await world.runUntil(() => a.acked === 3);
  assert.deepEqual(b.delivered, ["one", LONG, "three"]);
});

test("but it does wait for mail that is still there, however long that takes", async () => {
  const [world, a, b] = await doomed();
  b.isAway = true;
  await world.run(6000);
  say(a, "stored");
  await world.runUntil(() => a.acked === 1);
  world.backUp()();
  const handle = b.control.handle.bind(b.control);
  [b.isAway, b.control.handle] = [false, (message) => message.type !== "letter" && handle(message)];
  say(a, "direct");
  await world.run(90_000);
  assert.deepEqual([b.delivered, a.acked], [[], 1]);
  b.control.handle = handle;
  await world.runUntil(() => a.acked === 2);
  assert.deepEqual(b.delivered, ["stored", "direct"]);
});

test("a cell that has gone back still takes a page's hang-up to the other", async () => {
  const [world, a, b, restore] = await doomed();
  b.isAway = true;
  say(a, "gone");
  await world.runUntil(() => a.acked === 1);
  restore();
  hangUp(a);
  await world.run(5000);
  [a.isAway, b.isAway] = [true, false];
  b.forget();
  await world.run(5000);
  assert.deepEqual([b.hasPeerHungUp, b.troubles.length], [true, 1]);
});

for (const isReloaded of [false, true]) {
  /** The cell loses a message, a later one is delivered, and then a backup brings the first back. */
  async function broughtBack() {
    const [world, a, b, lose] = await doomed();
    b.isAway = true;
    await world.run(6000);
    say(a, "first");
    await world.runUntil(() => a.acked === 1);
    const bringBack = world.backUp();
    lose();
    if (isReloaded) a.reload();
    b.isAway = false;
    say(a, "second");
    await world.runUntil(() => a.acked === 2);
    a.isAway = true;
    bringBack();
    await world.run(10_000);
    assert.equal(b.troubles.length, 1);
    return b.delivered;
  }

  if (isReloaded) {
    test("mail that a backup brings back does not follow later messages", async () => assert.deepEqual(await broughtBack(), ["second"]));
  } else {
    test("mail that was passed over as lost stays so when a backup brings it back", async () => {
      assert.deepEqual(await broughtBack(), ["second"]);
    });
  }
}

test("restored mail follows later messages, with a mark and an error, if the page's storage is old too", async () => {
  const [world, a, b, lose] = await doomed();
  b.isAway = true;
  await world.run(6000);
  say(a, "first");
  await world.runUntil(() => a.acked === 1);
  const [bringBack, old] = [world.backUp(), new Map(b.storage)];
  lose();
  b.isAway = false;
  say(a, "second");
  await world.runUntil(() => a.acked === 2);
  a.isAway = b.isAway = true;
  await world.run(200);
  bringBack();
  Object.assign(b, { isAway: false }).restore(old);
  await world.run(10_000);
  assert.deepEqual(b.delivered.slice(0, 2), ["second", "first"]);
  assert.deepEqual([b.warnings[1], b.troubles.length], [true, 2], "it is marked, and each load has had an error");
});

test("no order holds across a loss that takes the cell and both pages back, and both are told of it", async () => {
  const [world, a, b, lose] = await doomed();
  a.isAway = true;
  say(a, "unheard");
  const old = [a, b].map(({ storage }) => new Map(storage));
  a.forget();
  a.isAway = false;
  say(a, "later");
  await world.runUntil(() => a.acked === 1);
  a.isAway = b.isAway = true;
  await world.run(200);
  lose();
  [a, b].forEach((page, place) => ((page.isAway = false), page.restore(old[place])));
  await world.run(5000);
  assert.deepEqual(b.delivered, ["later", "unheard"]);
  assert.ok(a.troubles.length > 0 && b.troubles.length > 0);
});

for (const [sender, isReloaded] of [["its sender", false], ["its sender's next load", true]]) {
  test(`a message that has expired does not hold back the later ones of ${sender}`, async () => {
    const [world, a, b] = await calm();
    [b.isAway, world.mayTrouble] = [true, /too long/];
    say(a, "gone", LONG);
    await world.runUntil(() => a.acked === 2);
    // The last pieces of the long one are left.
    [...a.stored.keys()].slice(0, -3).forEach((number) => a.stored.set(number, ""));
    if (isReloaded) a.reload();
    say(a, "stored");
    await world.runUntil(() => a.acked === 3);
    [a.isAway, b.isAway] = [true, false];
    await world.runUntil(() => b.delivered.length > 0);
    assert.equal(b.troubles.length, 1, "the error comes first");
    a.isAway = false;
    say(a, "direct");
    await world.run(5000);
    b.forget();
    [a, b].forEach(hangUp);
    await world.run(10_000);
    assert.deepEqual([b.delivered, a.acked, b.troubles.length, b.control.isSettled], [["stored", "direct"], 4, 2, false]);
  });
}

test("a new tab is warned of each repeat, if the cell has lost the record of many", async () => {
  const [world, a, b] = await doomed();
  b.isAway = true;
  say(a, ..."abc");
  await world.runUntil(() => a.acked === 3);
  const restore = world.backUp();
  [a.isAway, b.isAway] = [true, false];
  await world.runUntil(() => b.delivered.length === 3);
  b.isAway = true;
  await world.run(200);
  restore();
  b.forget();
  b.isAway = false;
  await world.run(5000);
  assert.deepEqual([b.delivered.slice(3), b.warnings.slice(3)], [[..."abc"], [true, true, true]]);
});
