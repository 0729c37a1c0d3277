// Two live tabs of one party, in virtual time. Whichever is handed a message second is told that it may be a repeat.

import assert from "node:assert/strict";
import { test } from "node:test";
import { ADMITTED, MAILBOXES, Tab, beside, empty } from "./tab.mjs";
import { calm, hangUp, now, say } from "./world.mjs";

/** Gives the messages that the tabs are handed from now on, in one list. A possible repeat ends with a question mark. */
function overhear(handed, tab) {
  tab.call.on("message", ({ body, mayBeRepeat }) => handed.push(mayBeRepeat ? `${body}?` : body));
  return handed;
}

const cutOff = (tab) => ([tab.page.control.handle, tab.page] = [() => {}, { send() {} }]);

for (const [mailbox, claims] of Object.entries(MAILBOXES)) {
  test(`a tab that is cut off does not hand over what its successor has, with ${mailbox}`, async () => {
    for (let ms = 0; ms < 3000; ms += 200) {
      const [world, a, b] = empty(claims);
      const [sender, first] = [new Tab(a, ADMITTED), new Tab(b, ADMITTED)];
      await world.run(2000);
      first.deafen();
      sender.call.send("m");
      await world.run(120);
      cutOff(first);
      const handed = overhear([], beside(world, b, ADMITTED));
      await world.run(ms);
      overhear(handed, first);
      await world.run(4000);
      assert.match(handed.join(), /^(m,)?m\?$/, `after ${ms} ms`);
    }
  });

  test(`nor what was held up on its way, with ${mailbox}`, async () => {
    const [world, a, b] = empty(claims);
    const [sender, first] = [new Tab(a, ADMITTED), new Tab(b, ADMITTED)];
    await world.run(2400);
    const [{ handle }, held] = [b.control, []];
    b.control.handle = (message) => held.push(message);
    sender.call.send("m");
    await world.run(120);
    const handed = overhear(overhear([], first), beside(world, b, ADMITTED));
    await world.runUntil(() => handed.length > 0);
    held.forEach((b.control.handle = handle));
    await world.run(4000);
    assert.deepEqual([handed, first.ended.reason], [["m?"], "superseded"]);
  });
}

test("a new tab doubts what was written before it took over, since the old one may have fetched that", async () => {
  const [world, a, b] = empty();
  const [sender, first] = [new Tab(a, ADMITTED), new Tab(b, ADMITTED)];
  await world.run(2000);
  const { handle } = b.control;
  b.control.handle = (message) => message.type === "note" || handle(message);
  await world.run(6000);
  const second = beside(world, b, ADMITTED);
  const [{ page }, handed] = [second, overhear(overhear([], first), second)];
  second.page = { send: (message) => message.type === "note" && page.send(message) };
  first.call.on("message", () => cutOff(first));
  await world.run(1000);
  sender.call.send("m");
  await world.runUntil(() => handed.length > 0);
  second.page = page;
  await world.run(5000);
  assert.deepEqual(handed, ["m", "m?"]);
});

test("a party with one tab is handed a fresh message at once, without asking anyone", async () => {
  const [world, a, b] = await calm();
  await world.run(30_000);
  b.send = () => {};
  say(a, "m");
  await world.run(160);
  assert.deepEqual([b.delivered, b.warnings], [["m"], [false]]);
});

test("it is handed an old one while the mailbox is down", async () => {
  const [world, a, b] = await calm();
  [world.isStoreDown, b.isListening] = [true, false];
  say(a, "m");
  await world.run(5000);
  b.isListening = true;
  await world.run(1000);
  assert.deepEqual([b.delivered, b.warnings], [["m"], [false]]);
});

test("and on a line that is slower than the lease", async () => {
  const [[world, a, b], queue] = [await calm(), []];
  const { send } = b;
  b.send = (message) => queue.push([now + 1500, message]);
  for (let step = 0; step < 400; step++, await world.step()) {
    if (step === 150) say(a, "m");
    while (queue[0]?.[0] <= now) send(queue.shift()[1]);
  }
  assert.deepEqual([b.delivered, b.warnings], [["m"], [false]]);
});

test("a new tab learns of the earlier one from the other page, if one file has forgotten it", async () => {
  const [world, a, b] = empty({ one_file: true });
  const [goBack, sender, first] = [world.backUp(), new Tab(a), new Tab(b)];
  await world.run(2000);
  const handed = overhear([], first);
  first.call.on("message", () => cutOff(first));
  sender.call.send("m");
  await world.runUntil(() => handed.length > 0);
  goBack();
  world.assurance = "one_copy";
  overhear(handed, beside(world, b));
  await world.run(5000);
  assert.deepEqual(handed, ["m", "m?"]);
});

test("a repeat has its mark though one file and the sender have both forgotten the earlier tab", async () => {
  const [world, a, b] = empty({ one_file: true });
  const [goBack, sender, first] = [world.backUp(), new Tab(a), new Tab(b)];
  await world.run(2000);
  const handed = overhear([], first);
  first.call.on("message", () => cutOff(first));
  sender.call.send("m");
  await world.runUntil(() => handed.length > 0);
  goBack();
  world.assurance = "one_copy";
  new Tab(a, undefined, sender.storage);
  overhear(handed, beside(world, b));
  await world.runUntil(() => handed.length > 1);
  assert.deepEqual(handed, ["m", "m?"]);
});

test("a replaced tab does not hand over a marked message either", async () => {
  const [world, a, b] = empty();
  const [sender] = [new Tab(a), new Tab(b).deafen()];
  sender.call.send("m");
  await world.run(1000);
  const second = new Tab(b);
  second.deafen();
  await world.run(1000);
  cutOff(second);
  const handed = overhear([], beside(world, b));
  await world.run(3000);
  overhear(handed, second);
  await world.run(3000);
  assert.deepEqual(handed, ["m?"]);
});

test("while the mailbox is down, a page is handed the last messages of one that has hung up", async () => {
  const [world, a, b] = await calm();
  [world.isStoreDown, b.isListening] = [true, false];
  say(a, "m");
  hangUp(a);
  await world.run(1200);
  b.isListening = true;
  await world.run(3000);
  assert.deepEqual([b.delivered, b.warnings], [["m"], [true]]);
});

/** A page holds an acknowledged message, and the mailbox has gone down. */
async function backlog() {
  const [world, a, b] = await calm();
  b.isListening = false;
  say(a, "m");
  await world.runUntil(() => a.acked === 1);
  world.isStoreDown = true;
  await world.run(1500);
  b.isListening = true;
  return [world, a, b];
}

test("and an acknowledged message that it holds", async () => {
  const [world, , b] = await backlog();
  await world.run(3000);
  assert.deepEqual([b.delivered, b.warnings], [["m"], [true]]);
});

test("a held message waits for the mailbox if its sender has gone", async () => {
  const [world, a, b] = await backlog();
  a.isAway = true;
  await world.run(20_000);
  assert.deepEqual(b.delivered, []);
  world.isStoreDown = false;
  await world.run(4000);
  assert.deepEqual([b.delivered, b.warnings], [["m"], [false]]);
});

test("it comes with the mark if its sender is heard", async () => {
  const [world, , b] = await backlog();
  await world.run(3000);
  assert.deepEqual(b.delivered, ["m"]);
  assert.deepEqual(b.warnings, [true]);
});

test("a replaced tab that hears nobody does not hand over a message that has expired since", async () => {
  const [world, a, b] = empty();
  const [sender, first] = [new Tab(a, ADMITTED), new Tab(b, ADMITTED)];
  first.deafen();
  sender.call.send("1");
  await world.run(3000);
  cutOff(first);
  a.stored.forEach((_, number) => a.stored.set(number, ""));
  const handed = overhear([], beside(world, b, ADMITTED));
  await world.run(3000);
  sender.call.send("2");
  await world.runUntil(() => handed.length > 0);
  overhear(handed, first);
  await world.run(15_000);
  assert.deepEqual(handed, ["2"], "messages keep their order");
});

test("with one file, a first load gets no marks from a sender that was reloaded as it rang", async () => {
  const [world, a, b] = empty({ one_file: true });
  const { call, window, storage } = new Tab(a);
  [..."123"].forEach((body) => call.send(body));
  await world.run(1000);
  window.dispatchEvent(new Event("pagehide"));
  new Tab(a, undefined, storage);
  await world.run(1000);
  const handed = overhear([], new Tab(b));
  await world.run(3000);
  assert.deepEqual(handed, [..."123"]);
});

/** Opens a tab of B's that reaches only the mailbox, while the `first` reaches only the other page. */
function split(world, b, first) {
  const second = beside(world, b, ADMITTED);
  for (const tab of [first, second]) {
    const [{ page }, { handle }] = [tab, tab.page.control];
    const passes = ({ type }) => (type === "note") === (tab === first);
    tab.page = { send: (message) => passes(message) && page.send(message) };
    page.control.handle = (message) => passes(message) && handle(message);
  }
  return second;
}

test("a tab that reaches only the other page learns from it of a tab that only the mailbox knows of", async () => {
  for (const ms of [600, 680, 800, 960, 4000]) {
    const [world, a, b] = empty();
    const [sender, first] = [new Tab(a, ADMITTED), new Tab(b, ADMITTED)];
    await world.run(2000);
    first.deafen();
    const handed = overhear([], split(world, b, first));
    await world.run(6400);
    sender.call.send("m");
    await world.run(ms);
    overhear(handed, first);
    await world.run(4000);
    assert.deepEqual(handed, ["m?"], `after ${ms} ms`);
  }
});

/** A tab holds an acknowledged message. */
async function holder() {
  const [world, a, b] = empty();
  const [sender, first] = [new Tab(a, ADMITTED), new Tab(b, ADMITTED)];
  await world.run(2000);
  first.deafen();
  sender.call.send("m");
  await world.runUntil(() => sender.call.counts.acked === 1);
  return { world, a, b, first };
}

/** As a relay does, if a tab that names itself dials it. */
function takeSocket(from, by) {
  const reason = [...by.sockets][0].load;
  [...from.sockets][0].onclose(reason ? { code: 4002, reason } : { code: 1006 });
}

/** What two tabs are handed of a message that the first holds, once they are split. The `witness` can know of both. */
async function handedInSplit(witness) {
  const { world, a, b, first } = await holder();
  const [second, { handle }] = [split(world, b, first), a.control];
  if (witness !== "sender") a.control.handle = (message) => message.type === "note" && handle(message);
  if (witness === "relay") takeSocket(first, second);
  const handed = overhear([], second);
  await world.runUntil(() => handed.length > 0);
  overhear(handed, first);
  await world.run(10_000);
  return handed;
}

test("it does so though the other page has sent nothing since", async () => {
  assert.deepEqual(await handedInSplit("sender"), ["m?"]);
});

test("if that page does not reach the mailbox either, a relay tells it", async () => {
  assert.deepEqual(await handedInSplit("relay"), ["m?"]);
});

test("if nobody knows of both tabs, the repeat has its mark", async () => {
  const handed = await handedInSplit("nobody");
  assert.equal(handed[0], "m?");
  assert.ok(!handed.includes("m"), "each repeat is marked");
});

test("so it has if a second device read it while the first and the sender were offline, and the cell then died", async () => {
  for (const ms of [400, 1000, 2000]) {
    const { world, a, b, first } = await holder();
    a.tab.isOffline = first.isOffline = true;
    const second = beside(world, b, ADMITTED);
    const handed = overhear([], second);
    await world.runUntil(() => handed.length > 0);
    second.page.isAway = world.isStoreDown = true;
    await world.run(ms);
    a.tab.isOffline = first.isOffline = false;
    overhear(handed, first);
    await world.run(5000);
    assert.deepEqual(handed, ["m?", "m?"], `after ${ms} ms`);
  }
});

test("a tab that took a socket, and never took over, stops no message in a later outage", async () => {
  const { world, b, first } = await holder();
  const passing = Object.assign(beside(world, b, ADMITTED), { isOffline: true });
  takeSocket(first, passing);
  await world.run(5000);
  world.isStoreDown = true;
  await world.run(1500);
  const handed = overhear([], first);
  await world.run(3000);
  assert.deepEqual(handed, ["m?"]);
});

test("a message is stored in good time if the tab that held it back has gone", async () => {
  const [world, a, b] = await calm();
  b.isListening = false;
  say(a, "m");
  await world.run(120);
  Object.assign(b, { isListening: true }).reload();
  await world.run(600);
  b.isAway = true;
  await world.run(2000);
  assert.deepEqual([b.delivered, a.acked], [[], 1]);
});

test("a page whose line is slower than the lease is handed a message while the mailbox is down", async () => {
  const [[world, a, b], queue] = [await calm(), []];
  const { send } = b;
  b.send = (message) => queue.push([now + 1300, message]);
  world.isStoreDown = true;
  for (let step = 0; step < 300; step++, await world.step()) {
    if (step === 150) say(a, "m");
    while (queue[0]?.[0] <= now) send(queue.shift()[1]);
  }
  assert.deepEqual([b.delivered, b.warnings], [["m"], [true]]);
});

test("a replaced tab does not take answers that were held up for a sign that the mailbox is down", async () => {
  for (let ms = 400; ms < 1400; ms += 200) {
    const [world, a, b] = empty();
    const [sender, first] = [new Tab(a, ADMITTED), new Tab(b, ADMITTED)];
    await world.run(2000);
    first.deafen();
    sender.call.send("m");
    await world.run(3000);
    const [{ handle }, held, handed] = [b.control, [], overhear([], first)];
    b.control.handle = (message) => message.type === "note" && handle(message);
    await world.run(ms);
    b.control.handle = (message) => message.type === "note" && held.push(message);
    await world.run(2000);
    const stale = held.splice(0);
    overhear(handed, beside(world, b, ADMITTED));
    await world.runUntil(() => handed.length > 0);
    stale.forEach(handle);
    await world.run(4000);
    assert.deepEqual(handed, ["m?"], `after ${ms} ms`);
  }
});
