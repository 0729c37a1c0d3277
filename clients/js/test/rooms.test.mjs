// Stories and random histories of rooms, whose people enter, leave, reload, go offline and are killed.
//
// `HISTORIES=FIRST..END node --test test/rooms.test.mjs` runs other seeds, and `TRACE=1` prints each step.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Load, Town } from "./town.mjs";
import { now } from "./world.mjs";

const bodies = (load) => load.named("message").map(({ body }) => body);
const told = (load) => load.events.filter(({ name }) => name.startsWith("room ")).map(({ name, peer, reason }) => [name, peer, reason].filter(Boolean).join(" "));

/** A storage that has room for a call's state, and no more. */
class Crowded extends Map {
  set(key, text) {
    if (key.startsWith("meshline/unsettled")) throw new Error("the storage is full");
    return super.set(key, text);
  }
}

/** A room whose people have met. */
async function meet(...names) {
  const town = new Town(1);
  names.forEach((name) => town.enter(name));
  const loads = names.map((name) => new Load(town, town.person(name)));
  loads.forEach((load) => load.update(town.entriesOf(load.person.name)));
  await town.run(2000);
  return [town, ...loads];
}

function open({ town, person }, tab, entries = town.entriesOf(person.name)) {
  const load = new Load(town, person, tab);
  load.update(entries);
  return load;
}

async function sayLastWord(town, sender, receiver) {
  sender.send(receiver, "see you at six");
  await town.run(10_000, () => sender.named("acked").length > 0);
  assert.equal(sender.named("acked").length, 1);
  sender.hangUp();
  town.leave(sender.person.name);
  await town.run(2000);
}

for (const [how, isNewTab] of [["reloads", false], ["is killed, and opens a new tab", true]]) {
  test(`a person who ${how} as another leaves gets that one's last message`, async () => {
    const [town, ada, , cy] = await meet("ada", "bob", "cy");
    ada.close(isNewTab);
    await sayLastWord(town, cy, "ada");
    const again = open(ada, isNewTab ? undefined : ada.tab);
    await town.run(10_000);
    assert.deepEqual([bodies(again), told(again)], [["see you at six"], ["room call bob", "room call cy", "room left cy removed"]]);
    assert.equal(again.connections.length, 1);
    again.hangUp();
    await town.run(5000);
    assert.deepEqual([again.named("room ended")[0].isSettled, [...ada.person.disk]], [true, []]);
  });
}

test("what a lost call has left comes by the call that has replaced it", async () => {
  const [town, ada, bob] = await meet("ada", "bob");
  ada.isOffline = true;
  await town.run(2000);
  bob.send("ada", "12 High Street");
  await town.run(75_000);
  assert.equal(bob.named("acked").length, 1);
  town.leave("ada"), town.enter("ada");
  [ada, bob].forEach((load) => load.update(town.entriesOf(load.person.name)));
  ada.isOffline = false;
  await town.run(20_000);
  assert.deepEqual([bodies(ada), told(ada)], [["12 High Street"], ["room call bob", "room left bob lost", "room call bob"]]);
});

test("two tabs that store their calls at the same moment lose none", async () => {
  const town = new Town(1);
  ["ada", "bob"].forEach((name) => town.enter(name));
  // Each sees the browser's storage as it was before the other wrote.
  const [ada, bob] = ["ada", "bob"].map((name) => open({ town, person: town.person(name) }));
  const disk = new Map([...ada.person.disk, ...bob.person.disk]);
  await town.run(2000);
  ada.close();
  await sayLastWord(town, bob, "ada");
  const again = open({ town, person: { ...ada.person, disk } }, ada.tab);
  await town.run(5000);
  assert.deepEqual(bodies(again), ["see you at six"]);
});

test("a room that ends offline is not settled, and the next one collects", async () => {
  const [town, ada, bob] = await meet("ada", "bob");
  ada.isOffline = true;
  await sayLastWord(town, bob, "ada");
  ada.hangUp();
  await town.run(30_000);
  assert.equal(ada.named("room ended")[0].isSettled, false);
  ada.close();
  const again = open(ada, ada.tab);
  await town.run(5000);
  assert.deepEqual(bodies(again), ["see you at six"]);
});

test("a message for a member who has never had the credential is not acknowledged", async () => {
  const [town, ada] = await meet("ada");
  ada.close();
  town.enter("cy");
  const cy = open({ town, person: town.person("cy") });
  cy.send("ada", "hello");
  await town.run(10_000);
  cy.hangUp();
  await town.run(5000);
  const { isSettled, unacknowledged } = cy.named("ended")[0];
  assert.deepEqual([cy.named("acked"), isSettled, unacknowledged], [[], true, 1]);
});

for (const [what, options] of [["no storage", { hasNoStorage: true }], ["no room for its credential", { hasOwnStorage: true, disk: new Crowded() }]]) {
  test(`a message for a phone with ${what} is acknowledged only when that has it`, async () => {
    const town = new Town(1);
    ["ada", "cy"].forEach((name) => town.enter(name));
    const [ada, cy] = [open({ town, person: town.person("ada", options) }), open({ town, person: town.person("cy") })];
    await town.run(2000);
    ada.isOffline = true;
    cy.send("ada", "one");
    await town.run(10_000);
    assert.deepEqual(cy.named("acked"), []);
    ada.isOffline = false;
    await town.run(10_000);
    assert.deepEqual([bodies(ada), cy.named("acked").length], [["one"], 1]);
    ada.close(true);
    cy.send("ada", "two");
    await town.run(5000);
    cy.hangUp();
    await town.run(5000);
    assert.equal(cy.named("ended")[0].unacknowledged, 1);
  });
}

test("an empty list after a reload, or a room in another tab, ends no call", async () => {
  const [town, ada, bob] = await meet("ada", "bob");
  ada.close();
  bob.send("ada", "one");
  const again = open(ada, ada.tab, []);
  await town.run(20_000);
  again.update(town.entriesOf("ada"));
  await town.run(2000);
  const beside = open(ada, new Map(ada.tab), []);
  await town.run(200_000);
  bob.send("ada", "two");
  await town.run(2000);
  assert.deepEqual([bodies(again), told(beside), told(bob)], [["one", "two"], [], ["room call ada"]]);
});

test("another user of the browser is given none of the mail", async () => {
  const [town, ada, , cy] = await meet("ada", "bob", "cy");
  ada.close();
  await sayLastWord(town, cy, "ada");
  town.enter("eve");
  const person = town.person("eve", { disk: ada.person.disk });
  const loads = [open({ town, person }, undefined, []), open({ town, person }, ada.tab)];
  await town.run(10_000);
  assert.deepEqual(loads.flatMap(bodies), []);
});

test("a room with no call collects nothing for a user whom it does not know, and is then not settled", async () => {
  for (const [hasOwnStorage, isNewTab, waitMs] of [[true, true, 0], [false, true, 0], [false, false, 70_000]]) {
    const town = new Town(1);
    ["ada", "cy"].forEach((name) => town.enter(name));
    const [ada, cy] = ["ada", "cy"].map((name) => open({ town, person: town.person(name, { hasOwnStorage }) }));
    await town.run(2000);
    ada.close();
    await sayLastWord(town, cy, "ada");
    await town.run(waitMs);
    const outcomes = [];
    for (const user of [undefined, "dan", "ada"]) {
      const load = new Load(town, ada.person, isNewTab ? undefined : ada.tab, user);
      load.update([]);
      await town.run(3000);
      load.hangUp();
      await town.run(3000);
      outcomes.push([bodies(load), load.named("room ended")[0].isSettled]);
      load.close();
    }
    assert.deepEqual(outcomes, [[[], false], [[], true], [["see you at six"], true]]);
  }
});

test("a reload collects though the browser's lasting storage is full", async () => {
  const town = new Town(1);
  ["ada", "cy"].forEach((name) => town.enter(name));
  const [ada, cy] = ["ada", "cy"].map((name) => open({ town, person: town.person(name, { disk: Object.assign(new Map(), { isFull: true }) }) }));
  await town.run(2000);
  ada.close();
  await sayLastWord(town, cy, "ada");
  const again = open(ada, ada.tab);
  await town.run(5000);
  assert.deepEqual(bodies(again), ["see you at six"]);
});

test("a device that only collects leaves the mail to the user's live one, and is settled once that has it", async () => {
  const [town, laptop, , cy] = await meet("ada", "bob", "cy");
  laptop.close();
  const phone = open({ town, person: town.person("ada") });
  await town.run(3000);
  phone.isOffline = true;
  await sayLastWord(town, cy, "ada");
  const idle = open(laptop, laptop.tab, []);
  await town.run(4000);
  phone.isOffline = false;
  await town.run(15_000);
  assert.deepEqual([bodies(phone), bodies(idle), phone.named("room ending")], [["see you at six"], [], []]);
  phone.hangUp();
  await town.run(5000);
  idle.hangUp();
  await town.run(5000);
  assert.equal(idle.named("room ended")[0].isSettled, true);
});

test("a device that is out of the room sends no media, and one with an old message takes every call back", async () => {
  const [town, laptop, bob] = await meet("ada", "bob");
  laptop.send("bob", "back soon");
  laptop.close();
  town.enter("cy");
  const phone = open({ town, person: town.person("ada") });
  const cy = open({ town, person: town.person("cy") });
  bob.update(town.entriesOf("bob"));
  await town.run(3000);
  const again = open(laptop, laptop.tab);
  await town.run(10_000);
  assert.deepEqual(told(phone).slice(2), ["room ending superseded", "room ended superseded"]);
  assert.equal(phone.named("room ending")[0].open, 0);
  [bob, cy].forEach((load) => load.send("ada", `from ${load.person.name}`));
  await town.run(5000);
  assert.deepEqual([bodies(again).sort(), again.openConnections, again.named("room ending")], [["from bob", "from cy"], 2, []]);
});

class History {
  /** Each message, with when its sender was told that it is safe. */
  sent = [];
  /** When the backend first told each person of each call, and when it first dropped one. */
  toldAt = new Map();
  droppedAt = new Map();

  constructor(seed) {
    const town = (this.town = new Town(seed));
    [town.harm, town.stepMs] = [this.#pick([0, 0, 0.05, 0.15]), this.#pick([80, 160])];
    for (const name of ["ada", "bob", "cy", "dan"]) town.person(name, { hasOwnStorage: this.#chance(0.4), window: this.#pick([1, 256]) });
    town.onEvent = (event) => this.#onEvent(event);
  }

  #chance = (it) => this.town.random() < it;
  #pick = (list) => list[Math.floor(this.town.random() * list.length)];
  #live = (person) => person.loads.find(({ isGone }) => !isGone);

  #onEvent({ name, load, call, seq, at, calls }) {
    const storage = load.person.hasOwnStorage ? load.person.disk : load.tab;
    const own = this.sent.filter((it) => it.call === call && it.storage === storage && !it.ackedAt);
    // A number is used again once its message has been given up.
    if (name === "sends") own.forEach((it) => it.seq >= seq && (it.storage = undefined));
    if (name === "sends") this.sent.push({ ...load.events.at(-1), storage });
    if (name === "acked") own.forEach((it) => it.seq <= seq && (it.ackedAt = at));
    for (const it of calls ?? []) if (!this.toldAt.has(`${load.person.name} ${it}`)) this.toldAt.set(`${load.person.name} ${it}`, at);
  }

  #leave(name) {
    for (const { credential } of this.town.entriesOf(name)) this.droppedAt.set(credential.call, this.town.order);
    this.town.leave(name);
  }

  #open(person, isNewTab) {
    if (!this.town.members.includes(person.name)) this.town.enter(person.name);
    return new Load(this.town, person, isNewTab ? undefined : person.loads.at(-1)?.tab);
  }

  /** The backend sends a list when it changes or a device connects, and that takes a while. */
  #tell(load, chance) {
    const entries = this.town.entriesOf(load.person.name);
    const list = entries.map((it) => it.credential.call).join();
    if (list !== load.list && !load.isOffline && this.#chance(chance)) (load.list = list), load.update(entries);
  }

  #act(person, rate) {
    const [chance, load, { name }] = [this.#chance, this.#live(person), person];
    if (!load) {
      if (chance(rate)) this.#leave(name);
      if (chance(0.05)) this.#open(person, chance(0.3));
      return;
    }
    this.#tell(load, 0.5);
    if (now >= load.onlineAt) [load.isOffline, load.onlineAt] = [false, undefined];
    else if (!load.isOffline && chance(rate / 3)) [load.isOffline, load.onlineAt] = [true, now + this.#pick([2000, 8000, 8000, 75_000])];
    for (const [peer, call] of load.room.calls) if (chance(0.04) && !call.isFull) load.send(peer, `${name}:${this.sent.length}`);
    if (load.named("room ended").length > 0) load.close();
    else if (chance(rate)) load.close(chance(0.5));
    else if (chance(rate / 2) && load.named("room ending").length === 0) load.hangUp(), this.#leave(name);
  }

  get lacking() {
    const has = ({ peer, body }) => this.town.people.find(({ name }) => name === peer).loads.some((load) => bodies(load).includes(body));
    return this.sent.filter((it) => it.ackedAt && !has(it));
  }

  async run() {
    const [{ town }, rate] = [this, this.#pick([0.01, 0.03])];
    const live = () => town.people.map(this.#live).filter(Boolean);
    const wait = (ms, isDone) => town.run(ms, () => (live().forEach((load) => this.#tell(load, 1)), isDone()));
    for (let step = 0; step < 200; step++, await town.step()) town.people.forEach((person) => this.#act(person, rate));
    [town.harm, town.stepMs] = [0, 300];
    await wait(80_000, () => live().every(({ onlineAt = 0 }) => now >= onlineAt));
    live().forEach((load) => (load.isOffline = false));
    // All come back, and one who has left a call enters again.
    for (const person of town.people) {
      const load = this.#live(person);
      if (load?.named("room ending").length > 0) load.close();
      if (load?.named("room left").some(({ reason }) => reason === "lost")) this.#leave(person.name);
      if (!this.#live(person)) this.#open(person, this.#chance(0.3));
      else if (!town.members.includes(person.name)) town.enter(person.name);
    }
    await wait(3000, () => false);
    await wait(200_000, () => this.lacking.length === 0);
    for (const load of live()) load.hangUp(), this.#leave(load.person.name);
    await wait(200_000, () => live().every((load) => load.named("room ended").length > 0));
    assert.ok(live().every((load) => load.named("room ended").length === 1), "a room has not ended");
  }

  judge() {
    assert.deepEqual(this.lacking.map(({ body }) => body), [], `acknowledged, and never delivered: ${this.lacking.map(({ body }) => body)}`);
    for (const { name, loads } of this.town.people) {
      const [events, sent] = [loads.flatMap((it) => it.events), this.sent.filter(({ peer }) => peer === name)];
      const handed = events.filter((it) => it.name === "message");
      const firstAt = ({ body }) => handed.find((it) => it.body === body)?.at;
      for (const it of handed) {
        assert.equal(sent.find(({ body }) => body === it.body)?.load.person.name, it.peer, `${it.body} has come by the wrong way`);
        assert.ok(it.mayBeRepeat || firstAt(it) === it.at, `a repeat has no mark: ${it.body}`);
      }
      const acked = sent.filter(({ ackedAt }) => ackedAt);
      for (const later of acked) {
        const earlier = acked.filter((it) => it.call === later.call && it.at < later.at && (it.load === later.load || it.ackedAt < later.at));
        assert.ok(earlier.every((it) => firstAt(it) < firstAt(later)), `a message was overtaken by ${later.body}`);
      }
      for (const event of events) this.#judgeEvent(event, acked, firstAt);
    }
  }

  #judgeEvent({ name, isSettled, at, open, load, reason, call, peer }, acked, firstAt) {
    if (name === "room ending") assert.equal(open, 0, "media leaves after `ending`");
    if (name === "room ended") assert.equal(load.openConnections, 0, "media leaves after `ended`");
    assert.ok(name !== "room ending" || reason === "hung-up", `a room has ended as ${reason}`);
    assert.notEqual(name, "room error");
    if (name === "room ended" && isSettled) {
      const left = acked.filter((it) => this.toldAt.get(`${load.person.name} ${it.call}`) < at && !(firstAt(it) < at));
      assert.equal(left.length, 0, `a room has ended settled without ${left[0]?.body}`);
    }
    if (name === "ending" && call && reason === "peer-hung-up") assert.ok(this.droppedAt.get(call) <= at, `${peer} has not left ${call}`);
  }
}

/** Histories that once showed a bug. */
const PINNED = [167, 180, 1313];

test("in any history of a room, every acknowledged message reaches a receiver who comes back", async () => {
  const [first, end] = (process.env.HISTORIES ?? "0..30").split("..").map(Number);
  const seeds = [...Array.from({ length: end - first }, (_, place) => first + place), ...(process.env.HISTORIES ? [] : PINNED)];
  const [failures, seen] = [[], { acked: 0, collected: 0 }];
  for (const seed of seeds) {
    const history = new History(seed);
    await history.run().then(() => history.judge()).catch(({ message }) => failures.push(`seed ${seed}: ${message.split("\n")[0]}`));
    seen.acked += history.sent.filter(({ ackedAt }) => ackedAt).length;
    const events = history.town.people.flatMap(({ loads }) => loads).flatMap((load) => load.named("message"));
    seen.collected += events.filter(({ body, call }) => history.sent.find((it) => it.body === body).call !== call).length;
  }
  if (process.env.HISTORIES) console.log(JSON.stringify(seen));
  assert.equal(failures.join("\n"), "");
  assert.ok(end - first < 20 || (seen.acked > 10 * (end - first) && seen.collected > (end - first) / 2), JSON.stringify(seen));
});
