// The receive window, tabs that run on after they were replaced, and what a call asks of its cell.

import assert from "node:assert/strict";
import { test } from "node:test";
import { ReceiveWindow } from "../src/control/window.js";
import { World, calm, hangUp, say } from "./world.mjs";

const numbers = (count) => Array.from({ length: count }, (_, number) => `${number}`);

async function calmWith(window) {
  const world = Object.assign(new World(1), { harm: 0 });
  world.pages.forEach((page) => Object.assign(page, { window }).forget());
  await world.run(1000);
  return [world, ...world.pages];
}

/** Keeps back what `page` sends of these `types`. Returns those messages, and a function that ends it. */
function holdBack(page, ...types) {
  const [{ send }, held] = [page, []];
  page.send = (message) => (types.includes(message.type) ? held.push(message) : send(message));
  return [held, () => (page.send = send)];
}

test("a burst within the window is handed over without waiting for any receipt", async () => {
  const [world, a, b] = await calmWith(256);
  const [, release] = holdBack(b, "note", "put");
  say(a, ...numbers(200));
  await world.run(200);
  assert.deepEqual([b.delivered, b.warnings.includes(true)], [numbers(200), false]);
  release();
  await world.runUntil(() => a.acked === 200);
});

test("a page that loses its storage gets one window again, and is told which, though it asks for none itself", async () => {
  const [world, a, b] = await calmWith(5);
  const [, release] = holdBack(b, "note", "put");
  say(a, ...numbers(12));
  await world.run(2000);
  release();
  Object.assign(b, { window: 1 }).forget();
  await world.run(10_000);
  assert.deepEqual(b.delivered, [...numbers(5), ...numbers(12)]);
  assert.deepEqual(b.warnings, b.delivered.map((_, at) => at >= 5 && at < 10));
});

test("a message that is sent after a reload is not doubted", async () => {
  const [world, a, b] = await calmWith(256);
  b.reload();
  await world.run(3000);
  say(a, "new");
  await world.run(1000);
  assert.deepEqual(b.warnings, [false]);
});

test("a window that is no whole number from 1 to 1,024 is refused", () => {
  for (const size of [0, -1, 1.5, 1025, "8", NaN]) assert.throws(() => new ReceiveWindow(size), /from 1 to 1024/);
});

test("a replaced tab has no message acknowledged after its successor has ended settled", async () => {
  const [world, a, b] = await calm();
  const [, release] = holdBack(b, "fetch", "put", "recall");
  const later = world.copy(b);
  holdBack(later, "note");
  hangUp(later);
  await world.runUntil(() => later.control.isSettled);
  later.control.stop();
  say(a, "late");
  await world.run(3000);
  assert.deepEqual([b.delivered, a.acked], [["late"], 0]);
  release();
  hangUp(a);
  await world.runUntil(() => a.control.isSettled);
});

test("a page that finds its record lost is handed no message until it has stored another", async () => {
  const world = Object.assign(new World(1), { harm: 0, mayTrouble: /can't tell/ });
  const [[a, b], empty] = [world.pages, world.backUp()];
  await world.run(1000);
  empty();
  const [, release] = holdBack(b, "put");
  say(b, "makes it ask");
  await world.run(3000);
  say(a, "waits");
  await world.run(3000);
  assert.deepEqual(b.delivered, []);
  release();
  await world.runUntil(() => b.delivered.length === 1);
});

test("a page that has ended stores nothing for a message that comes afterwards", async () => {
  const [world, a, b] = await calm();
  const [notes, release] = holdBack(a, "note", "put");
  say(a, "late");
  hangUp(b);
  await world.runUntil(() => b.control.isSettled);
  b.control.stop();
  const [puts] = holdBack(b, "put");
  release();
  notes.forEach(a.send);
  await world.run(30_000);
  assert.deepEqual([b.delivered, puts], [[], []]);
});

test("a page asks a silent cell less and less often, and is back within four seconds", async () => {
  const [world, a] = await calm();
  const [puts, release] = holdBack(a, "put");
  world.isStoreDown = true;
  say(a, "hello");
  await world.run(10_000);
  puts.length = 0;
  await world.run(30_000);
  assert.ok(puts.length >= 9 && puts.length <= 15, `${puts.length} puts`);
  release();
  world.isStoreDown = false;
  await world.run(4000);
  assert.equal(a.acked, 1);
});
