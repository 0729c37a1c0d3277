// Pages in virtual time, with relays that lose, repeat, delay, alter, renumber and reflect what they say.

import assert from "node:assert/strict";
import { setImmediate as turn } from "node:timers/promises";
import { Control } from "../src/control/control.js";
import { Kind } from "../src/control/format.js";
import { ReceiveWindow } from "../src/control/window.js";
import { fromBase64 } from "../src/seal.js";
import { State } from "../src/state.js";

export const STEP_MS = 40;

export let now = 0;
performance.now = () => now;
// Two loads of a page are never in the same millisecond.
let loads = 0;
Date.now = () => now + loads++;
export const stepClock = (ms) => (loads += ms);

/** Numbers from 0 to 1, the same for the same seed. */
export const generator = (seed) => () => (seed = (Math.imul(seed, 1664525) + 1013904223) >>> 0) / 2 ** 32;

// The length of a page's name decides what fits a note, so names repeat from run to run too.
let noise = generator(1);
/** Makes what follows the same, whatever has run before. */
export const seedNoise = (seed) => ([noise, now, loads] = [generator(seed), 0, 0]);
crypto.getRandomValues = (array) => Object.assign(array, array.map(() => noise() * 2 ** (8 * array.BYTES_PER_ELEMENT)));

/** WebCrypto works on other threads. Time waits for it, and its results come in an order that they do not decide. */
const work = [];
for (const name of ["importKey", "deriveKey", "encrypt", "decrypt"]) {
  const real = crypto.subtle[name].bind(crypto.subtle);
  crypto.subtle[name] = (...args) => {
    const result = real(...args);
    return new Promise((resolve) => work.push(result.catch(() => {}).then(() => () => resolve(result))));
  };
}

export async function settle() {
  for (await turn(); work.length > 0; await turn()) {
    const finished = await Promise.all(work.splice(0));
    // Now and then one overtakes others, as on real threads.
    while (finished.length > 0) finished.splice(noise() < 0.1 ? noise() * finished.length : 0, 1)[0]();
  }
}

class Page {
  /** What the app has seen, over all its reloads. */
  delivered = [];
  ids = [];
  /** Whether each was said to be a possible repeat. */
  warnings = [];
  acked = 0;
  troubles = [];
  isSuperseded = false;
  hasPeerHungUp = false;
  isListening = true;
  isStorageFull = false;
  isAway = false;
  /** Each load waits for an edge's word on its token. */
  beginsOutside = false;
  /** Its own clock says that its token has expired. */
  hasLapsed = false;
  /** @type {Function[] | undefined} While its scripts stand still, what has come for it. */
  unread;
  /** Its fragments in the mailbox. One that is empty has expired. */
  stored = new Map();
  /** What outlasts them: its last summary, and the claim of its last put. */
  ledger = {};
  storage = new Map();

  constructor(party, send) {
    Object.assign(this, { party, send }).reload();
  }

  reload() {
    const token = `.${btoa(JSON.stringify({ cell: 0, ...this.claims }))}.`;
    const credential = { call: "test", party: this.party, token, secret: btoa((this.secret ?? "s").repeat(32)) };
    const { storage } = Object.assign(this, { credential });
    this.state = new State(credential, {
      getItem: (key) => storage.get(key),
      setItem: (key, text) => {
        if (this.isStorageFull) throw new Error("the storage is full");
        storage.set(key, text);
      },
      removeItem: (key) => storage.delete(key),
    }, this.hasLapsed);
    const control = (this.control = new Control(credential, this.state, {
      send: (message) => this.control === control && this.send(message),
      wants: () => this.isListening,
      isJammed: () => false,
      deliver: ({ from, number, text }, mayBeRepeat) => {
        if (this.control !== control || !this.isListening) return false;
        this.delivered.push(text);
        this.warnings.push(mayBeRepeat);
        this.ids.push(`${from}/${number}`);
        return true;
      },
      signal: () => {},
      met: () => {},
      isAlone: () => true,
      denied: () => ((this.isToldOfDenial = true), control.write(Kind.GOODBYE, "")),
      peerHungUp: () => this.control === control && (this.hasPeerHungUp = true),
      hasHungUp: () => control.write(Kind.GOODBYE, ""),
      acked: (seq) => this.control === control && ((this.acked = seq), this.onAcked?.(seq)),
      superseded: () => this.control === control && (this.isSuperseded = true),
      trouble: (message) => this.troubles.push(message),
    }, this.beginsOutside, new ReceiveWindow(this.window)));
  }

  pause() {
    this.unread ??= [];
  }

  wake() {
    const { unread = [] } = this;
    this.unread = undefined;
    unread.forEach((read) => read());
  }

  /** Joins again without its state, as from a new tab. */
  forget() {
    this.restore(new Map());
  }

  /** Joins again with a copy of its storage. */
  restore(copy) {
    Object.assign(this, { storage: new Map(copy), isSuperseded: false, hasPeerHungUp: false }).reload();
    this.acked = this.state.saved.acked;
  }

  write() {
    const { sent, hasHungUp } = this.state.saved;
    if (!hasHungUp && !this.control.isFull) this.control.write(Kind.APP, body(sent + 1));
  }
}

const body = (seq) => `${seq}${"é".repeat(seq % 7 ? 0 : 1500)}`;
export const firstBodies = (count) => Array.from({ length: count }, (_, place) => body(place + 1));

export class World {
  harm = 0.15;
  isStoreDown = false;
  isStoreFull = false;
  quota = 4096;
  assurance = "replicated";
  isTokenEarly = false;
  /** Relays alter what they carry, and three such copies in a row are reported. */
  mayTrouble = /can't be read/;
  #flying = [];
  #puts = {};

  constructor(seed) {
    this.random = generator(seed);
    this.pages = ["a", "b"].map((party, place) => this.#page(party, place));
  }

  #page(party, place) {
    const page = new Page(party, (message) => this.#take(page, place, message));
    return page;
  }

  /** Opens another tab for a party, with a copy of its storage. The first tab lives on. */
  copy({ party, storage, stored, ledger }) {
    const page = Object.assign(this.#page(party, "ab".indexOf(party)), { stored, ledger });
    page.restore(storage);
    this.pages.push(page);
    return page;
  }

  /** Gives what takes the store back to its present contents. It is in doubt from then on. */
  backUp() {
    const copies = this.pages.slice(0, 2).map((page) => [page, new Map(page.stored), { ...page.ledger }]);
    return () => {
      this.assurance = "unknown";
      for (const [page, stored, { claim, summary, collected }] of copies) {
        page.stored.clear();
        stored.forEach((body, number) => page.stored.set(number, body));
        Object.assign(page.ledger, { claim, summary, collected });
      }
    };
  }

  async step() {
    now += STEP_MS;
    this.land();
    this.pages.forEach((page) => page.isAway || page.unread || page.control.tick());
    await settle();
    for (const { troubles } of this.pages) assert.deepEqual(troubles.filter((it) => !this.mayTrouble.test(it)), []);
  }

  /** Delivers what is due, at the relays and at the pages. */
  land() {
    const due = this.#flying.filter(({ at }) => at <= now);
    this.#flying = this.#flying.filter(({ at }) => at > now);
    due.forEach(({ arrive }) => arrive());
  }

  /** Lets time pass in which no page runs. */
  skip(ms) {
    now += ms;
  }

  async run(ms) {
    for (const began = now; now - began < ms; ) await this.step();
  }

  async runUntil(isDone) {
    for (const began = now; !isDone(); await this.step()) assert.ok(now - began < 120_000, "it never settled");
  }

  #take(own, place, { type, number, body, from, state, is_summary, collected }) {
    const put = `${state}/${number}`;
    assert.ok(!body || fromBase64(body).length <= 1150, "a relay closes the socket for more");
    if (type === "put") assert.equal((this.#puts[put] ??= body), body, "a repeat must have the same bytes");
    if (is_summary) assert.ok(fromBase64(body).length < 448, "a summary must fit the store's record");
    const [other, answered] = [this.pages[1 - place], is_summary ? 0 : number];
    const highest = (page) => Math.max(page.ledger.summary?.number ?? 0, ...page.stored.keys());
    this.#carry(() => {
      if (own.isDenied && (type === "note" || (type === "put" && !is_summary))) {
        // A relay drops it.
      } else if (type === "note") {
        const to = this.random() < this.harm / 3 ? own : other;
        this.pages.forEach((page) => page.party === to.party && !page.isDenied && this.#give(page, { type, from: {}, body }));
      } else if (this.isStoreDown) {
        // It answers nothing.
      } else if (type === "put" && !is_summary && own.onlyCollects) {
        this.#give(own, { type: "unstored", number });
      } else if (type === "put" && own.isBarred) {
        this.#give(own, { type: "rejected", number: answered, is_taken: true, barred: state, may_be_own: own.mayBeOwn });
      } else if (type === "put" && this.isStoreFull && !(is_summary && highest(own) + highest(other) > 0)) {
        // A full cell takes only the summaries of calls that it holds.
        this.#give(own, { type: "rejected", number: answered, is_taken: false, reason: "the store's disk is full" });
      } else if (type === "put") {
        const present = is_summary ? undefined : own.stored.get(number);
        const isRepeat = put === own.ledger.claim;
        const leavesHole = is_summary && number > highest(own) + 1;
        const isTaken = (present && present !== body) || (!isRepeat && number <= highest(own)) || leavesHole;
        if (isTaken) return this.#give(own, { type: "rejected", number: answered, is_taken: true });
        if (!is_summary && !present && [...own.stored.values()].filter(Boolean).length >= this.quota) {
          return this.#give(own, { type: "rejected", number, is_taken: false, reason: "the call's mailbox is full" });
        }
        own.ledger.claim = put;
        if (is_summary) own.ledger.summary = { number, body };
        else own.stored.set(number, body);
        own.ledger.collected = collected;
        this.#dropCollected();
        const stamp = Buffer.from(fromBase64(body).slice(-4)).readUInt32LE();
        const isVouched = this.assurance === "replicated" && !this.isTokenEarly;
        this.#give(own, { type: isVouched ? "stored" : "carried", number: answered, stamp });
      } else if (type === "recall") {
        const [body, { summary }] = [own.stored.get(number), own.ledger];
        // As a fetch does, it gives the later records too.
        own.stored.forEach((body, at) => body && at >= number && this.#give(own, { type: "recalled", number: at, body }));
        if (body === "" || summary?.number >= number) this.#give(own, { type: "recalled", number, summary });
      } else {
        const fragments = [...other.stored]
          .filter(([number, body]) => number >= from && body)
          .sort(([a], [b]) => a - b)
          .slice(0, 32);
        fragments.forEach(([number, body]) =>
          this.#give(own, { type: "letter", number: number + (this.random() < this.harm / 3), body }),
        );
        const next = Math.min(...[...other.stored.keys()].filter((number) => number >= from));
        this.#give(own, {
          type: "fetched",
          from,
          found: fragments[0]?.[0] === from,
          next: other.ledger.summary && next < Infinity ? next : 0,
          highest: highest(other),
          own_highest: highest(own),
          expired: other.stored.get(next) === "",
          summary: other.ledger.summary,
          assurance: this.assurance,
        });
      }
    });
  }

  /** A cell may do that as soon as both parties have hung up. */
  #dropCollected() {
    const pages = this.pages.slice(0, 2);
    if (pages.some(({ ledger }) => ledger.collected === undefined)) return;
    pages.forEach(({ stored }, place) => stored.forEach((_, number) => number <= pages[1 - place].ledger.collected && stored.set(number, "")));
  }

  #give(page, message) {
    const { control } = page;
    message = { ...this.#alter(message), summary: this.#alter(message.summary) };
    const read = () => page.isAway || page.control !== control || control.handle(message);
    this.#carry(() => (page.unread ? page.unread.push(read) : read()));
  }

  #alter(sealed) {
    if (!sealed?.body || this.random() >= this.harm / 3) return sealed;
    const bytes = Buffer.from(sealed.body, "base64");
    bytes[Math.floor(this.random() * bytes.length)] ^= 1;
    return { ...sealed, body: bytes.toString("base64") };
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

export const seeds = Array.from({ length: Number(process.env.SEEDS ?? 8) }, (_, place) => 7919 * (place + 1));

export const say = (page, ...texts) => texts.forEach((text) => page.control.write(Kind.APP, text));

/** A world without harm, in which the two pages have met. */
export async function calm() {
  const world = Object.assign(new World(1), { harm: 0 });
  await world.run(1000);
  return [world, ...world.pages];
}

export const hangUp = (page) => page.control.write(Kind.GOODBYE, "");
