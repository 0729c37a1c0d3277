// What a page is told of its call's end, beside other tabs of either party. In virtual time.

import assert from "node:assert/strict";
import { test } from "node:test";
import { State } from "../src/state.js";
import { ADMITTED, EXPIRED, MAILBOXES, Tab, beside, empty } from "./tab.mjs";
import { STEP_MS, stepClock } from "./world.mjs";

/** From now on a tab sends and gets only the messages that `pass`. Gives what ends that. */
function confine(tab, pass) {
  const [{ page }, { handle }] = [tab, tab.page.control];
  tab.page = { send: (message) => pass(message) && page.send(message) };
  page.control.handle = (message) => pass(message) && handle(message);
  return () => ([tab.page, page.control.handle] = [page, handle]);
}

const [NOTHING, NOTES, MAILBOX] = [() => false, ({ type }) => type === "note", ({ type }) => type !== "note"];

for (const isReloaded of [false, true]) {
  test(`a replaced tab's hang-up ends no call, though one file has gone back and takes its record${isReloaded ? " during a reload" : ""}`, async () => {
    const [world, a, b] = empty({ one_file: true });
    const [old, other] = [new Tab(a, ADMITTED), new Tab(b, ADMITTED)];
    await world.run(2000);
    const [goBack, free] = [world.backUp(), confine(old, NOTHING)];
    let later = beside(world, a, ADMITTED);
    await world.run(2000);
    goBack();
    world.assurance = "one_copy";
    free();
    confine(old, MAILBOX);
    old.call.hangUp();
    await world.run(1000);
    if (isReloaded) later = new Tab(later.page, ADMITTED, later.storage);
    [later, other].forEach(({ call }) => call.send("still here"));
    await world.run(8000);
    assert.deepEqual([later.ending, other.ending, later.call.counts.acked, other.call.counts.acked], [undefined, undefined, 1, 1]);
  });
}

test("nor does it if a new tab of the other party hears it first", async () => {
  const [world, a, b] = empty();
  const old = new Tab(a, ADMITTED);
  await world.run(1000);
  confine(old, NOTES);
  const later = beside(world, a, ADMITTED);
  const free = confine(later, MAILBOX);
  await world.run(1000);
  old.call.hangUp();
  await world.run(1000);
  const other = new Tab(b, ADMITTED);
  await world.run(3000);
  free();
  later.call.send("still here");
  await world.run(4000);
  assert.deepEqual([later.ending, other.ending, other.bodies], [undefined, undefined, ["still here"]]);
});

test("nor if that tab is reloaded, and reaches only the new one", async () => {
  const [world, a, b] = empty();
  const old = new Tab(a, ADMITTED);
  await world.run(1000);
  confine(old, NOTHING);
  confine(beside(world, a, ADMITTED), MAILBOX);
  await world.run(1000);
  old.call.hangUp();
  await world.run(1000);
  confine(new Tab(a, ADMITTED, old.storage), NOTES);
  const other = new Tab(b, ADMITTED);
  await world.run(4000);
  assert.equal(other.ending, undefined);
});

test("but such a reload tells of a hang-up that no tab has replaced, whether or not the mailbox is down", async () => {
  for (const isStoreDown of [false, true]) {
    const [world, a, b] = empty();
    const old = new Tab(a, ADMITTED);
    await world.run(1000);
    confine(old, NOTHING);
    world.isStoreDown = isStoreDown;
    old.call.hangUp();
    await world.run(1000);
    confine(new Tab(a, ADMITTED, old.storage), NOTES);
    const other = new Tab(b, ADMITTED);
    await world.run(4000);
    assert.equal(other.ending, "peer-hung-up");
  }
});

test("a tab that hears only how far its party had read is not told of a refusal as a hang-up", async () => {
  const [world, a, b] = empty();
  const first = new Tab(b);
  await world.run(1000);
  // It has read its log, and gets no further.
  const second = beside(world, b);
  const free = confine(second, ({ type }) => type !== "put" && type !== "note");
  await world.run(400);
  free();
  const wake = confine(second, NOTHING);
  const refused = new Tab(a, () => ({ refusal: { reason: "capacity" } }));
  await world.runUntil(() => refused.ended && first.ended);
  wake();
  confine(second, NOTES);
  new Tab(a, undefined, refused.storage);
  await world.runUntil(() => second.ending);
  assert.equal(second.ending, "refused");
});

for (const hasMessage of [false, true]) {
  test(`a hang-up is kept for the next load, if a tab that was held up${hasMessage ? " with an old message" : ""} knows of no later one`, async () => {
    const [world, a, b] = empty();
    const [, other] = [new Tab(a, ADMITTED), new Tab(b, ADMITTED)];
    await world.run(2000);
    let held = new Tab(a, ADMITTED);
    if (hasMessage) held.call.send("unheard"), (held = new Tab(a, ADMITTED, held.storage));
    await world.step();
    a.pause();
    await world.run(3000);
    held.call.hangUp();
    a.wake();
    await world.runUntil(() => held.ended);
    new Tab(a, ADMITTED, held.storage);
    await world.run(5000);
    assert.deepEqual([held.ended.reason, other.ending], ["lost", "peer-hung-up"]);
  });
}

test("a new tab that was offline reads its log before it heeds a refusal", async () => {
  const [world, a] = empty();
  new Tab(a, ADMITTED);
  await world.run(1000);
  const tab = new Tab(a, () => ({ refusal: { reason: "capacity" } }));
  await world.run(120);
  tab.isOffline = true;
  await world.run(4000);
  tab.isOffline = false;
  await world.run(8000);
  assert.equal(tab.refusal, undefined);
});

test("a reload knows that mail had expired, and does not end settled", async () => {
  const [world, a, b] = empty();
  const sender = new Tab(a);
  sender.call.send("m");
  await world.runUntil(() => sender.call.counts.acked === 1);
  a.isAway = true;
  a.stored.forEach((_, number) => a.stored.set(number, ""));
  const first = new Tab(b);
  first.call.on("error", () => confine(first, NOTHING));
  await world.run(5000);
  const again = new Tab(b, undefined, first.storage);
  again.call.hangUp();
  await world.runUntil(() => again.ended);
  assert.equal(again.ended.isSettled, false);
  assert.match(again.events[0].message, /too long/);
});

test("the later of two loads that come to collect is not told that it was superseded", async () => {
  const [world, a] = empty({ one_file: true });
  const { call, storage } = new Tab(a);
  call.send("unheard");
  await world.run(1000);
  a.isAway = true;
  beside(world, a, EXPIRED, storage, { exp: 0 });
  await world.run(80);
  const latest = beside(world, a, EXPIRED, storage, { exp: 0 });
  await world.runUntil(() => latest.ended);
  assert.equal(latest.ended.reason, "refused");
});

test("what is sent after a hang-up keeps its numbers through a reload, and counts as unacknowledged", async () => {
  const [world, a] = empty();
  const { call, storage } = new Tab(a, ADMITTED);
  await world.run(1000);
  call.hangUp();
  const first = call.send("dropped");
  const again = new Tab(a, ADMITTED, storage);
  const second = again.call.send("dropped too");
  await world.runUntil(() => again.ended);
  assert.deepEqual([first, second, again.ended.unacknowledged], [1, 2, 2]);
});

test("another call leaves the storage of a page that has been open for a month", async () => {
  const [world, a] = empty();
  const { storage } = new Tab(a, ADMITTED);
  await world.run(1000);
  stepClock(31 * 86_400_000);
  await world.run(6000);
  const [keys, removed] = [[...storage.keys()], []];
  const listed = { length: keys.length, key: (place) => keys[place], getItem: (key) => storage.get(key) };
  new State({ call: "another", party: "a" }, { ...listed, setItem() {}, removeItem: (key) => removed.push(key) });
  assert.deepEqual(removed, []);
});

test("a reload of a refused call is told the refusal again", async () => {
  const [world, a] = empty();
  const first = new Tab(a, () => ({ refusal: { reason: "denied" } }));
  await world.runUntil(() => first.ended);
  const again = new Tab(a, first.status, first.storage);
  await world.runUntil(() => again.ended);
  assert.deepEqual(again.events.map(({ name, reason }) => `${name} ${reason}`), ["refused denied", "ended refused"]);
});

test("two pages that have had each other's goodbye end at once, though their cell is in doubt", async () => {
  const [world, a, b] = empty();
  const tabs = [new Tab(a, ADMITTED), new Tab(b, ADMITTED)];
  await world.run(1000);
  world.backUp()();
  tabs.forEach(({ call }) => call.send("last"));
  await world.run(1000);
  tabs[0].call.hangUp();
  await world.run(3000);
  for (const { bodies, ended } of tabs) assert.deepEqual([bodies, ended?.isSettled, ended?.unacknowledged], [["last"], false, 0]);
});

for (const [mailbox, claims] of Object.entries(MAILBOXES)) {
  test(`a new tab sends nothing after its party's hang-up, with ${mailbox}`, async () => {
    for (const steps of [0, 1, 2, 3, 5]) {
      const [world, a, b] = empty(claims);
      const first = new Tab(a);
      await world.run(1000);
      first.call.hangUp();
      await world.runUntil(() => first.ended);
      const again = new Tab(a);
      again.call.send("too late");
      await world.run(steps * STEP_MS);
      const other = new Tab(b);
      await world.runUntil(() => again.ended && other.ended);
      assert.deepEqual([other.bodies, again.call.counts.acked, again.ended.unacknowledged], [[], 0, 1], `after ${steps} steps`);
      assert.deepEqual([again.ended.isSettled, other.ended.isSettled, other.ended.reason], [true, true, "peer-hung-up"]);
    }
  });

  test(`but its reload sends the last words from before its own, with ${mailbox}`, async () => {
    for (const steps of [0, 1, 2, 3, 4, 5, 6, 8, 12]) {
      const [world, a, b] = empty(claims);
      const { call, storage } = new Tab(a);
      call.send("last words");
      call.hangUp();
      await world.run(steps * STEP_MS);
      const [again, other] = [new Tab(a, undefined, storage), new Tab(b)];
      await world.runUntil(() => again.ended && other.ended);
      assert.deepEqual(other.bodies, ["last words"], `after ${steps} steps`);
    }
  });
}

test("a new tab that hangs up as it joins a refused call is told the refusal, and so is its reload", async () => {
  const [world, a] = empty();
  const first = new Tab(a, () => ({ refusal: { reason: "denied" } }));
  await world.runUntil(() => first.ended);
  const storage = new Map();
  for (let loads = 0; loads < 2; loads++) {
    const again = new Tab(a, first.status, storage);
    again.call.hangUp();
    await world.runUntil(() => again.ended);
    assert.deepEqual(again.events.map(({ name, reason }) => `${name} ${reason}`), ["refused denied", "ended refused"]);
  }
});

test("a replaced tab that gives up a message counts on from its last acknowledged one", async () => {
  const [world, a, b] = empty();
  const [first, other] = [new Tab(a, ADMITTED), new Tab(b, ADMITTED)];
  ["one", "two", "three"].forEach((text) => first.call.send(text));
  await world.runUntil(() => first.call.counts.acked === 3);
  const free = confine(first, NOTHING);
  beside(world, a, ADMITTED);
  await world.run(2000);
  first.call.send("unheard");
  free();
  await world.runUntil(() => first.ended);
  const { call } = new Tab(a, ADMITTED, first.storage);
  assert.deepEqual([first.ended.unacknowledged, call.counts, call.send("four")], [1, { sent: 3, acked: 3, received: 0 }, 4]);
  await world.runUntil(() => call.counts.acked === 4);
  assert.deepEqual(other.bodies, ["one", "two", "three", "four"]);
});

/** A's tab is closed. While the mailbox is down, its last of so many new `tabs` sends a message and is reloaded after `ms`. */
async function reloadInOutage(claims, tabs, ms) {
  const [world, a, b] = empty(claims);
  let tab = new Tab(a, ADMITTED);
  const other = new Tab(b, ADMITTED);
  await world.run(2500);
  world.isStoreDown = true;
  for (let left = tabs; left > 0; left--) {
    tab = new Tab(a, ADMITTED);
    if (left === 1) tab.call.send("back");
    await world.run(ms);
  }
  tab = new Tab(a, ADMITTED, tab.storage);
  for (world.isStoreDown of [true, false]) await world.run(6000);
  return [tab.ended?.reason, tab.call.counts.acked, other.bodies];
}

for (const [mailbox, claims] of Object.entries(MAILBOXES)) {
  test(`a new tab that is reloaded with a message while ${mailbox} is down goes on when that returns`, async () => {
    for (const tabs of [1, 2, 12]) assert.deepEqual(await reloadInOutage(claims, tabs, 1000), [undefined, 1, ["back"]]);
  });
}

test("if it had heard nobody before its reload, it is not told that a later tab has joined", async () =>
  assert.notEqual((await reloadInOutage({}, 1, 0))[0], "superseded"));

test("a new tab that is reloaded with a message before it has heard anyone ends lost, with nothing acknowledged", async () => {
  assert.deepEqual((await reloadInOutage({}, 1, 0)).slice(0, 2), ["lost", 0]);
});

test("new tabs of both parties that open a finished call together end settled, with one file", async () => {
  const [world, a, b] = empty({ one_file: true });
  const first = [new Tab(a, ADMITTED), new Tab(b, ADMITTED)];
  await world.run(1000);
  first[0].call.hangUp();
  await world.runUntil(() => first.every(({ ended }) => ended));
  const again = [new Tab(a), new Tab(b)];
  await world.run(3000);
  assert.deepEqual(again.map(({ ended }) => [ended?.reason, ended?.isSettled]), [["hung-up", true], ["peer-hung-up", true]]);
});

test("reloads of both pages of a settled call end settled, with one file", async () => {
  const [world, a, b] = empty({ one_file: true });
  const first = [new Tab(a, ADMITTED), new Tab(b, ADMITTED)];
  await world.run(1000);
  first[0].call.hangUp();
  await world.runUntil(() => first.every(({ ended }) => ended?.isSettled));
  const again = first.map(({ page, storage }) => new Tab(page, undefined, storage));
  await world.run(3000);
  assert.deepEqual(again.map(({ ended }) => [ended?.reason, ended?.isSettled]), [["hung-up", true], ["peer-hung-up", true]]);
});

for (const [mailbox, claims] of Object.entries(MAILBOXES)) {
  test(`a new tab that is offline for its first 12 s keeps its call, with ${mailbox}`, async () => {
    const [world, a, b] = empty(claims);
    const [, other] = [new Tab(a, ADMITTED), new Tab(b, ADMITTED)];
    await world.run(2000);
    const tab = Object.assign(new Tab(a, ADMITTED), { isOffline: true });
    await world.run(12_000);
    tab.isOffline = false;
    await world.run(3000);
    assert.equal(tab.ending, undefined);
    tab.call.send("back");
    await world.run(3000);
    assert.deepEqual([other.bodies, tab.call.counts.acked], [["back"], 1]);
  });
}

const DENIED = () => ({ refusal: { reason: "denied", retry_after_ms: 0 } });

test("a reload is told once of a denial that 0.2.0 stored without its reason", async () => {
  const [world, a] = empty();
  const first = new Tab(a, DENIED);
  await world.runUntil(() => first.ended);
  first.storage.forEach((text, key) => first.storage.set(key, JSON.stringify({ ...JSON.parse(text || "{}"), refusal: undefined })));
  const again = new Tab(a, DENIED, first.storage);
  await world.runUntil(() => again.ended);
  assert.deepEqual(again.events.map(({ name, reason }) => `${name} ${reason}`), ["refused denied", "ended refused"]);
});

test("a denied user's page that is barred from its successor's log ends at once, and leaves no goodbye in the storage", async () => {
  const [world, a, b] = empty();
  const [sender] = [new Tab(a, ADMITTED), new Tab(b, ADMITTED)];
  await world.run(2000);
  b.isAway = true;
  sender.call.send("for the successor");
  await world.runUntil(() => sender.call.counts.acked === 1);
  const denied = new Tab(b, DENIED);
  b.isDenied = b.isBarred = true;
  await world.run(1000);
  assert.deepEqual(denied.events.map(({ name, reason }) => `${name} ${reason}`), ["refused denied", "ended refused"]);
  b.isDenied = b.isBarred = false;
  const successor = new Tab(b, ADMITTED, denied.storage);
  await world.run(5000);
  assert.deepEqual([successor.bodies, successor.ending, sender.ending], [["for the successor"], undefined, undefined]);
});

test("a void token's page ends as refused, and not as superseded, if the mailbox can't tell whose log it has", async () => {
  for (const [mayBeOwn, ending] of [[true, "refused"], [false, "superseded"]]) {
    const [world, a, b] = empty();
    const [, page] = [new Tab(a, ADMITTED), new Tab(b, ADMITTED)];
    await world.run(2000);
    Object.assign(b, { isBarred: true, mayBeOwn });
    page.call.send("hello");
    await world.runUntil(() => page.ended);
    assert.equal(page.events.at(-1).reason, ending);
  }
});

test("a new load of an admitted page shows a relay's proof once its token is rejected", async () => {
  const [world, a] = empty();
  const first = new Tab(a, () => ({ is_admitted: true, joined: "proof" }));
  await world.run(1000);
  const again = new Tab(a, ADMITTED, first.storage);
  const queries = new Set();
  for (let step = 0; step < 100; step++, await world.step()) {
    for (const socket of [...again.sockets]) queries.add(socket.query), socket.onclose({ code: 4001 });
  }
  assert.deepEqual([...queries], [undefined, "member=proof"]);
});

test("a page whose issuer was removed collects its mail, and settles though it can store no goodbye", async () => {
  const [world, a, b] = empty();
  const [sender, first] = [new Tab(a, ADMITTED), new Tab(b, ADMITTED)];
  await world.run(2000);
  b.isAway = true;
  sender.call.send("for later");
  await world.runUntil(() => sender.call.counts.acked === 1);
  sender.call.hangUp();
  await world.runUntil(() => sender.ended);
  const again = new Tab(Object.assign(b, { onlyCollects: true }), EXPIRED, first.storage);
  await world.run(8000);
  assert.deepEqual([again.bodies, again.ended?.reason, again.ended?.isSettled], [["for later"], "peer-hung-up", true]);
});
