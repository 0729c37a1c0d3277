// Random histories of a call with a cell. One judge holds for all of them, whatever has become of the cell.
//
// `HISTORIES=FIRST..END node --test test/histories.test.mjs` runs other seeds, and `WINDOW=N` gives the pages that window.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Batches, Kind, decode } from "../src/control/format.js";
import { Seal } from "../src/seal.js";
import { World, generator, hangUp, say, seedNoise } from "./world.mjs";

/** What is in each sealed record, so that the judge can read the store. */
const plains = new Map();
const { close } = Seal.prototype;
Seal.prototype.close = async function (number, plain) {
  const body = await close.call(this, number, plain);
  if (number > 0) plains.set(body, plain);
  return body;
};

/** The app's messages that are whole in a party's log. */
function storedBy({ stored }) {
  const [batches, texts] = [new Batches(), []];
  let last = 0;
  for (const [number, body] of [...stored].filter(([, body]) => body).sort(([x], [y]) => x - y)) {
    const [{ isFirst, isLast }, bytes] = decode(plains.get(body));
    if (!isFirst && number !== last + 1) continue;
    last = number;
    texts.push(...batches.take({ bytes, isFirst, isLast }).flatMap(({ kind, text }) => (kind === Kind.APP ? [text] : [])));
  }
  return texts;
}

const short = (texts) => [...texts].map((text) => parseInt(text));

/**
 * A seed's workload and its network draw from one generator, so one packet more gives other messages and faults from there on.
 * A count of acknowledgements must be of the same ones. For each of the first seeds with expiring tokens, this has how many
 * numbers the network took before each step when that count's floor was set.
 */
const WORKLOADS = readFileSync(new URL("workloads.txt", import.meta.url), "utf8").trim().split("\n");

/** One party's app, over all its loads. */
class App {
  copies = [new Map()];
  /** The messages of this load's storage that are not acknowledged, by `seq`. */
  waiting = new Map();
  acked = new Set();
  /** All that the cell has ever held while it vouched. */
  vouched = new Set();
  /** Those that it has then lost, though another backup may have brought them back. */
  gone = new Set();
  /** Each time that it lost its state: how many messages it had had, and which the other had been told were safe. */
  losses = [];
  /** How many it had had when the cell last lost something. The records of those may be gone. */
  unrecorded = 0;
  /** @type {string[] | undefined} What it had had when it first ended settled. */
  settledWith;
  /** Whether its token has expired, whether it had when this load began, and whether this load has been told. */
  isExpired = false;
  isLate = false;
  isRefused = false;
  /** What it has said in loads that were late. */
  unwelcome = new Set();
  #troubles = 0;

  constructor(page) {
    this.page = page;
  }

  /** Whether this load has had the error about the mailbox. */
  get isWarned() {
    return this.page.troubles.slice(this.#troubles).some((it) => /can't tell/.test(it));
  }

  load(storage = this.page.storage) {
    const { page } = this;
    page.wake();
    page.hasLapsed = this.isExpired;
    page.restore(storage);
    [this.isLate, this.isRefused] = [this.isExpired, false];
    this.#troubles = page.troubles.length;
    this.waiting = new Map(page.state.saved.pending.filter(({ seq }) => seq).map(({ seq, text }) => [seq, text]));
  }

  say(text) {
    if (this.page.state.saved.hasHungUp || this.page.control.isFull || this.isRefused) return;
    if (this.isLate) this.unwelcome.add(text);
    say(this.page, text);
    this.waiting.set(this.page.state.saved.sent, text);
  }
}

class History {
  /** The cell has lost something that it had taken. */
  hasLost = false;
  #said = 0;

  /** A page has hung up in time, or was denied. */
  #isOver = false;
  #expires;
  #random;
  /** See `WORKLOADS`. */
  #skips;

  constructor(seed, expires, window) {
    this.#expires = expires;
    seedNoise(seed);
    plains.clear();
    this.world = Object.assign(new World(Math.imul(seed, 0x9e3779b1)), { mayTrouble: /can't be read|can't tell|is full/ });
    this.#skips = expires ? WORKLOADS[seed]?.split(" ") : undefined;
    this.#random = this.#skips ? generator(Math.imul(seed, 0x9e3779b1)) : this.world.random;
    this.apps = this.world.pages.map((page) => new App(page));
    this.world.pages.forEach((page) => (page.beginsOutside = expires));
    if (window > 1) this.world.pages.forEach((page) => Object.assign(page, { window }).reload());
    this.backups = [this.world.backUp()];
    for (const [app, other] of this.#pairs) app.page.onAcked = (seq) => this.#judgeAck(app, other, seq);
  }

  get #pairs() {
    return [this.apps, this.apps.toReversed()];
  }

  #chance = (it) => this.#random() < it;
  #pick = (list) => list[Math.floor(this.#random() * list.length)];
  #skip = () => Array.from({ length: this.#skips?.shift() }, this.#random);

  async run() {
    const [{ world }, chance, pick] = [this, this.#chance, this.#pick];
    [world.harm, world.quota] = [pick([0, 0, 0.05, 0.15]), pick([3, 4096, 4096, 4096])];
    const [doubts, forgets, ends] = [pick([0, 0.004, 0.01]), this.apps.map(() => pick([0, 0, 0.008])), pick([0, 0, 0.002])];
    const [reloads, keeps] = [pick([0.003, 0.02]), pick([["all"], ["some"], ["none"], ["all", "some", "none"]])];
    this.apps[1].page.isAway = chance(0.5);
    for (let step = 0; step < 400; step++, await this.#step()) {
      this.#skip();
      if (chance(world.isStoreDown ? 0.02 : 0.004)) world.isStoreDown = !world.isStoreDown;
      if (chance(0.03)) this.backups.push(world.backUp());
      if (chance(doubts)) this.#doubt(pick(keeps));
      this.#pairs.forEach(([app, other], place) => {
        const { page } = app;
        if (chance(page.unread ? 0.015 : 0.002)) page.unread ? page.wake() : page.pause();
        if (page.unread) return;
        if (chance(0.05)) app.say(`${++this.#said}${"é".repeat(chance(0.1) ? 1200 : 0)}`);
        if (chance(0.02)) app.copies.push(new Map(page.storage));
        if (chance(0.008)) page.isAway = !page.isAway;
        if (chance(ends)) chance(0.5) ? this.#hangUp(app) : (this.#isOver = page.isDenied = true);
        if (this.#expires && chance(0.004)) app.isExpired = true;
        if (app.isLate && chance(0.05)) this.#hangUp(app);
        if (chance(reloads)) app.load();
        if (!chance(forgets[place])) return;
        app.losses.push({ had: page.delivered.length, acked: new Set(other.acked) });
        app.load(pick(app.copies));
      });
    }
    Object.assign(world, { harm: 0, quota: 4096, isStoreDown: false });
    world.pages.forEach((page) => page.wake());
    this.#skip();
    if (chance(0.5) && !this.apps.some((app) => app.isExpired)) await this.#talkOn();
    this.#skip();
    for (const [app, other] of chance(0.5) ? this.#pairs : this.#pairs.toReversed()) await this.#collect(app, other);
    for (const [app, other] of this.#pairs) this.#judgeDeliveries(app, other);
  }

  #hangUp({ page, isLate, isRefused }) {
    this.#isOver ||= !isLate;
    if (!isRefused) hangUp(page);
  }

  /** An edge answers a load after a while. It lets a denied one in, to tell it that. */
  #answer(app) {
    const { page } = app;
    if (page.isAway || !(app.isRefused || this.world.random() < 0.2)) return;
    if (!app.isLate || (page.isDenied && !app.isRefused)) return page.control.letIn();
    app.isRefused = true;
    if (page.control.shutOut()) page.control.stop();
  }

  #doubt(keeps) {
    const restore = { all: this.world.backUp(), some: this.#pick(this.backups.slice(-4)), none: this.backups[0] }[keeps];
    this.hasLost ||= keeps !== "all";
    for (const app of this.apps) {
      this.#noteVouched(app);
      if (keeps !== "all") app.unrecorded = app.page.delivered.length;
    }
    restore();
    for (const { page, vouched, gone } of this.apps) {
      const left = storedBy(page);
      vouched.forEach((text) => left.includes(text) || gone.add(text));
    }
  }

  #noteVouched(app) {
    if (this.world.assurance === "replicated") storedBy(app.page).forEach((text) => app.vouched.add(text));
  }

  async #step() {
    await this.world.step();
    assert.ifError(this.verdict);
    for (const [app, other] of this.#pairs) {
      const { page } = app;
      if (page.unread) continue;
      if (page.isSuperseded) app.load();
      if (this.#expires) this.#answer(app);
      assert.ok(this.#isOver || !page.hasPeerHungUp, "an expired token ends no call");
      if (page.isDenied && !page.isAway) page.control.noteDenial();
      if (page.hasPeerHungUp || (page.isDenied && !page.isAway)) hangUp(page);
      if (!page.control.isSettled) continue;
      page.control.stop();
      app.settledWith ??= [...page.delivered];
      assert.ok(!app.isWarned, "a page that was warned is not settled");
      assert.deepEqual(short(other.acked).filter((it) => !short(page.delivered).includes(it)), [], "a settled page lacks none");
    }
  }

  async #until(promise, isDone) {
    for (let left = 3000; !isDone(); await this.#step()) assert.ok(left--, promise);
  }

  /** The other app has the message, or the cell has vouched for it and this load had no reason to doubt that. */
  #judgeAck(app, other, upTo) {
    this.#noteVouched(app);
    for (const [seq, text] of app.waiting) {
      if (seq > upTo) continue;
      // Old storage may hear again of a message that the cell acknowledged, and then lost.
      const isTrue = other.page.delivered.includes(text) || app.acked.has(text) || (app.vouched.has(text) && !app.isWarned);
      if (!isTrue) this.verdict ??= new Error(`message ${parseInt(text)} is acknowledged, and is not safe`);
      // A later load that is warned can't tell that its party has ended.
      const isFinal = other.settledWith && this.world.assurance === "replicated";
      if (isFinal && !other.settledWith.includes(text)) this.verdict ??= new Error("a message is acknowledged after a settled end");
      app.acked.add(text);
      app.waiting.delete(seq);
    }
  }

  /** With both pages there, all that either has kept is delivered, and so is what they say next. */
  async #talkOn() {
    const { pages } = this.world;
    pages.forEach((page) => (page.isAway = false));
    this.apps.forEach((app) => app.say(`${++this.#said}`));
    const hasEnded = () => pages.some((page) => page.state.saved.hasHungUp);
    const isQuiet = () => pages.every(({ state: { saved } }) => saved.acked === saved.sent);
    await this.#until("every message is acknowledged", () => hasEnded() || isQuiet());
  }

  /** With the sender gone, each acknowledged message that the cell still has is delivered, and any other is reported. */
  async #collect(app, other) {
    const { page } = app;
    [page.isAway, other.page.isAway] = [false, true];
    this.#skip();
    if (this.#chance(0.5) || app.isLate) app.load();
    // With neither, it looks like a party that comes too late.
    if (app.isLate && !page.ledger.summary && !page.state.saved.wasLetIn) (app.isExpired = false), app.unwelcome.clear(), app.load();
    this.#hangUp(app);
    const lacks = (text) => other.acked.has(text) && !page.delivered.includes(text);
    // No copy was left, so later ones went ahead. To deliver it now would break the order.
    const isTooLate = (text) => other.gone.has(text) && short(page.delivered).some((it) => it > parseInt(text));
    await this.#until("what the cell has is delivered", () => storedBy(other.page).filter(lacks).every(isTooLate));
    await this.#until("the page is settled or warned", () => page.control.isSettled || app.isWarned || app.isLate);
    assert.ok(this.hasLost || ![...other.acked].some(lacks), "every acknowledged message comes");
  }

  #judgeDeliveries({ page: { delivered, warnings, window = 1 }, losses, unrecorded }, other) {
    assert.deepEqual(short(delivered.filter((text) => other.unwelcome.has(text))), [], "an expired token sends nothing");
    const came = short([...new Set(delivered)].filter((text) => other.acked.has(text)));
    assert.deepEqual(came, came.toSorted((x, y) => x - y), "acknowledged messages keep their order");
    const again = (from, to) => delivered.slice(from, to).filter((text, at) => delivered.indexOf(text) < from + at);
    assert.deepEqual(short(again(0, losses[0]?.had)), [], "a page with its state gets each message once");
    losses.forEach(({ had, acked }, at) => {
      const repeats = again(had, losses[at + 1]?.had).filter((text) => acked.has(text) && delivered.indexOf(text) >= unrecorded);
      assert.ok(repeats.length <= window, `a loss of state repeats at most one window: ${short(repeats)}`);
    });
    const isSurprise = (text, at) => !warnings[at] && delivered.indexOf(text) < at && delivered.indexOf(text) >= unrecorded;
    assert.deepEqual(short(delivered.filter(isSurprise)), [], "each repeat has its warning");
  }
}

async function play(usual, expires, window = Number(process.env.WINDOW ?? 1)) {
  const [first, end] = (process.env.HISTORIES ?? usual).split("..").map(Number);
  const [failures, acked] = [[], { sound: 0, inDoubt: 0 }];
  for (let seed = first; seed < end; seed++) {
    const history = new History(seed, expires, window);
    await history.run().catch(({ message }) => failures.push(`seed ${seed}: ${message.split("\n")[0]}`));
    for (const app of history.apps) acked[history.world.assurance === "unknown" ? "inDoubt" : "sound"] += app.acked.size;
  }
  assert.deepEqual(failures, []);
  assert.ok(end - first < 20 || Math.min(acked.sound, acked.inDoubt) > 3 * (end - first), JSON.stringify(acked));
}

test("in any history, acknowledgements are true, and each message of which a copy is left comes once and in order", () => play("0..60", false));

test("that holds if tokens expire at any moment too, and such a token only collects", () => play("0..40", true));

test("and in more such histories", () => play("0..160", true));

test("it holds with a window too, which bounds the repeats", () => play("100..140", false, 4));
