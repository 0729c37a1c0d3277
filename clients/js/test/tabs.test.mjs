// Random histories of whole pages, with several live tabs for a party. `judge.mjs` checks all that their apps are told.
//
// They have expired tokens and mail, refusals, hang-ups while offline, and one file that goes back to a backup.
// `HISTORIES=FIRST..END node --test test/tabs.test.mjs` runs other seeds, and `TRACE=1` prints each step.

import assert from "node:assert/strict";
import { test } from "node:test";
import "./cipher.mjs";
import { judge } from "./judge.mjs";
import { beside, connections, locks, routes } from "./tab.mjs";
import { World, generator, now, seedNoise } from "./world.mjs";

/** One load of a page, and what its app has done and seen. Each `at` is a place in the history's order of events. */
class Load {
  sent = [];

  constructor(history, party, storage, parent) {
    Object.assign(this, { history, party, parent, name: party.name + party.loads.length, isLate: party.isExpired });
    this.at = this.note(`opens${this.isLate ? " late" : ""}, with ${parent ? `${storage === parent.tab.storage ? "the" : "a copy of the"} storage of ${parent.name}` : "no storage"}`);
    const claims = { ...history.claims, ...(this.isLate && { exp: 0 }) };
    this.tab = beside(history.world, { ...party.page, window: party.window }, () => history.statusFor(this), storage, claims);
    party.loads.push(this);
    const on = (name, act) => this.tab.call.on(name, (it) => this.isClosed || act({ ...it, at: this.note(name, it), load: this }));
    on("message", (it) => party.handed.push(it));
    on("acked", ({ seq, at }) => this.sent.forEach((it) => it.seq <= seq && (it.ackedAt ??= at)));
    on("error", (it) => party.errors.push(it));
    for (const name of ["refused", "ending", "ended"]) on(name, (it) => (this[name] = { ...it, time: now }));
    // It carries on the unacknowledged messages that its storage holds.
    const saved = storage.get(`meshline/2/test/${party.name}/${JSON.parse(storage.get(`meshline/2/test/${party.name}`) ?? "{}").owner}`);
    const texts = JSON.parse(saved || "{}").pending?.map(({ text }) => text) ?? [];
    this.sent = party.sent.filter(({ body }) => texts.includes(body));
  }

  get runs() {
    return !this.isClosed && !this.ended;
  }

  note(what, fields) {
    if (process.env.TRACE) console.log(now, this.name, what, fields ? JSON.stringify(fields).replace(/é+/, "é") : "");
    return ++this.history.events;
  }

  send(padding = 0) {
    if (this.tab.call.isFull) return undefined;
    const message = { body: `${this.name}:${this.party.sent.length}${"é".repeat(padding)}`, load: this };
    try {
      message.seq = this.tab.call.send(message.body);
    } catch (error) {
      return void assert.match(error.message, /joined from another tab/);
    }
    message.at = this.note("sends", { body: message.body, seq: message.seq });
    [this.sent, this.party.sent].forEach((it) => it.push(message));
    return message;
  }

  hangUp() {
    this.hungUpAt ??= this.note("hangs up");
    this.tab.call.hangUp();
  }

  /** What comes for it is held up, while its scripts run on. */
  stall() {
    const { control } = this.tab.page;
    const [{ handle }, held] = [control, []];
    control.handle = (message) => held.push(message);
    return () => held.forEach((control.handle = handle));
  }

  strike(fault, ms) {
    this.note(`is ${fault} for ${ms} ms`);
    const { tab } = this;
    const start = {
      offline: () => ((tab.isOffline = true), () => (tab.isOffline = false)),
      paused: () => (tab.page.pause(), () => tab.page.wake()),
      stalled: () => this.stall(),
    }[fault];
    this.fault = { until: now + ms, mend: start() };
  }

  close() {
    if (this.runs) this.closedAt = this.note("is closed");
    this.isClosed = this.tab.page.isAway = this.tab.isOffline = true;
    const { world } = this.history;
    world.pages = world.pages.filter((it) => it !== this.tab.page);
  }
}

class History {
  events = 0;
  /** When edges admitted the call, and first refused it. When the mailbox was last down, went back, and let mail expire. */
  admittedAt;
  refusedAt;
  downAt;
  wentBackAt;
  expiredAt;
  #isFull = false;

  constructor(seed, isOneFile) {
    seedNoise(seed);
    Math.random = generator(seed);
    this.claims = isOneFile ? { one_file: true } : {};
    this.world = Object.assign(new World(Math.imul(seed, 0x9e3779b1)), { assurance: isOneFile ? "one_copy" : "replicated" });
    this.parties = this.world.pages.map((page) => {
      page.isAway = true;
      return { name: page.party, page, window: this.#pick([1, 1, 4, 256]), loads: [], sent: [], handed: [], errors: [] };
    });
  }

  #chance = (it) => this.world.random() < it;
  #pick = (list) => list[Math.floor(this.world.random() * list.length)];
  #note = (what) => Load.prototype.note.call({ history: this, name: "the" }, what);
  #live = (party) => party.loads.filter(({ runs }) => runs);

  statusFor(load) {
    if (load.isLate && (load.isForgotten || !this.admittedAt)) return { is_expired: true };
    if (!this.parties.every((party) => this.#live(party).some(({ isLate }) => this.admittedAt || !isLate))) return {};
    if (this.#isFull) return (this.refusedAt ??= this.#note("call is refused")), { refusal: { reason: "capacity" } };
    this.admittedAt ??= this.#note("call is admitted");
    load.admittedAt ??= this.events;
    return { is_admitted: true };
  }

  async run() {
    const [{ world }, chance, pick] = [this, this.#chance, this.#pick];
    [world.harm, world.quota, this.#isFull] = [pick([0, 0, 0.05, 0.15]), pick([3, 4096, 4096, 4096]), chance(0.03)];
    const rates = { tabs: pick([0.003, 0.01]), hangUps: pick([0, 0.002]), expiry: pick([0, 0, 0, 0.01]) };
    const [outages, losses, crowds] = [pick([0, 0.004]), pick([0, 0, 0.005]), pick([0, 0, 0.005])];
    const backups = [world.backUp()];
    for (let step = 0; step < 400; step++, await this.#step()) {
      if (chance(world.isStoreDown ? 0.02 : outages)) {
        world.isStoreDown = !world.isStoreDown;
        this.downAt = this.#note(`mailbox is ${world.isStoreDown ? "down" : "up"}`);
      }
      if (chance(crowds)) this.#isFull = !this.#isFull;
      if (chance(0.03)) backups.push(world.backUp());
      if (chance(losses)) this.#lose(pick(backups));
      this.parties.forEach((party) => this.#act(party, rates));
    }
    Object.assign(world, { harm: 0, quota: 4096, isStoreDown: false });
    this.#isFull = false;
    await this.#until("faults end", () => this.parties.flatMap(this.#live).every(({ fault }) => !fault));
    this.#note("faults are over");
    this.parties.forEach((party) => (party.isExpired = false));
    await this.#talkOn();
    await this.#collect();
  }

  /** One file goes back without a word, and a cell lets its mail expire. */
  #lose(restore) {
    if (this.claims.one_file) {
      restore();
      this.world.assurance = "one_copy";
      (this.wentBackAt ??= []).push(this.#note("file goes back"));
    } else {
      this.parties.forEach(({ page: { stored } }) => stored.forEach((_, number) => stored.set(number, "")));
      this.expiredAt = this.#note("mail expires");
    }
  }

  #act(party, rates) {
    const [chance, pick] = [this.#chance, this.#pick];
    if (chance(rates.expiry)) party.isExpired = true;
    if (chance(this.#live(party).length > 0 ? rates.tabs : 0.02)) {
      const [how, parent] = [pick(["new", "copy", "shared", "reload", "reload"]), pick(party.loads.slice(-3))];
      if (how === "reload") parent?.close();
      if (!parent || how === "new") new Load(this, party, new Map());
      else new Load(this, party, how === "copy" ? new Map(parent.tab.storage) : parent.tab.storage, parent);
    }
    for (const load of this.#live(party)) {
      if (!load.fault && chance(0.006)) load.strike(pick(["offline", "paused", "stalled"]), pick([300, 1500, 3000, 7000]));
      if (load.tab.page.unread) continue;
      if (chance(0.04)) load.send(chance(0.1) ? 600 : 0);
      if (chance(rates.hangUps * (load.fault ? 2 : 0.5))) load.hangUp();
    }
  }

  async #step() {
    await this.world.step();
    for (const load of this.parties.flatMap(({ loads }) => loads.filter(({ isClosed }) => !isClosed))) {
      if (load.ended) load.close();
      else if (now >= load.fault?.until) load.fault = void load.fault.mend();
    }
  }

  async #until(promise, isDone) {
    for (let left = 3000; !isDone(); await this.#step()) assert.ok(left--, promise);
  }

  get #isOver() {
    const isFinal = ({ ending, refused }) => /hung-up/.test(ending?.reason) || refused?.reason === "capacity";
    return this.parties.some(({ loads }) => loads.some(isFinal));
  }

  /** Unless the call is over, one tab of each party goes on, and has a message acknowledged. A party whose tabs have all ended joins again. */
  async #talkOn() {
    const [last, joins] = [new Map(), []];
    const hasTalked = (party) => {
      const live = this.#live(party);
      if (live.length === 0) joins.push(new Load(this, party, new Map()));
      for (const load of live) if (!last.get(load)) last.set(load, load.send());
      return live.length === 1 && last.get(live[0])?.ackedAt;
    };
    await this.#until("the call goes on", () => this.#isOver || this.parties.map(hasTalked).every(Boolean));
    assert.ok(joins.length <= 2, "joining once more takes the call back");
  }

  /** All hang up, and then a new tab of each party collects what is left. If it has joined, its token may have expired. */
  async #collect() {
    for (const isNew of this.claims.one_file ? [false] : [false, true]) {
      for (const party of isNew ? this.parties : []) {
        party.isExpired = party.page.ledger.summary !== undefined && this.#chance(0.5);
        new Load(this, party, new Map()).isForgotten = true;
      }
      for (const party of this.parties) {
        this.#live(party).forEach((load) => load.hangUp());
        for (let step = this.#pick([0, 1, 25]); step > 0; step--) await this.#step();
      }
      await this.#until("every page ends", () => this.parties.flatMap(this.#live).length === 0);
    }
  }
}

async function play(usual, isOneFile, isPinned = false) {
  const [first, end] = ((!isPinned && process.env.HISTORIES) || usual).split("..").map(Number);
  const [failures, seen] = [[], { acked: 0 }];
  for (let seed = first; seed < end; seed++) {
    const history = new History(seed, isOneFile);
    await history.run().then(() => judge(history)).catch(({ message }) => failures.push(`seed ${seed}: ${message.split("\n")[0]}`));
    connections.splice(0).forEach((it) => it.close());
    [locks, routes].forEach((it) => it.clear());
    for (const { sent, loads } of history.parties) {
      seen.acked += sent.filter(({ ackedAt }) => ackedAt).length;
      for (const { ended } of loads) if (ended) seen[ended.reason] = (seen[ended.reason] ?? 0) + 1;
    }
  }
  if (process.env.HISTORIES) console.log(JSON.stringify(seen));
  assert.equal(failures.join("\n"), "");
  assert.ok(end - first < 20 || (seen.acked > 8 * (end - first) && seen.superseded > (end - first) / 4), JSON.stringify(seen));
}

test("in any history of several tabs with a cell, all that an app is told is true", () => play("0..60", false));

test("and with one file", () => play("0..60", true));

test("and in the histories that once showed an untrue answer", async () => {
  for (const [isOneFile, seeds] of [[false, [101186, 301230, 302819]], [true, [10530, 101571, 301282, 303932, 402119]]]) {
    for (const seed of seeds) await play(`${seed}..${seed + 1}`, isOneFile, true);
  }
});
