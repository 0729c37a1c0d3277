// A page behind a thin line, in virtual time. Its socket is TCP, so what it asks for twice is queued, and not lost.

import assert from "node:assert/strict";
import { test } from "node:test";
import { calm, hangUp, now, say } from "./world.mjs";

/** Gives a queue before `carry`, and what must be called at each step to drain it. */
function line(kbps, carry) {
  const queue = [];
  let freeAt = 0;
  const add = (message) => queue.push([(freeAt = Math.max(freeAt, now) + (8 * JSON.stringify(message).length) / kbps), message]);
  const drain = () => {
    while (queue[0]?.[0] <= now) carry(queue.shift()[1]);
  };
  return [add, drain];
}

function thinDownlink({ control }, kbps) {
  const [add, drain] = line(kbps, control.handle.bind(control));
  control.handle = add;
  return drain;
}

function thinUplink(page, kbps) {
  const [add, drain] = line(kbps, page.send);
  page.send = add;
  return drain;
}

const longTexts = (count) => Array.from({ length: count }, (_, place) => `${place}`.padEnd(16_000, "."));

/** Runs until `isDone`, which may take eight times as long as the bare texts would. Sealed and sent both ways, they take over four. */
async function within(world, kbps, texts, drain, isDone) {
  const dueAt = now + (8 * 8 * texts.join("").length) / kbps;
  for (; !isDone(); await world.step(), drain()) assert.ok(now < dueAt, "the line is flooded");
}

for (const [kbps, count] of [[400, 30], [128, 7]]) {
  test(`mail is collected at ${kbps} kbit/s`, async () => {
    const [[world, a, b], texts] = [await calm(), longTexts(count)];
    b.isAway = true;
    for (const text of texts) say(a, text), await world.runUntil(() => a.acked === a.state.saved.sent);
    [a.isAway, b.isAway] = [true, false];
    b.reload();
    await within(world, kbps, texts, thinDownlink(b, kbps), () => b.delivered.length === count);
    assert.deepEqual(b.delivered, texts);
  });
}

for (const kbps of [256, 128]) {
  for (const way of ["up", "down"]) {
    test(`last words are delivered at ${kbps} kbit/s ${way}`, async () => {
      const [[world, a, b], texts] = [await calm(), longTexts(7)];
      const drain = way === "up" ? thinUplink(a, kbps) : thinDownlink(b, kbps);
      say(a, ...texts);
      hangUp(a);
      await within(world, kbps, texts, drain, () => b.delivered.length === 7 && a.acked === 7);
      assert.deepEqual(b.delivered, texts);
    });
  }
}
