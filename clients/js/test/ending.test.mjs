// Hang-ups, pauses and the text of messages, in virtual time.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Kind } from "../src/control/format.js";
import { State } from "../src/state.js";
import { STEP_MS, World, calm, hangUp, say, seedNoise } from "./world.mjs";

const MAILBOXES = { "a cell": {}, "one file": { one_file: true } };

async function calmWith(claims, seed = 1) {
  const world = Object.assign(new World(seed), { harm: 0, assurance: claims.one_file ? "one_copy" : "replicated" });
  world.pages.forEach((page) => Object.assign(page, { claims }).reload());
  await world.run(1000);
  return [world, ...world.pages];
}

/** Each page answers a hang-up with its own, and goes as soon as it is settled, as a call does. */
function actAsCalls({ pages }) {
  for (const page of pages.filter(({ isAway, unread }) => !isAway && !unread)) {
    if (page.hasPeerHungUp) hangUp(page);
    if (page.control.isSettled) page.control.stop(), (page.isAway = true);
  }
}

async function runCalls(world, ms) {
  for (; ms > 0; ms -= STEP_MS) actAsCalls(world), await world.step();
}

function runToTheEnd(world, meanwhile = () => {}) {
  return world.runUntil(() => (meanwhile(), actAsCalls(world), world.pages.every(({ isAway }) => isAway)));
}

const WORDS = Array.from({ length: 12 }, (_, place) => `${place}`.padEnd(400, "."));

for (const [mailbox, claims] of Object.entries(MAILBOXES)) {
  test(`the messages before a hang-up are delivered and acknowledged, with ${mailbox}`, async () => {
    const [world, a, b] = await calmWith(claims);
    say(a, ...WORDS);
    hangUp(a);
    await runToTheEnd(world);
    assert.deepEqual([b.delivered, a.acked], [WORDS, WORDS.length]);
  });

  test(`they are if either page stands still for some seconds meanwhile, with ${mailbox}`, async () => {
    const short = [];
    for (let seed = 0; seed < Number(process.env.SEEDS ?? 24); seed++) {
      seedNoise(seed);
      const [world, a, b] = await calmWith(claims, Math.imul(seed, 0x9e3779b1));
      const standStill = async (page, ms) => (page.pause(), await world.run(ms), page.wake());
      // A page that has just stood still says that it is leaving before it may send.
      if (seed % 2) await standStill(a, 2500);
      world.isStoreDown = seed % 4 === 1;
      say(a, ...WORDS);
      hangUp(a);
      await runCalls(world, 1000 * world.random());
      world.isStoreDown = false;
      const page = world.random() < 0.5 ? a : b;
      page.pause();
      await runCalls(world, 2000 + 13_000 * world.random());
      page.wake();
      await runToTheEnd(world);
      if (b.delivered.length < WORDS.length) short.push(`seed ${seed}: ${b.delivered.length} came, ${a.acked} acknowledged`);
    }
    assert.deepEqual(short, []);
  });

  for (const isShared of [true, false]) {
    test(`a tab that wakes is handed nothing that a later one has had, with ${mailbox} and ${isShared ? "one storage" : "two"}`, async () => {
      const [world, a, b] = await calmWith(claims);
      // The later tab takes its socket, so nothing more comes for it.
      b.pause();
      say(a, "mute");
      await world.run(1000);
      const { unread } = b;
      b.unread = [];
      const tab = world.copy(b);
      Object.assign(tab, { claims }, isShared && { storage: b.storage }).reload();
      say(a, "unmute");
      await world.run(12_000);
      Object.assign(b, { unread }).wake();
      await world.runUntil(() => b.isSuperseded);
      assert.deepEqual([b.delivered, tab.delivered], [[], ["mute", "unmute"]]);
    });
  }

  test(`but it goes on if it was not replaced, with ${mailbox}`, async () => {
    const [world, a, b] = await calmWith(claims);
    b.pause();
    say(a, "mute", "unmute");
    await world.run(12_000);
    b.wake();
    await world.runUntil(() => a.acked === 2 && b.delivered.length === 2);
    assert.deepEqual(b.delivered, ["mute", "unmute"]);
  });
}

test("a page that has stood still is handed messages while its cell is down", async () => {
  const [world, a, b] = await calm();
  world.isStoreDown = true;
  for (const text of ["one", "two"]) {
    b.pause();
    await world.run(1000);
    say(a, text);
    await world.run(2000);
    b.wake();
    await world.run(1000);
  }
  assert.deepEqual(b.delivered, ["one", "two"]);
});

test("but not one that a later tab may have had from the cell, unknown to its sender", async () => {
  for (const knowsItIsStored of [true, false]) {
    const [world, a, b] = await calm();
    const [{ send }, handle] = [a, a.control.handle.bind(a.control)];
    b.pause();
    await world.run(6000);
    a.control.handle = (message) => (knowsItIsStored && message.type === "stored" ? handle(message) : undefined);
    say(a, "once");
    await world.run(1000);
    const tab = world.copy(b);
    a.send = () => {};
    await world.runUntil(() => tab.delivered.length === 1);
    [tab.isAway, world.isStoreDown] = [true, true];
    await world.run(200);
    [a.send, a.control.handle] = [send, handle];
    b.wake();
    await world.run(5000);
    assert.deepEqual(b.delivered, []);
  }
});

test("a reload needs no space for a second copy of its state", () => {
  for (const items of [new Map(), new Map([["meshline/2/test/a", JSON.stringify({ latest: "0000000001", origin: "x".repeat(5000) })]])]) {
    const setItem = (key, text) => {
      if ([...new Map([...items, [key, text]])].flat().join("").length > 8000) throw new Error("the storage is full");
      items.set(key, text);
    };
    const load = () => new State({ call: "test", party: "a" }, { getItem: items.get.bind(items), setItem, removeItem: items.delete.bind(items) });
    const first = load();
    first.save({ origin: "x".repeat(5000) });
    load().save({ sent: 3 });
    first.yield(first.successor);
    assert.equal(load().saved.sent, 3);
  }
});

test("a new tab is handed nothing again after its party has ended settled", async () => {
  for (let steps = 0; steps < 8; steps++) {
    const [world, a, b] = await calm();
    const { send } = a;
    // B's receipts are lost, and A's puts are late.
    const [puts, fromB] = [[], b.send];
    a.send = (message) => (message.type === "put" ? puts.push(message) : send(message));
    b.send = (message) => message.type === "note" || fromB(message);
    hangUp(b);
    await world.run(steps * STEP_MS);
    say(a, "crossing");
    await world.runUntil(() => b.control.isSettled);
    b.control.stop();
    a.send = send;
    await world.run(3000);
    b.forget();
    await world.run(3000);
    assert.ok(b.delivered.length <= 1, `${steps} steps`);
  }
});

test("a page sends no fragment again while those before it keep arriving", async () => {
  const [world, a, b] = await calmWith({ one_file: true });
  const [{ send }, queue] = [a, []];
  let fragments = 0;
  a.send = (message) => (message.body?.length > 1000 ? (queue.push(message), fragments++) : send(message));
  say(a, "x".repeat(16_000));
  for (let left = 200; left > 0 && b.delivered.length === 0; left--, await world.run(3 * STEP_MS)) if (queue[0]) send(queue.shift());
  assert.ok(b.delivered.length === 1 && fragments < 30, `${fragments} were sent`);
});

test("last words that wait for a slow mailbox are not left behind", async () => {
  const [world, a, b] = await calm();
  const { send } = a;
  // A's requests are lost until well after B has heard of the hang-up.
  let tries = 0;
  a.send = (message) => (message.type === "note" || (b.hasPeerHungUp && ++tries > 8)) && send(message);
  a.reload();
  say(a, ...WORDS);
  hangUp(a);
  await runToTheEnd(world);
  assert.deepEqual(b.delivered, WORDS);
});

test("nor are those of a page that goes just after its goodbye", async () => {
  const [world, a, b] = await calm();
  say(a, ...WORDS);
  hangUp(a);
  await runToTheEnd(world, () => (a.isAway ||= b.hasPeerHungUp));
  assert.deepEqual(b.delivered, WORDS);
});

for (const sees of ["the later tab", "the storage as it was"]) {
  test(`a tab that wakes, and sees ${sees}, overwrites nothing of that tab's`, () => {
    const [items, credential] = [new Map(), { call: "test", party: "a" }];
    const storage = (seen) => ({ getItem: (key) => seen().get(key), setItem: items.set.bind(items), removeItem: items.delete.bind(items) });
    let seen = items;
    const first = new State(credential, storage(() => seen));
    if (sees !== "the later tab") seen = new Map(items);
    new State(credential, storage(() => items)).save({ sent: 3 });
    first.update({ received: 1 });
    seen = items;
    first.yield(first.successor);
    assert.equal(new State(credential, storage(() => items)).saved.sent, 3);
    assert.equal(items.size, 2, "only the last load's state is left");
  });
}

test("a page goes on with the storage of an earlier version", () => {
  const items = new Map([["meshline/2/test/a", JSON.stringify({ latest: "0000000001", sent: 3 })]]);
  const load = () => new State({ call: "test", party: "a" }, { getItem: items.get.bind(items), setItem: items.set.bind(items) });
  assert.deepEqual([load().saved.sent, load().saved.sent], [3, 3]);
});

test("any string comes out as it went in, whichever way it goes, and anything else is refused", async () => {
  const everyUnit = Array.from({ length: 16 }, (_, part) => String.fromCharCode(...Array.from({ length: 4096 }, (_, at) => 4096 * part + at)));
  const texts = ["", "\ufeff", "\ud800", "\udc00\ud800", "\n\r\u2028", "😀".repeat(4096), "\0".repeat(16_384), ...everyUnit];
  for (const isAway of [false, true]) {
    const [world, a, b] = await calm();
    b.isAway = isAway;
    say(a, ...texts);
    a.reload();
    await world.runUntil(() => a.acked === texts.length);
    [a.isAway, b.isAway] = [isAway, false];
    await world.runUntil(() => b.delivered.length === texts.length);
    assert.deepEqual(b.delivered, texts);
    for (const other of [undefined, null, NaN, {}, ["text"], Uint8Array.of(200), new ArrayBuffer(1)]) {
      assert.throws(() => b.control.write(Kind.APP, other), TypeError);
    }
    assert.throws(() => say(b, "\ud800".repeat(5462)), RangeError);
    assert.equal(b.state.saved.sent, 0);
  }
});

test("a page keeps to the proxy that answers", async () => {
  const [world, a, b] = await calm();
  const { send } = a;
  [b.isAway, a.send] = [true, (message) => message.attempt % 2 !== 0 && send(message)];
  say(a, "x".repeat(16_000));
  await world.run(5000);
  assert.equal(a.acked, 1);
});

test("a page does not wait for ever for the last words of a tab whose successor has not hung up", async () => {
  const [world, a, b] = await calm();
  world.isStoreDown = true;
  a.reload();
  hangUp(a);
  await world.runUntil(() => b.hasPeerHungUp);
  a.forget();
  world.isStoreDown = false;
  hangUp(b);
  await world.runUntil(() => b.control.isSettled);
});
