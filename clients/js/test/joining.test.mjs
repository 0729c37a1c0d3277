// Whole calls without media, in virtual time: which edge a page uses, and what ends its call.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Kind } from "../src/control/format.js";
import { Seal, utf8 } from "../src/seal.js";
import { ADMITTED, EXPIRED, MAILBOXES, Tab, beside, connections, empty, locks, routes } from "./tab.mjs";
import { settle, stepClock } from "./world.mjs";

test("a page that comes too late leaves the call, and its mail, to a token that is minted again", async () => {
  const [world, a, b] = empty();
  const ringing = new Tab(a);
  ringing.call.send("ring");
  await world.runUntil(() => ringing.call.counts.acked === 1);
  const late = new Tab(b, EXPIRED);
  await world.runUntil(() => late.ended);
  assert.deepEqual([late.refusal, late.bodies, b.ledger], ["expired", [], {}]);
  const again = new Tab(b);
  await world.run(5000);
  assert.deepEqual([again.bodies, again.ended, ringing.ended], [["ring"], undefined, undefined]);
});

test("a party that has been in the call collects its mail with an expired token, and hangs nothing up", async () => {
  const [world, a, b] = empty();
  new Tab(b);
  await world.run(1000);
  b.isAway = true;
  const ringing = new Tab(a);
  const texts = Array.from({ length: 100 }, (_, place) => `${place}`);
  texts.forEach((text) => ringing.call.send(text));
  await world.runUntil(() => ringing.call.counts.acked === texts.length);
  const late = new Tab(b, EXPIRED);
  await world.runUntil(() => late.ended);
  assert.deepEqual([late.refusal, late.bodies, ringing.ended], ["expired", texts, undefined]);
});

test("a page goes on through a relay that an edge has told it of, and still knows that after a reload", async () => {
  const [world, a] = empty();
  const added = { name: "london/3", id: { site: 0, index: 3 }, address: "127.0.0.1:3", web: "added" };
  const edgesInUse = (tab) => [...tab.sockets].map(({ edge }) => edge);
  let isReplaced = false;
  const status = (edge) => (edge === 3 ? {} : isReplaced ? { is_cut_off: true } : { new_edges: [added] });
  const first = new Tab(a, status);
  routes.set(added.web, { tab: first, edge: 3 });
  await world.run(2000);
  assert.deepEqual(edgesInUse(first), [0]);
  isReplaced = true;
  await world.run(5000);
  assert.deepEqual(edgesInUse(first), [3]);
  const second = new Tab(a, status, first.storage);
  routes.set(added.web, { tab: second, edge: 3 });
  await world.run(5000);
  assert.deepEqual(edgesInUse(second), [3]);
});

/** B has joined and gone, and A has left it a message. */
async function withMail() {
  const [world, a, b] = empty();
  const { storage } = new Tab(b);
  await world.run(1000);
  b.isAway = true;
  const ringing = new Tab(a);
  ringing.call.send("ring");
  await world.runUntil(() => ringing.call.counts.acked === 1);
  return [world, b, ringing, storage];
}

for (const hasStorage of [false, true]) {
  test(`what a load with an expired token says is not sent, ${hasStorage ? "with" : "without"} its storage`, async () => {
    const [world, b, ringing, storage] = await withMail();
    const bodies = [];
    for (const isClosed of [true, false, false]) {
      const late = new Tab(b, EXPIRED, hasStorage ? storage : new Map());
      late.call.send("unwelcome");
      if (isClosed) continue;
      late.call.hangUp();
      await world.runUntil(() => late.ended);
      assert.deepEqual([late.refusal, late.call.counts.acked], ["expired", 0]);
      bodies.push(...late.bodies);
    }
    await world.run(3000);
    assert.deepEqual([bodies, ringing.bodies, ringing.ended], [["ring"], [], undefined]);
  });
}

for (const hasMail of [false, true]) {
  test(`a load with an expired token does not replace a page that ${hasMail ? "leaves a message waiting" : "rings"}`, async () => {
    const [world, a, b] = empty();
    const [other, live] = [new Tab(a), new Tab(b)];
    live.deafen();
    if (hasMail) other.call.send("one");
    await world.run(3000);
    const late = new Tab(world.copy({ ...b, storage: new Map() }), EXPIRED);
    await world.run(hasMail ? 70_000 : 8000);
    live.listen();
    await world.runUntil(() => late.ended);
    assert.deepEqual([live.ended, live.bodies, late.bodies], [undefined, hasMail ? ["one"] : [], []]);
  });
}

test("two tabs that are opened together with an expired token are not handed the same message", async () => {
  const [world, b, , storage] = await withMail();
  b.claims = { exp: 1 };
  const first = new Tab(b, EXPIRED, storage);
  await world.run(20);
  const other = Object.assign(world.copy({ ...b, storage: new Map() }), { claims: b.claims });
  const second = new Tab(other, EXPIRED, storage);
  // The first is closed before the mailbox has heard of the message, and the second is slower.
  first.call.on("message", () => (first.page = { send() {} }));
  other.isAway = true;
  await world.runUntil(() => first.bodies.length);
  [b.isAway, other.isAway] = [true, false];
  await world.run(90_000);
  assert.deepEqual([first.bodies, second.bodies, second.refusal, second.call.counts.received], [["ring"], [], "expired", 1]);
});

test("a page that was let in collects with an expired token, though it has stored nothing", async () => {
  const [world, a, b] = empty();
  world.isStoreDown = true;
  const { storage } = new Tab(b);
  await world.run(1000);
  b.isAway = true;
  await world.run(100);
  world.isStoreDown = false;
  const ringing = new Tab(a);
  ringing.call.send("ring");
  await world.runUntil(() => ringing.call.counts.acked === 1);
  const late = new Tab(b, EXPIRED, storage);
  await world.runUntil(() => late.ended);
  assert.deepEqual(late.bodies, ["ring"]);
});

for (const [fault, status] of Object.entries({ "has a wrong clock": { is_expired: true }, "is cut off": { is_cut_off: true } })) {
  test(`a page leaves an edge that ${fault}, and its call goes on`, async () => {
    const [world, a, b] = empty();
    const tabs = [new Tab(a, (edge) => (edge === 0 ? status : {})), new Tab(b)];
    await world.run(30_000);
    tabs.forEach(({ call }) => call.send("hello"));
    await world.run(3000);
    for (const tab of tabs) assert.deepEqual([tab.bodies, tab.refusal, tab.ended], [["hello"], undefined, undefined]);
  });
}

test("a page is told if its token has expired and no edge knows of its admitted call", async () => {
  const [world, a, b] = empty();
  const [tab] = [new Tab(a, ADMITTED), new Tab(b, ADMITTED)];
  await world.run(2000);
  tab.status = EXPIRED;
  await world.run(5000);
  assert.deepEqual(tab.events.map(({ name }) => name), ["error"]);
});

test("a page that has lost its call hangs nothing up, not even when it joins again", async () => {
  const [world, a, b] = empty();
  const [laptop, other] = [new Tab(a, ADMITTED), new Tab(b, ADMITTED)];
  await world.run(2000);
  const { control } = a;
  const phone = new Tab(a, ADMITTED);
  // The laptop's timers run, and it reaches nobody.
  laptop.page = { send() {} };
  await world.runUntil(() => (control.tick(), laptop.ended));
  assert.deepEqual([laptop.ended.reason, phone.ended], ["lost", undefined]);
  const again = new Tab(a, ADMITTED, laptop.storage);
  again.call.send("back again");
  await world.run(5000);
  assert.deepEqual([other.bodies, other.ended], [["back again"], undefined]);
});

for (const [mailbox, claims] of Object.entries(MAILBOXES)) {
  for (const [words, sayThem] of Object.entries({ "hang-up": (call) => call.hangUp(), message: (call) => call.send("unheard") })) {
    /** A's laptop says something offline, and A goes on from a phone. */
    async function movedToPhone() {
      const [world, a, b] = empty(claims);
      const [laptop, other] = [new Tab(a, ADMITTED), new Tab(b, ADMITTED)];
      await world.run(2000);
      const { handle } = a.control;
      [laptop.page, a.control.handle] = [{ send() {} }, () => {}];
      sayThem(laptop.call);
      const phone = beside(world, a, ADMITTED);
      await world.run(3000);
      return { world, a, laptop, phone, other, mend: () => ([laptop.page, a.control.handle] = [a, handle]) };
    }

    async function takesBack({ world, a, laptop, phone, other }) {
      const again = new Tab(a, ADMITTED, laptop.storage);
      again.call.send("back");
      await world.run(5000);
      assert.deepEqual([again.ended, phone.ended?.reason, other.ended, other.bodies], [undefined, "superseded", undefined, ["back"]]);
    }

    test(`a replaced tab takes the call back, without its ${words} that nobody heard, with ${mailbox}`, async () => {
      const story = await movedToPhone();
      story.mend();
      await story.world.runUntil(() => story.laptop.ended);
      assert.equal(story.laptop.ended.reason, "superseded");
      await takesBack(story);
    });

    test(`old storage with such a ${words} leaves the live tab alone as it gives that up, with ${mailbox}`, async () => {
      const story = await movedToPhone();
      const old = new Tab(story.a, ADMITTED, story.laptop.storage);
      await story.world.run(10_000);
      assert.deepEqual([old.ended?.reason, story.phone.ended, story.other.ended], ["superseded", undefined, undefined]);
      await takesBack(story);
    });

    test(`old storage with such a ${words} leaves it alone though it is out of reach, with ${mailbox}`, async () => {
      const { world, a, laptop, phone, other } = await movedToPhone();
      phone.page.isAway = true;
      await world.run(8000);
      const old = new Tab(a, ADMITTED, laptop.storage);
      for (phone.page.isAway of [true, false]) await world.run(5000);
      assert.deepEqual([old.ended?.reason, phone.ended, other.ended], ["superseded", undefined, undefined]);
    });

    if (words === "message") {
      test(`old storage whose own load hangs up ends the call without that message, with ${mailbox}`, async () => {
        const { world, a, laptop, other } = await movedToPhone();
        const old = new Tab(a, ADMITTED, laptop.storage);
        old.call.hangUp();
        await world.runUntil(() => old.ended && other.ended);
        assert.deepEqual([old.ended.reason, old.ended.unacknowledged, other.ended.reason, other.bodies], ["hung-up", 1, "peer-hung-up", []]);
      });
    }

    test(`and while its ${words} waits for ${mailbox} that is down`, async () => {
      const { world, a, laptop, phone, other } = await movedToPhone();
      const old = new Tab(a, ADMITTED, laptop.storage);
      for (world.isStoreDown of [true, false]) await world.run(10_000);
      assert.deepEqual([old.ended?.reason, phone.ended, other.ended], ["superseded", undefined, undefined]);
    });
  }
}

test("a reload finishes its hang-up within a second while the mailbox is down, if no other tab has run", async () => {
  const [world, a, b] = empty();
  const [first, other] = [new Tab(a, ADMITTED), new Tab(b, ADMITTED)];
  await world.run(2000);
  [first.page, world.isStoreDown] = [{ send() {} }, true];
  first.call.hangUp();
  new Tab(a, ADMITTED, first.storage);
  await world.run(1000);
  assert.equal(other.ending, "peer-hung-up");
});

test("a page that is refused as expired gives a message no number", async () => {
  const [world, a] = empty();
  const late = new Tab(a, EXPIRED);
  let number;
  late.call.on("refused", () => (number = late.call.send("dropped")));
  await world.runUntil(() => late.ended);
  assert.deepEqual([number, late.ended.unacknowledged], [Infinity, 1]);
});

for (const [token, status] of Object.entries({ good: ADMITTED, expired: EXPIRED })) {
  test(`new tabs know who hung up, if their token is ${token}`, async () => {
    const [world, a, b] = empty();
    let tabs = [new Tab(a), new Tab(b)];
    await world.run(1000);
    tabs[0].call.hangUp();
    for (let load = 0; load < 3; load++) {
      if (load) tabs = [new Tab(a, status), new Tab(b, status)];
      await world.runUntil(() => tabs.every(({ ended }) => ended));
      assert.deepEqual(tabs.map(({ ended }) => ended.reason), ["hung-up", "peer-hung-up"]);
    }
  });
}

test("new tabs know that their call was refused", async () => {
  const [world, a, b] = empty();
  for (const status of [() => ({ refusal: { reason: "capacity" } }), undefined]) {
    const tabs = [new Tab(a, status), new Tab(b)];
    await world.runUntil(() => tabs.every(({ ended }) => ended));
    assert.deepEqual(tabs.map(({ ended }) => ended.reason), ["refused", "refused"]);
  }
});

test("a new tab knows that its party hung up, though only the other party recorded that", async () => {
  const [world, a, b] = empty();
  const [first, other] = [new Tab(a), new Tab(b)];
  await world.run(1000);
  first.page = { send: (message) => message.type === "note" && a.send(message) };
  first.call.hangUp();
  await world.runUntil(() => other.ended);
  const again = new Tab(a);
  await world.runUntil(() => again.ended);
  assert.deepEqual([again.ending, again.ended.reason], ["hung-up", "hung-up"]);
});

for (const [who, count] of [["its party", 1], ["both parties", 2]]) {
  test(`a new tab's \`ending\` says that its party hung up, if ${who} did`, async () => {
    const [world, a, b] = empty();
    const tabs = [new Tab(a), new Tab(b)];
    await world.run(1000);
    // Without notes, both goodbyes are stored.
    tabs.forEach((tab, place) => (tab.page = { send: (message) => message.type === "note" || world.pages[place].send(message) }));
    tabs.slice(0, count).forEach(({ call }) => call.hangUp());
    await world.runUntil(() => tabs.every(({ ended }) => ended));
    const again = new Tab(a);
    await world.runUntil(() => again.ended);
    assert.deepEqual([again.ending, again.ended.reason], ["hung-up", "hung-up"]);
  });
}

test("and if it hears the answer directly, while the mailbox is slow", async () => {
  const [world, a, b] = empty({ one_file: true });
  const [first, other] = [new Tab(a), new Tab(b)];
  await world.run(1000);
  [world.isStoreDown, a.control.handle] = [true, () => {}];
  first.call.hangUp();
  await world.runUntil(() => other.ending);
  const again = new Tab(a);
  await world.runUntil(() => again.ending);
  assert.equal(again.ending, "hung-up");
});

const FULL = () => ({ refusal: { reason: "capacity" } });

for (const [mailbox, claims] of Object.entries(MAILBOXES)) {
  for (const witness of ["its log", "the other page"]) {
    test(`a new tab is not refused if ${witness} knows of the admission, with ${mailbox}`, async () => {
      const [world, a, b] = empty(claims);
      const [first, other] = [new Tab(a), new Tab(b)];
      await world.run(2000);
      first.status = other.status = ADMITTED;
      await world.run(2000);
      [b.isAway, world.isStoreDown] = [witness === "its log", witness !== "its log"];
      let tab;
      for (let loads = 0; loads < 2; loads++) {
        tab = new Tab(a, FULL);
        await world.run(10_000);
        assert.deepEqual([tab.events, other.events], [[], []]);
      }
      [b.isAway, world.isStoreDown, tab.status] = [false, false, ADMITTED];
      tab.call.send("back");
      await world.run(5000);
      assert.deepEqual([other.bodies, other.ended], [["back"], undefined]);
    });
  }
}

test("a call that was never admitted is refused though its mailbox is down", async () => {
  const [world, a, b] = empty();
  world.isStoreDown = true;
  const tabs = [new Tab(a, FULL), new Tab(b, FULL)];
  await world.run(5500);
  assert.deepEqual(tabs.map(({ refusal }) => refusal), ["capacity", "capacity"]);
});

for (const [what, claims] of Object.entries({ "has a message waiting": { one_file: true }, "has mail waiting": {} })) {
  test(`a second tab with an expired token leaves the call to the first, which ${what}`, async () => {
    const [world, a, b] = empty(claims);
    const first = new Tab(a);
    first.deafen();
    (claims.one_file ? first : new Tab(b)).call.send("ring");
    await world.run(3000);
    const late = beside(world, a, EXPIRED, first.storage, { ...claims, exp: 0 });
    await world.run(10_000);
    first.listen();
    const receiver = claims.one_file ? new Tab(b) : first;
    await world.run(10_000);
    assert.deepEqual([late.ended?.reason, late.bodies, first.ended, receiver.bodies], ["refused", [], undefined, ["ring"]]);
  });
}

/** B's first tab is closed with a message unsent, and another runs without that storage. A leaves a message, and hangs up. */
async function passedOver(clockAheadMs = 0) {
  const [world, a, b] = empty();
  const first = new Tab(b);
  await world.run(1000);
  first.page = { send() {} };
  first.call.send("unsent");
  stepClock(clockAheadMs);
  new Tab(b);
  stepClock(-clockAheadMs);
  await world.run(1000);
  b.isAway = true;
  const other = new Tab(a);
  other.call.send("mail");
  other.call.hangUp();
  await world.runUntil(() => other.ended);
  b.claims = { exp: 0 };
  return [world, b, first.storage];
}

test("a page whose messages another tab has passed over collects with an expired token", async () => {
  const [world, b, storage] = await passedOver();
  const late = new Tab(b, EXPIRED, storage);
  await world.runUntil(() => late.ended);
  assert.deepEqual([late.bodies, late.ended.reason, late.ended.unacknowledged], [["mail"], "peer-hung-up", 1]);
});

test("it does even if that tab's clock was ahead", async () => {
  const [world, b, storage] = await passedOver(3_600_000);
  const late = new Tab(b, EXPIRED, storage);
  await world.runUntil(() => late.ended);
  assert.deepEqual(late.bodies, ["mail"]);
});

test("it gives them up as any other does, if an edge lets it in after all", async () => {
  const [world, b, storage] = await passedOver();
  const late = new Tab(b, (edge) => ({ is_expired: edge === 0 }), storage);
  await world.runUntil(() => late.ended);
  assert.deepEqual([late.ended.reason, new Tab(b, undefined, storage).call.counts.sent], ["superseded", 0]);
});

test("a page that hangs up stays for as long as its messages make progress", async () => {
  const [world, a, b] = empty({ one_file: true });
  const [sender, receiver] = [new Tab(a), new Tab(b)];
  await world.run(1000);
  for (let count = 0; count < 250; count++) sender.call.send("");
  sender.call.hangUp();
  await world.runUntil(() => sender.ended && receiver.ended);
  assert.deepEqual([receiver.bodies.length, sender.ended.isSettled, receiver.ended.isSettled], [250, true, true]);
});

test("with one file, both pages are told of a denial", async () => {
  const [world, a, b] = empty({ one_file: true });
  const [denied, other] = [new Tab(a, ADMITTED), new Tab(b, ADMITTED)];
  await world.run(2000);
  [a.isDenied, denied.status] = [true, () => ({ refusal: { reason: "denied" } })];
  await world.run(10_000);
  assert.deepEqual([denied.refusal, other.refusal, other.ended.isSettled], ["denied", "denied", true]);
});

test("a page that every edge turns away says so", async () => {
  const [world, a] = empty();
  const tab = Object.assign(new Tab(a), { isUnwelcome: true });
  await world.run(10_000);
  assert.deepEqual(tab.events.map(({ name }) => name), ["error"]);
});

test("a message whose listener throws waits for another, and has no receipt", async () => {
  const [world, a, b] = empty({ one_file: true });
  const [sender, receiver] = [new Tab(a), new Tab(b)];
  receiver.deafen();
  const stop = receiver.call.on("message", ({ body }) => JSON.parse(body));
  sender.call.send("not JSON");
  await world.run(5000);
  assert.deepEqual([sender.call.counts.acked, receiver.events.map(({ name }) => name)], [0, ["error"]]);
  stop(), receiver.listen();
  await world.runUntil(() => sender.call.counts.acked === 1);
  assert.deepEqual(receiver.bodies, ["not JSON"]);
});

for (const cause of ["window", "storage"]) {
  test(`a listener whose answer found the ${cause} full is called again once that has room`, async () => {
    const [world, a, b] = empty({ one_file: true });
    let quota = Infinity;
    const storage = new (class extends Map {
      set(key, text) {
        if (text.length > quota) throw new Error("the storage is full");
        return super.set(key, text);
      }
    })();
    const [sender, receiver, calls] = [new Tab(a), new Tab(b, undefined, storage), []];
    await world.run(1000);
    sender.deafen(), receiver.deafen();
    receiver.call.on("message", ({ body }) => (calls.push(body), receiver.call.send(body.repeat(900))));
    if (cause === "storage") quota = 300 + Math.max(...[...storage.values()].map(({ length }) => length));
    else while (!receiver.call.isFull) receiver.call.send("-".repeat(9000));
    [..."xy"].forEach((text) => sender.call.send(text));
    await world.run(5000);
    assert.deepEqual([calls, sender.call.counts.acked], [["x"], 0]);
    (quota = Infinity), sender.listen();
    await world.runUntil(() => sender.bodies.at(-1)?.[0] === "y");
    assert.deepEqual([calls, sender.bodies.map((it) => it[0]).filter((it) => it !== "-")], [[..."xxy"], [..."xy"]]);
  });
}

test("but not if it had sent something, which would then come twice", async () => {
  const [world, a, b] = empty({ one_file: true });
  const [sender, receiver] = [new Tab(a), new Tab(b)];
  let calls = 0;
  receiver.deafen();
  receiver.call.on("message", () => {
    for (calls++; ; ) receiver.call.send("-".repeat(9000));
  });
  sender.call.send("x");
  await world.runUntil(() => calls > 0 && receiver.call.counts.acked === receiver.call.counts.sent);
  await world.run(1000);
  assert.equal(calls, 1);
});

test("with one file, new tabs know that the call has ended, and who hung up", async () => {
  const [world, a, b] = empty({ one_file: true });
  let tabs = [new Tab(a), new Tab(b)];
  await world.run(1000);
  tabs[0].call.hangUp();
  await world.runUntil(() => tabs.every(({ ended }) => ended?.isSettled));
  for (const [page, reason] of [[b, "peer-hung-up"], [a, "hung-up"]]) {
    const tab = new Tab(page);
    await world.runUntil(() => tab.ended);
    assert.equal(tab.ended.reason, reason);
  }
});

test("a goodbye that an earlier version said as it lost the call is a hang-up, for new tabs too", async () => {
  const [world, a] = empty();
  const pending = [{ from: "000000001a", number: 1, kind: Kind.GOODBYE, text: "" }];
  const old = new Map([["meshline/2/test/a", JSON.stringify({ wasAdmitted: true, hasHungUp: true, ending: "lost", pending })]]);
  for (const storage of [old, undefined]) {
    const tab = new Tab(a, undefined, storage);
    await world.runUntil(() => tab.ended);
    assert.equal(tab.ended.reason, "hung-up");
  }
});

for (const [edges, status, bodies] of [["have forgotten", EXPIRED, []], ["know", ADMITTED, ["late"]]]) {
  test(`a page that has lost its call is reloaded after its expiry, and edges ${edges} its call`, async () => {
    const [world, a, b] = empty();
    const [first, other] = [new Tab(a, ADMITTED), new Tab(b, ADMITTED)];
    await world.run(2000);
    [a.control.handle, first.page] = [() => {}, { send() {} }];
    other.call.send("mail");
    await world.runUntil(() => first.ended && other.ended);
    a.claims = { exp: 0 };
    const again = new Tab(b, ADMITTED, other.storage);
    const late = new Tab(a, status, first.storage);
    late.call.send("late");
    await world.run(20_000);
    assert.deepEqual([late.refusal, late.bodies, again.bodies, again.ended], [bodies.length ? undefined : "expired", ["mail"], bodies, undefined]);
  });
}

test("a page that comes back too late learns who hung up, and finishes what it said in time", async () => {
  const [world, a, b] = empty();
  const [first, other] = [new Tab(a), new Tab(b)];
  await world.run(1000);
  a.isAway = b.isAway = true;
  first.page = { send() {} };
  first.call.send("in time");
  const late = new Tab(a, EXPIRED, first.storage);
  await world.runUntil(() => late.ended);
  assert.equal(late.call.counts.acked, 1);
  [a.isAway, b.isAway] = [true, false];
  other.call.hangUp();
  await world.runUntil(() => other.ended);
  for (const [page, { storage }, reason] of [[a, first, "peer-hung-up"], [b, other, "hung-up"]]) {
    const tab = new Tab(page, EXPIRED, storage);
    await world.runUntil(() => tab.ended);
    assert.equal(tab.ended.reason, reason);
  }
});

test("a load with an expired token leaves a shared storage to the page that rings", async () => {
  const [world, a] = empty();
  const ringing = new Tab(a);
  await world.run(1000);
  const late = new Tab(Object.assign(world.copy({ ...a, storage: new Map() }), { claims: { exp: 0 } }), EXPIRED, ringing.storage);
  await world.runUntil(() => late.ended);
  assert.deepEqual([late.refusal, ringing.ended], ["expired", undefined]);
});

/** Party A rings until its token has expired, and loses its sockets. Edges then take only a proof of joining. */
async function ringingTooLong() {
  const [world, a] = empty();
  let hasLapsed = false;
  const status = (_, { query }) => (hasLapsed ? { is_expired: query !== "joined=proof" } : { joined: "proof" });
  const ringing = new Tab(a, status);
  await world.run(1000);
  hasLapsed = true;
  [...ringing.sockets].forEach((socket) => socket.onclose({ code: 1006 }));
  await world.run(10_000);
  return [world, ringing];
}

test("a page that came in time rings on after its token has expired, though it loses its socket", async () => {
  const [, ringing] = await ringingTooLong();
  assert.deepEqual([ringing.refusal, ringing.sockets.size > 0], [undefined, true]);
});

test("an admitted page shows its latest voucher to relays that have forgotten its call", async () => {
  const [world, a, b] = empty();
  const [tab] = [new Tab(a), new Tab(b, ADMITTED)];
  for (const admitted of ["old", "latest"]) (tab.status = () => ({ is_admitted: true, admitted })), await world.run(2000);
  tab.status = (_, { query }) => ({ is_expired: query !== "admitted=latest" });
  [...tab.sockets].forEach((socket) => socket.onclose({ code: 1006 }));
  await world.run(10_000);
  assert.deepEqual([tab.events, tab.sockets.size > 0], [[], true]);
});

test("a page that rings beyond its expiry rings on if it is reloaded", async () => {
  let [world, tab] = await ringingTooLong();
  for (let reloads = 0; reloads < 2; reloads++) {
    tab.window.dispatchEvent(new Event("pagehide"));
    tab = new Tab(tab.page, tab.status, tab.storage);
    await world.run(10_000);
    assert.equal(tab.refusal, undefined, "it rings on");
  }
});

for (const isUnloaded of [false, true]) {
  test(`but a load with its storage is refused if it comes ${isUnloaded ? "much later" : "while that page is open"}`, async () => {
    const [world, { window, page, status, storage }] = await ringingTooLong();
    if (isUnloaded) window.dispatchEvent(new Event("pagehide")), stepClock(15_000);
    const late = new Tab(page, status, storage);
    await world.run(10_000);
    assert.equal(late.refusal, "expired");
  });
}

test("a page that crashes as it rings beyond its expiry may return within a minute", async () => {
  for (const [awayMs, refusal] of [[30_000, undefined], [70_000, "expired"]]) {
    const [world, { page, status, storage }] = await ringingTooLong();
    page.isAway = true;
    stepClock(awayMs);
    const again = new Tab(page, status, storage);
    await world.run(10_000);
    assert.equal(again.refusal, refusal);
    page.isAway = true;
  }
});

/** Party A has been offline until it is `lost`, and has yet to end. */
async function lostPage() {
  const [world, a, b] = empty();
  const [lost, other] = [new Tab(a, ADMITTED), new Tab(b, ADMITTED)];
  await world.run(1000);
  const [{ send }, { handle }] = [a, a.control];
  [a.send, a.control.handle] = [() => {}, () => {}];
  return [world, lost, other, () => ([a.send, a.control.handle] = [send, handle])];
}

test("what a page says as it is lost is kept for its next load", async () => {
  const [world, lost, other, mend] = await lostPage();
  await world.run(62_000);
  assert.equal(lost.call.send("kept"), 1);
  await world.runUntil(() => lost.ended && other.ended);
  mend();
  const [again, receiver] = [lost, other].map(({ page, storage }) => new Tab(page, ADMITTED, storage));
  assert.equal(again.call.send("next"), 2);
  await world.runUntil(() => again.call.counts.acked === 2);
  assert.deepEqual(receiver.bodies, ["kept", "next"]);
});

test("a lost page ends though its app talks on", async () => {
  const [world, a, b] = empty();
  const [tab] = [new Tab(a, ADMITTED), new Tab(b, ADMITTED)];
  await world.run(1000);
  b.isAway = true;
  for (let count = 0; count < 70 && !tab.ended; count++) tab.call.send("more"), await world.run(1000);
  assert.equal(tab.ended?.reason, "lost");
});

test("and though the other page comes back, and talks on", async () => {
  const [world, lost, other, mend] = await lostPage();
  await world.run(61_000);
  mend();
  const again = new Tab(other.page, ADMITTED, other.storage);
  for (let count = 0; count < 15 && !lost.ended; count++) again.call.send("more"), await world.run(1000);
  assert.deepEqual([lost.ended?.reason, lost.bodies.length > 0], ["lost", true]);
});

for (const [isThere, reason] of [[true, undefined], [false, "lost"]]) {
  test(`a page that has stood still for over a minute is ${reason ?? "not lost"} if the other ${isThere ? "is there" : "has gone"}`, async () => {
    const [world, a, b] = empty();
    const [tab, other] = [new Tab(a, ADMITTED), new Tab(b, ADMITTED)];
    await world.run(1000);
    a.isAway = b.isAway = true;
    await world.run(65_000);
    a.isAway = false;
    if (isThere) new Tab(b, ADMITTED, other.storage);
    await world.run(15_000);
    assert.equal(tab.ended?.reason, reason);
  });
}

test("a page that is lost, and then collects a hang-up, ends as that", async () => {
  const [world, lost, other, mend] = await lostPage();
  other.call.hangUp();
  await world.run(61_000);
  mend();
  await world.runUntil(() => lost.ended);
  assert.deepEqual([lost.ended.reason, lost.ended.isSettled], ["peer-hung-up", true]);
});

test("storage that another tab has overtaken collects at its second load, though the token has expired", async () => {
  const [world, a, b] = empty();
  const first = new Tab(b);
  await world.run(1000);
  world.isStoreDown = true;
  first.call.send("unsent");
  await world.run(200);
  b.isAway = true;
  await world.run(200);
  world.isStoreDown = false;
  new Tab(b);
  await world.run(1000);
  b.isAway = true;
  const sender = new Tab(a);
  sender.call.send("mail");
  sender.call.hangUp();
  await world.runUntil(() => sender.ended);
  b.claims = { exp: 0 };
  const bodies = [];
  for (let loads = 0; loads < 2; loads++) {
    const late = new Tab(b, EXPIRED, first.storage);
    await world.runUntil(() => late.ended);
    bodies.push(...late.bodies);
  }
  assert.deepEqual(bodies, ["mail"]);
});

test("a listener may answer the messages that came before a hang-up", async () => {
  const [world, a, b] = empty();
  const [sender, receiver] = [new Tab(a), new Tab(b)];
  const numbers = [];
  receiver.deafen();
  receiver.call.on("message", () => numbers.push(receiver.call.send("answer")));
  await world.run(1000);
  [..."abc"].forEach((text) => sender.call.send(text));
  sender.call.hangUp();
  await world.runUntil(() => receiver.ended);
  assert.deepEqual([numbers, receiver.ended.isSettled], [[1, 2, 3], true]);
});

test("a storage that is nearly full has space for the cursor of the message that is handed over", async () => {
  const [world, a, b] = empty({ one_file: true });
  let quota = Infinity;
  const storage = new (class extends Map {
    set(key, text) {
      if (text.length > quota) throw new Error("the storage is full");
      return super.set(key, text);
    }
  })();
  const [sender, receiver] = [new Tab(a), new Tab(b, undefined, storage)];
  await world.run(2000);
  quota = Math.max(...[...storage.values()].map(({ length }) => length));
  sender.call.send("once");
  await world.run(2000);
  quota = Infinity;
  const reloaded = new Tab(b, undefined, storage);
  await world.runUntil(() => sender.call.counts.acked === 1);
  assert.deepEqual([...receiver.bodies, ...reloaded.bodies], ["once"]);
});

test("party A offers audio though it has no track", async () => {
  const [world, a, b] = empty();
  [a, b].forEach((page) => new Tab(page));
  await world.run(1000);
  assert.deepEqual(connections[0].transceivers, ["audio"]);
});

/** Stores fragments as the package of `84367a9` did, from the state 7. Each is its kind and its text, or is left out. */
async function leaveFormerMail(page, fragments) {
  for (const [place, fragment] of fragments.entries()) {
    const number = 7 * 2 ** 26 + place + 1;
    if (fragment) new Seal(page.credential).close(number, utf8(fragment)).then((body) => page.stored.set(number, body));
  }
  await settle();
}

test("a page collects the mail of the package of 84367a9 once, from where that had come", async () => {
  const [world, a, b] = empty({ pages: undefined });
  await leaveFormerMail(a, [null, "\x01had", "\x02offer", "\x00lo", "\x01ng", "\x01last", "\x03"]);
  const storage = new Map([["meshline/test/b", JSON.stringify({ peerId: 7, cursor: 2, received: 2 })]]);
  for (const bodies of [["long", "last"], []]) {
    const tab = new Tab(b, undefined, storage);
    await world.runUntil(() => tab.ended);
    assert.deepEqual([tab.bodies, tab.call.counts.received], [bodies, 4]);
    assert.deepEqual(tab.ended, { name: "ended", reason: "peer-hung-up", isSettled: false, unacknowledged: 0 });
  }
});

test("a page that ends is told how many of its messages may not have arrived", async () => {
  const [world, a, b] = empty();
  const [sender, receiver] = [new Tab(a), new Tab(b)];
  sender.call.send("heard");
  await world.runUntil(() => sender.call.counts.acked === 1);
  a.isAway = true;
  receiver.call.hangUp();
  await world.runUntil(() => receiver.ended);
  sender.call.send("unheard");
  sender.call.hangUp();
  assert.equal(sender.call.send("too late"), 3);
  a.isAway = false;
  await world.runUntil(() => sender.ended);
  assert.deepEqual([receiver.bodies, sender.ended.unacknowledged, receiver.ended.unacknowledged], [["heard"], 2, 0]);
});

test("a page that is upgraded without its storage is handed all the former mail, and ends unsettled", async () => {
  const [world, a, b] = empty({ pages: undefined });
  await leaveFormerMail(a, ["\x01had", "\x01new", "\x03"]);
  const tab = new Tab(b);
  await world.runUntil(() => tab.ended);
  assert.deepEqual([tab.bodies, tab.ended.isSettled], [["had", "new"], false]);
});

test("a page that is upgraded after its call has ended does not ring", async () => {
  const [world, , b] = empty({ pages: undefined });
  const tab = new Tab(b, undefined, new Map([["meshline/test/b", JSON.stringify({ peerId: 7, ending: "peer-hung-up" })]]));
  await world.runUntil(() => tab.ended);
  assert.equal(tab.ended.reason, "peer-hung-up");
});

test("upgraded pages talk on, after that mail or after an error about what is missing of it", async () => {
  for (const isWhole of [true, false]) {
    const [world, a, b] = empty();
    await leaveFormerMail(a, ["\x01one", isWhole && "\x00t", "\x01wo"]);
    const [sender, receiver] = [new Tab(a), new Tab(b)];
    sender.call.send("new");
    await world.runUntil(() => sender.call.counts.acked === 1);
    assert.deepEqual(receiver.events.map(({ name, body }) => body ?? name), ["one", isWhole ? "two" : "error", "new"]);
  }
});

test("a message keeps its stream and seq in a new tab, and no other has them", async () => {
  const [world, a, b] = empty();
  const [sender, first] = [new Tab(a), new Tab(b)];
  await world.run(1000);
  ["one", "two"].forEach((text) => sender.call.send(text));
  await world.runUntil(() => sender.call.counts.acked === 2);
  // The tab is closed before its receipt for this one leaves.
  const { send } = b;
  first.call.on("message", () => (b.send = () => {}));
  sender.call.send("three");
  await world.runUntil(() => first.bodies.length === 3);
  b.isAway = true;
  const reloaded = new Tab(a, undefined, sender.storage);
  ["four", "five"].forEach((text) => reloaded.call.send(text));
  await world.runUntil(() => reloaded.call.counts.acked === 5);
  const second = new Tab(Object.assign(b, { send }));
  await world.runUntil(() => second.bodies.includes("five"));
  const all = [first, second].flatMap(({ events }) => events.filter(({ name }) => name === "message"));
  const kept = all.filter((it) => it === all.find(({ stream, seq }) => stream === it.stream && seq === it.seq));
  assert.deepEqual(second.bodies, ["three", "four", "five"]);
  assert.deepEqual(kept.map(({ seq, body }) => `${seq} ${body}`), ["1 one", "2 two", "3 three", "4 four", "5 five"]);
});

test("a sender that has lost its storage numbers from 1, in a new stream", async () => {
  const [world, a, b] = empty();
  const receiver = new Tab(b);
  for (const text of ["one", "again"]) {
    new Tab(a).call.send(text);
    await world.runUntil(() => receiver.bodies.includes(text));
  }
  const [one, again] = receiver.events;
  assert.deepEqual([one.seq, again.seq, one.stream === again.stream], [1, 1, false]);
});

test("a page that is alone stores its first message within a second", async () => {
  const [world, a] = empty();
  const { call } = new Tab(a);
  call.send("ring");
  await world.run(1000);
  assert.equal(call.counts.acked, 1);
});

test("`ending` comes once before every `ended`", async () => {
  const causes = [
    ["refused", (tab) => (tab.status = EXPIRED)],
    ["refused", (tab) => (tab.status = (_, socket) => (socket.onclose?.({ code: 4001 }), {}))],
    ["superseded", (tab) => tab.storage.set("meshline/2/test/a", JSON.stringify({ latest: "z" }))],
    ["hung-up", (tab) => tab.call.hangUp()],
  ];
  for (const [expected, cause] of causes) {
    const [world, a] = empty();
    const [tab, told] = [new Tab(a), []];
    for (const name of ["ending", "ended"]) tab.call.on(name, ({ reason }) => told.push(`${name} ${reason}`));
    cause(tab);
    await world.runUntil(() => tab.ended);
    assert.deepEqual(told, [`ending ${expected}`, `ended ${expected}`]);
  }
});

test("a call is not lost while the other party's video, data or RTCP comes", async () => {
  const kinds = [["inbound-rtp", "packetsReceived"], ["data-channel", "messagesReceived"], ["remote-inbound-rtp", "roundTripTimeMeasurements"]];
  for (const [type, counter] of kinds) {
    const [world, a] = empty();
    const [tab, connection] = [new Tab(a, ADMITTED), connections.at(-1)];
    for (let count = 1; count <= 3; count++) {
      await world.run(30_000);
      await connection.report([{ type, kind: "video", id: "it", [counter]: count }]);
    }
    assert.equal(tab.ended, undefined);
    await world.run(70_000);
    assert.equal(tab.ended.reason, "lost");
  }
});

test("what an app sends as its tab is replaced does not keep it from taking the call back", async () => {
  const [world, a, b] = empty();
  const [first, other] = [new Tab(a, ADMITTED), new Tab(b, ADMITTED)];
  first.call.on("ending", () => first.call.send("last word"));
  await world.run(2000);
  beside(world, a, ADMITTED);
  await world.run(3000);
  const again = new Tab(a, ADMITTED, first.storage);
  again.call.send("back");
  await world.run(5000);
  assert.deepEqual([first.ended.unacknowledged, again.ended, other.bodies], [1, undefined, ["back"]]);
});

for (const [mailbox, claims] of Object.entries(MAILBOXES)) {
  for (const hasMessage of [false, true]) {
    test(`a new tab's reload finishes the hang-up that it made offline${hasMessage ? " after a message" : ""}, with ${mailbox}`, async () => {
      const [world, a, b] = empty(claims);
      const [, other] = [new Tab(a, ADMITTED), new Tab(b, ADMITTED)];
      await world.run(2000);
      const offline = new Tab(a);
      if (hasMessage) offline.call.send("unheard");
      offline.call.hangUp();
      const again = new Tab(a, ADMITTED, offline.storage);
      await world.run(10_000);
      assert.deepEqual([again.ended?.reason, other.ended?.reason], ["hung-up", "peer-hung-up"]);
    });
  }
}

/** A's laptop does something offline. A goes on from a phone, which then is out of reach. */
async function besideSilentPhone(act) {
  const [world, a, b] = empty();
  const [laptop, other] = [new Tab(a, ADMITTED), new Tab(b, ADMITTED)];
  await world.run(2000);
  [a.isAway, laptop.page] = [true, { send() {} }];
  act(laptop.call);
  const phone = beside(world, a, ADMITTED);
  await world.run(3000);
  phone.page.isAway = true;
  await world.run(8000);
  return { world, phone, other, reload: () => new Tab(a, ADMITTED, laptop.storage) };
}

test("old storage with a hang-up is not superseded once the other party has hung up too", async () => {
  const { world, other, reload } = await besideSilentPhone((call) => call.hangUp());
  other.call.hangUp();
  await world.runUntil(() => other.ended);
  const old = reload();
  await world.runUntil(() => old.ended);
  assert.deepEqual([old.ended.reason, old.ended.isSettled], ["hung-up", true]);
});

test("old storage leaves a silent tab alone while the mailbox is down", async () => {
  const { world, phone, reload } = await besideSilentPhone((call) => call.send("unheard"));
  const old = reload();
  for ([world.isStoreDown, phone.page.isAway] of [[true, true], [true, false], [false, false]]) await world.run(5000);
  assert.equal(old.ended.reason, "superseded");
  assert.equal(phone.ended, undefined, "one tab goes on");
});

test("new tabs of an admitted call that are refused while the mailbox is down can join again", async () => {
  const [world, a, b] = empty();
  [a, b].forEach((page) => new Tab(page, ADMITTED));
  await world.run(2000);
  world.isStoreDown = true;
  const [tab] = [a, b].map((page) => new Tab(page, () => ({ refusal: { reason: "capacity" } })));
  await world.run(15_000);
  assert.ok(tab.refusal);
  const again = [a, b].map((page) => new Tab(page, ADMITTED));
  world.isStoreDown = false;
  again[0].call.send("back");
  await world.run(10_000);
  assert.deepEqual([again[1].bodies, ...again.map((it) => it.ended)], [["back"], undefined, undefined]);
});

test("such a refusal reaches both pages, and does not end the call for good", async () => {
  const [world, a, b] = empty();
  [a, b].forEach((page) => new Tab(page, ADMITTED));
  await world.run(2000);
  world.isStoreDown = true;
  const tabs = [new Tab(a, FULL), new Tab(b)];
  await world.runUntil(() => tabs.every(({ ended }) => ended));
  assert.deepEqual(tabs.map(({ refusal }) => refusal), ["capacity", "capacity"]);
  world.isStoreDown = false;
  const [again, other] = tabs.map(({ page, storage }) => new Tab(page, ADMITTED, storage));
  again.call.send("back");
  await world.run(3000);
  assert.deepEqual([again.ending, other.bodies], [undefined, ["back"]]);
});

test("a copy of the storage with an expired token leaves a ringing tab in another browser alone", async (context) => {
  const openBrowser = (kept = new Map()) => (globalThis.localStorage = { getItem: kept.get.bind(kept), setItem: kept.set.bind(kept) });
  context.after(() => delete globalThis.localStorage);
  const [world, a] = empty({ one_file: true });
  openBrowser();
  const ringing = new Tab(a);
  ringing.call.send("ring");
  await world.run(3000);
  locks.clear();
  openBrowser();
  const late = beside(world, a, EXPIRED, new Map(ringing.storage), { exp: 0 });
  await world.run(15_000);
  assert.equal(late.refusal, "expired");
  assert.equal(ringing.ended, undefined, "it rings on");
});

test("a page that leaves with messages for which the mailbox has no room still records its hang-up", async () => {
  const [world, a, b] = empty();
  world.quota = 1;
  const leaving = new Tab(a);
  leaving.call.send("stored");
  await world.runUntil(() => leaving.call.counts.acked === 1);
  leaving.call.send("crowded out");
  leaving.call.hangUp();
  await world.runUntil(() => leaving.ended);
  const late = new Tab(b);
  await world.run(3000);
  assert.deepEqual([leaving.ended.unacknowledged, late.bodies, late.ended?.reason], [1, ["stored"], "peer-hung-up"]);
});

test("old storage with a hang-up does not end the call of a silent tab while the mailbox is down", async () => {
  const { world, phone, other, reload } = await besideSilentPhone((call) => call.hangUp());
  const old = reload();
  for ([world.isStoreDown, phone.page.isAway] of [[true, true], [true, false], [false, false]]) await world.run(5000);
  assert.deepEqual([old.ended.reason, phone.ending, other.ending], ["superseded", undefined, undefined]);
});

test("a page that reads of a refusal in one file does not take it for a hang-up", async () => {
  const [world, a, b] = empty({ one_file: true });
  const refused = new Tab(a, () => ({ refusal: { reason: "capacity", retry_after_ms: 1500 } }));
  await world.runUntil(() => refused.ended);
  const other = new Tab(b);
  await world.runUntil(() => other.ended);
  assert.deepEqual([other.events[0], other.ended.reason], [{ name: "refused", reason: "capacity", retryAfterMs: 1500 }, "refused"]);
});

test("a page that has ended settled takes no message after a reload, though one file has forgotten that", async () => {
  const [world, a, b] = empty({ one_file: true });
  const [goBack, first, other] = [world.backUp(), new Tab(a), new Tab(b)];
  await world.run(1000);
  first.call.hangUp();
  await world.runUntil(() => first.ended?.isSettled && other.ended);
  goBack();
  world.assurance = "one_copy";
  const [again, late] = [new Tab(a, undefined, first.storage), new Tab(b)];
  late.call.send("too late");
  await world.runUntil(() => again.ended && late.ended);
  assert.deepEqual([again.bodies, late.call.counts.acked], [[], 0]);
});

test("a new tab knows of its party's hang-up, though the messages that came with that have expired", async () => {
  const [world, a] = empty();
  const first = new Tab(a);
  await world.run(6000);
  first.call.hangUp();
  await world.runUntil(() => first.ended);
  a.stored.forEach((_, number) => a.stored.set(number, ""));
  const again = new Tab(a);
  await world.run(3000);
  assert.equal(again.ended?.reason, "hung-up");
});

test("whichever note of an answer a new tab hears first, it does not take that for a hang-up", async () => {
  const endings = new Set();
  for (let ms = 120; ms <= 400; ms += 40) {
    const [world, a, b] = empty();
    const [first] = [new Tab(a), new Tab(b)];
    const notes = [];
    world.isStoreDown = true;
    await world.run(ms);
    a.control.handle = (note) => notes.push(note);
    first.call.hangUp();
    await world.run(4000);
    b.isAway = true;
    for (const note of notes) {
      const tab = new Tab(a);
      await world.run(120);
      a.control.handle(note);
      await world.run(120);
      endings.add(tab.ending);
    }
  }
  assert.deepEqual([...endings], [undefined, "hung-up"]);
});

test("nor does it an answer that is stored while the other page waits for last words", async () => {
  const [world, a, b] = empty();
  const [first, other] = [new Tab(a), new Tab(b)];
  first.page = { send: (message) => message.type === "note" && a.send(message) };
  await world.run(1000);
  first.call.hangUp();
  await world.runUntil(() => other.ending);
  a.isAway = true;
  await world.runUntil(() => b.stored.size > 0);
  b.isAway = true;
  const again = new Tab(a);
  await world.runUntil(() => again.ending);
  assert.equal(again.ending, "hung-up");
});

test("a page that can't place its messages after a loss of mail is lost, since it knows of no later tab", async () => {
  const [world, a, b] = empty();
  const [first] = [new Tab(a), new Tab(b)];
  await world.run(1000);
  world.backUp()();
  b.isAway = true;
  first.call.send("carried");
  await world.run(1000);
  const [reloaded, other] = [new Tab(a, undefined, first.storage), new Tab(b)];
  await world.runUntil(() => reloaded.ended);
  assert.deepEqual([reloaded.ended.reason, reloaded.ended.unacknowledged], ["lost", 1]);
  new Tab(a, undefined, first.storage).call.send("back");
  await world.runUntil(() => other.bodies.includes("back"));
});

test("a new tab that is held up is not superseded by an earlier one whose clock was ahead", async () => {
  const [world, a] = empty();
  stepClock(60_000);
  new Tab(a);
  stepClock(-60_000);
  await world.run(1000);
  const latest = new Tab(a);
  await world.step();
  a.pause();
  await world.run(3000);
  a.wake();
  await world.run(3000);
  assert.equal(latest.ending, "lost", "as with right clocks, it can't tell which came first");
});

test("a refused tab that hears neither the mailbox nor the other page does not end an admitted call", async () => {
  const [world, a, b] = empty();
  const [, other] = [new Tab(a, ADMITTED), new Tab(b, ADMITTED)];
  await world.run(2000);
  const refused = new Tab(a, FULL);
  a.control.handle = () => {};
  await world.runUntil(() => refused.ended);
  new Tab(a, ADMITTED, refused.storage).call.send("back");
  await world.run(5000);
  assert.deepEqual([refused.refusal, other.ending, other.bodies], ["capacity", undefined, ["back"]]);
});

test("a new tab knows of a refusal, though it is first told only that the other party has left", async () => {
  const [world, a, b] = empty();
  const refused = new Tab(a, FULL);
  refused.call.send("ring");
  await world.runUntil(() => refused.ended);
  world.quota = 0;
  new Tab(b).call.send("crowded out");
  await world.run(3000);
  world.isStoreDown = true;
  new Tab(a);
  await world.run(200);
  // The other page tells this one how far its party had come.
  const again = new Tab(b);
  await world.run(300);
  [a.isAway, world.isStoreDown] = [true, false];
  await world.runUntil(() => again.ending);
  assert.equal(again.ending, "refused");
});
