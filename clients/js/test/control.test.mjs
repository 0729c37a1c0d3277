// Promise 3 in virtual time, through relays that lose, repeat, delay, alter, renumber and reflect what pages say.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as turn } from "node:timers/promises";
import { Control } from "../src/control/control.js";
import { Kind } from "../src/control/format.js";
import { fromBase64 } from "../src/seal.js";
import { State } from "../src/state.js";

const STEP_MS = 40;

let now = 0;
performance.now = () => now;

/** WebCrypto works on other threads, and time must wait for it. */
const work = new Set();
for (const name of ["importKey", "deriveKey", "encrypt", "decrypt"]) {
  const real = crypto.subtle[name].bind(crypto.subtle);
  crypto.subtle[name] = (...args) => [...work.add(real(...args))].at(-1);
}

async function settle() {
  for (await turn(); work.size > 0; await turn()) {
    const started = [...work];
    work.clear();
    await Promise.allSettled(started);
  }
}

class Page {
  /** What the app has seen, over all its reloads. */
  delivered = [];
  acked = 0;
  hasLostState = false;
  isAway = false;
  /** Its fragments in the mailbox. */
  stored = new Map();
  /** The state that stored them. The mailbox refuses any other. */
  writer;
  storage = new Map();

  constructor(party, send) {
    Object.assign(this, { party, send }).reload();
  }

  reload() {
    const token = `.${btoa(JSON.stringify({ cell: 0 }))}.`;
    const credential = { call: "test", party: this.party, token, secret: btoa("s".repeat(32)) };
    const { storage } = this;
    this.control?.stop();
    this.state = new State(credential, {
      getItem: (key) => storage.get(key),
      setItem: (key, text) => storage.set(key, text),
    });
    const control = (this.control = new Control(credential, this.state, {
      send: (message) => this.control === control && this.send(message),
      deliver: (kind, text) => kind === Kind.APP && this.delivered.push(text),
      acked: (seq) => (this.acked = seq),
      stateLost: () => (this.hasLostState = true),
      trouble: assert.fail,
    }));
  }

  /** Joins again without its state, as from a new tab. */
  forget() {
    Object.assign(this, { storage: new Map(), acked: 0, hasLostState: false }).reload();
  }

  write() {
    const { sent, hasHungUp } = this.state.saved;
    if (!hasHungUp && !this.control.outgoing.isFull) this.control.outgoing.write(Kind.APP, body(sent + 1));
  }
}

const body = (seq) => `${seq}${"é".repeat(seq % 7 ? 0 : 1500)}`;
const firstBodies = (count) => Array.from({ length: count }, (_, place) => body(place + 1));

class World {
  harm = 0.15;
  isStoreDown = false;
  #flying = [];

  constructor(seed) {
    this.random = () => (seed = (Math.imul(seed, 1664525) + 1013904223) >>> 0) / 2 ** 32;
    this.pages = ["a", "b"].map((party, place) => new Page(party, (message) => this.#take(place, message)));
  }

  async step() {
    now += STEP_MS;
    const due = this.#flying.filter(({ at }) => at <= now);
    this.#flying = this.#flying.filter(({ at }) => at > now);
    due.forEach(({ arrive }) => arrive());
    this.pages.forEach((page) => page.isAway || page.control.tick());
    await settle();
  }

  async run(ms) {
    for (const began = now; now - began < ms; ) await this.step();
  }

  async runUntil(isDone) {
    for (const began = now; !isDone(); await this.step()) assert.ok(now - began < 120_000, "it never settled");
  }

  #take(place, { type, number, body, from, state }) {
    const [own, other] = [this.pages[place], this.pages[1 - place]];
    const highest = (page) => Math.max(0, ...page.stored.keys());
    this.#carry(() => {
      if (type === "note") {
        this.#give(this.random() < this.harm / 3 ? own : other, { type, from: {}, body });
      } else if (this.isStoreDown) {
        // It answers nothing.
      } else if (type === "put") {
        if ((own.writer ??= state) !== state) return;
        assert.equal(own.stored.get(number) ?? body, body, "a repeat must have the same bytes");
        own.stored.set(number, body);
        this.#give(own, { type: "stored", number, stamp: Buffer.from(fromBase64(body).slice(-4)).readUInt32LE() });
      } else {
        const fragments = [...other.stored]
          .filter(([number]) => number >= from)
          .sort(([a], [b]) => a - b)
          .slice(0, 32);
        fragments.forEach(([number, body]) =>
          this.#give(own, { type: "letter", number: number + (this.random() < this.harm / 3), body }),
        );
        this.#give(own, {
          type: "fetched",
          from,
          highest: highest(other),
          own_highest: highest(own),
          found: other.stored.has(from),
        });
      }
    });
  }

  #give(page, message) {
    const { control } = page;
    if (message.body && this.random() < this.harm / 3) {
      const bytes = Buffer.from(message.body, "base64");
      bytes[Math.floor(this.random() * bytes.length)] ^= 1;
      message = { ...message, body: bytes.toString("base64") };
    }
    this.#carry(() => page.isAway || page.control !== control || control.handle(message));
  }

  #carry(arrive) {
    for (const chance of [1 - this.harm, this.harm]) {
      if (this.random() < chance) this.#flying.push({ at: now + 2000 * this.harm * this.random(), arrive });
    }
  }

  /** Both pages talk, reload, and go out of reach for a while. */
  async converse(steps) {
    for (let step = 0; step < steps; step++, await this.step()) {
      for (const page of this.pages) {
        if (this.random() < 0.2) page.write();
        if (this.random() < 0.01) page.reload();
        if (this.random() < 0.01) page.isAway = !page.isAway;
      }
    }
  }
}

const seeds = Array.from({ length: Number(process.env.SEEDS ?? 8) }, (_, place) => 7919 * (place + 1));

test("every message comes once and in order", async () => {
  for (const seed of seeds) {
    const world = new World(seed);
    const [a, b] = world.pages;
    await world.converse(300);
    a.isAway = b.isAway = false;
    const isThrough = (from, to) => [from.acked, to.delivered.length].every((count) => count >= from.state.saved.sent);
    await world.runUntil(() => isThrough(a, b) && isThrough(b, a));
    assert.deepEqual(
      [a.delivered, b.delivered],
      [b, a].map((page) => firstBodies(page.acked)),
      `seed ${seed}`,
    );
    assert.ok(a.acked > 20 && !a.hasLostState && !b.hasLostState);
  }
});

test("a page that hangs up leaves no acknowledged message behind, though the other is out of its reach", async () => {
  for (const seed of seeds) {
    const world = new World(seed);
    const [a, b] = world.pages;
    await world.converse(100);
    a.isAway = b.isAway = false;
    for (const page of [a, b]) {
      const { send } = page;
      page.send = (message) => message.type !== "note" && send(message);
    }
    a.control.outgoing.write(Kind.GOODBYE, "");
    await world.runUntil(() => (world.random() < 0.05 && b.write(), a.control.isSettled));
    a.isAway = true;
    await world.runUntil(() => b.state.saved.hasPeerHungUp);
    for (let step = 0; step < 100; step++) await world.step();
    assert.deepEqual(a.delivered.slice(0, b.acked), firstBodies(b.acked), `seed ${seed}`);
    assert.deepEqual(b.delivered, firstBodies(a.state.saved.sent), `seed ${seed}`);
  }
});

test("a page that has lost its state is told so by the other, which takes none of its notes", async () => {
  const world = new World(1);
  const [a, b] = world.pages;
  a.write();
  await world.runUntil(() => a.acked === 1 && b.delivered.length === 1 && b.state.saved.peerId);
  a.storage = new Map();
  a.reload();
  ["new", "words"].forEach((text) => a.control.outgoing.write(Kind.APP, text));
  await world.runUntil(() => a.hasLostState);
  assert.deepEqual(b.delivered, ["1"]);
});

const say = (page, ...texts) => texts.forEach((text) => page.control.outgoing.write(Kind.APP, text));

test("what a page stores after losing its state is delivered, though its earlier messages went directly", async () => {
  for (const seed of seeds) {
    const world = new World(seed);
    const [a, b] = world.pages;
    world.harm = 0;
    await world.run(1000);
    say(a, "old 1", "old 2");
    await world.runUntil(() => a.acked === 2);
    assert.equal(a.stored.size, 0);
    world.harm = 0.15;
    b.isAway = true;
    a.forget();
    say(a, "new 1", "new 2", "new 3");
    await world.runUntil(() => a.acked === 3);
    [a.isAway, b.isAway] = [seed % 2 === 0, false];
    b.control.outgoing.write(Kind.GOODBYE, "");
    await world.runUntil(() => b.control.isSettled);
    assert.deepEqual(b.delivered, ["old 1", "old 2", "new 1", "new 2", "new 3"], `seed ${seed}`);
  }
});

test("what a page stored before losing its state is delivered, though the other meets the new state first", async () => {
  for (const seed of seeds) {
    const world = new World(seed);
    const [a, b] = world.pages;
    b.isAway = true;
    say(a, "old 1", "old 2");
    await world.runUntil(() => a.acked === 2);
    a.isAway = world.isStoreDown = true;
    await world.run(1000);
    a.isAway = b.isAway = false;
    a.forget();
    say(a, "new 1");
    a.control.outgoing.write(Kind.GOODBYE, "");
    await world.runUntil(() => b.state.saved.hasPeerHungUp);
    b.control.outgoing.write(Kind.GOODBYE, "");
    await world.run(5000);
    assert.ok(!b.control.isSettled, `seed ${seed}`);
    world.isStoreDown = false;
    await world.runUntil(() => b.delivered.length === 3 && a.hasLostState);
    assert.deepEqual(b.delivered, ["new 1", "old 1", "old 2"], `seed ${seed}`);
  }
});

test("however often a page loses its state, every acknowledged message comes once and in order", async () => {
  for (const seed of seeds) {
    const world = new World(seed);
    const [a, b] = world.pages;
    const acked = [];
    for (const name of "pqrs") {
      const said = ["1", "2", "3"].slice(0, 1 + 3 * world.random()).map((seq) => name + seq);
      [a.isAway, b.isAway, world.harm] = [false, world.random() < 0.5, world.random() < 0.5 ? 0 : 0.15];
      if (world.random() < 0.5) b.reload();
      a.forget();
      say(a, ...said);
      const until = now + 12_000 * world.random();
      await world.runUntil(() => a.hasLostState || now > until);
      acked.push(...said.slice(0, a.acked));
    }
    [a.isAway, b.isAway] = [true, false];
    await world.runUntil(() => acked.every((text) => b.delivered.includes(text)));
    const came = b.delivered.filter((text) => acked.includes(text));
    assert.deepEqual(came, acked, `seed ${seed}`);
  }
});
