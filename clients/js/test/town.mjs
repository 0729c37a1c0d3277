// People in rooms, in virtual time: each has a browser and whole pages without media, and each call has a world of `world.mjs`.
//
// `PACKAGE=FOLDER` runs another version of the package.

import { AsyncLocalStorage } from "node:async_hooks";
import { resolve } from "node:path";
import "./cipher.mjs";
import { World, generator, now, seedNoise, settle } from "./world.mjs";

const source = (file) => import(resolve(process.env.PACKAGE ?? new URL("..", import.meta.url).pathname, "src", file));
const [{ joinRoom }, { running = new Map() }] = await Promise.all(["index.js", "presence.js"].map(source));

/** The load whose script runs. Timers, sockets, locks and storages are its own. */
const script = new AsyncLocalStorage();

function setTimer(act, ms, everyMs) {
  const timer = { act, at: now + ms, everyMs };
  script.getStore().timers.add(timer);
  return timer;
}

const clearTimer = (timer) => timer && (timer.at = Infinity);

const locks = {
  async request(name, _, hold) {
    const [lock, { held }] = [{ name }, script.getStore()];
    held.add(lock);
    await hold();
    held.delete(lock);
  },
  query: async () => ({ held: script.getStore().person.loads.flatMap(({ held }) => [...held]) }),
};

Object.assign(globalThis, {
  setTimeout: (act, ms) => setTimer(act, ms),
  setInterval: (act, ms) => setTimer(act, ms, ms),
  clearTimeout: clearTimer,
  clearInterval: clearTimer,
  addEventListener: (...listener) => script.getStore().window.addEventListener(...listener),
});
Object.defineProperties(globalThis, {
  navigator: { value: { locks } },
  sessionStorage: { get: () => (script.getStore()?.person.hasNoStorage ? undefined : script.getStore()?.session) },
  localStorage: { get: () => (script.getStore()?.person.hasNoStorage ? undefined : script.getStore()?.local) },
});

globalThis.WebSocket = class {
  static OPEN = 1;
  readyState = 0;

  constructor(url) {
    const [route, query] = url.split("?");
    const [name, party] = route.split("/");
    this.load = script.getStore();
    this.call = this.load.town.calls.get(name);
    [this.party, this.page] = [party, this.call.world.pages["ab".indexOf(party)]];
    this.onlyCollects = new URLSearchParams(query).has("collects");
    this.load.sockets.add(this);
    this.call.sockets.add(this);
  }

  send(text) {
    const message = text.startsWith("{") && JSON.parse(text);
    if (this.load.isOffline || !message) return;
    if (message.type !== "status") return this.page.send(message);
    const isThere = (party) => [...this.call.sockets].some((it) => it.party === party && !it.onlyCollects && !it.load.isOffline);
    queueMicrotask(() => this.give({ type: "status", is_admitted: isThere("a") && isThere("b") }));
  }

  give(message) {
    if (!this.load.isOffline) this.load.run(() => this.onmessage?.({ data: JSON.stringify(message) }));
  }

  close() {
    this.load.sockets.delete(this);
    this.call.sockets.delete(this);
  }
};

/** A connection that never negotiates. */
class Connection extends EventTarget {
  signalingState = "stable";
  localDescription = { type: "offer", sdp: "v=0\r\n" };
  getConfiguration = () => ({});
  getSenders = () => [];
  getTransceivers = () => [];
  addTransceiver() {}
  getStats = () => new Promise(() => {});
  createOffer = async () => this.localDescription;
  async setLocalDescription() {}
  async setRemoteDescription() {}
  close = () => (this.signalingState = "closed");
}

/** One load of a person's page. `events` has all that its app was told. */
export class Load {
  timers = new Set();
  sockets = new Set();
  held = new Set();
  window = new EventTarget();
  connections = [];
  events = [];
  /** The name of each call that a list has brought. */
  names = new Map();
  #entries = [];

  /** @param {Map} tab Its session's storage. */
  constructor(town, person, tab = new Map(), user = undefined) {
    Object.assign(this, { town, person, tab, session: this.#storage(tab), local: this.#storage(person.disk) });
    // All loads share one copy of the package here, and a real one would begin with no calls.
    for (const { user, credential } of town.minted) if (user === person.name) running.delete(`meshline/${credential.call}/${credential.party}`);
    person.loads.push(this);
    const newConnection = () => this.connections[this.connections.push(new Connection()) - 1];
    const storage = person.hasOwnStorage ? { getItem: this.local.getItem, setItem: this.local.setItem } : undefined;
    this.room = this.run(() => joinRoom({ newConnection, storage, window: person.window, user }));
    for (const name of ["left", "error", "ending", "ended"]) this.room.on(name, (it) => this.note(`room ${name}`, it));
    this.room.on("call", ({ peer, call }) => {
      const name = this.room.calls.get(peer) === call ? this.#entries.find((it) => it.peer === peer).credential.call : undefined;
      this.names.set(call, name);
      this.note("room call", { peer, call: name });
      for (const event of ["message", "acked", "ending", "ended"]) call.on(event, (it) => this.note(event, { ...it, peer, call: name }));
    });
  }

  #storage(map) {
    return {
      getItem: (key) => map.get(key) ?? null,
      setItem: (key, text) => {
        if (map.isFull) throw new Error("the storage is full");
        if (!this.isGone) map.set(key, text);
      },
      removeItem: (key) => this.isGone || map.delete(key),
      key: (place) => [...map.keys()][place],
      get length() {
        return map.size;
      },
    };
  }

  get openConnections() {
    return this.connections.filter(({ signalingState }) => signalingState !== "closed").length;
  }

  run(act) {
    return this.isGone ? undefined : script.run(this, act);
  }

  note(name, fields) {
    if (this.isGone) return undefined;
    if (process.env.TRACE) console.log(now, `${this.person.name}${this.person.loads.indexOf(this)}`, name, JSON.stringify(fields ?? ""));
    const event = { name, ...fields, at: ++this.town.order, open: this.openConnections, load: this };
    this.events.push(event);
    this.town.onEvent?.(event);
    return event;
  }

  named(name) {
    return this.events.filter((it) => it.name === name);
  }

  update(entries) {
    this.note("is told", { calls: entries.map((it) => it.credential.call) });
    this.run(() => this.room.update((this.#entries = entries)));
  }

  send(peer, body) {
    const call = this.room.calls.get(peer);
    return this.note("sends", { peer, body, call: this.names.get(call), seq: this.run(() => call.send(body)) });
  }

  hangUp() {
    this.note("hangs up");
    this.run(() => this.room.hangUp());
  }

  /** A page that is killed gets no `pagehide`. */
  close(isKilled) {
    this.note(isKilled ? "is killed" : "is unloaded");
    if (!isKilled) this.run(() => this.window.dispatchEvent(new Event("pagehide")));
    this.isGone = this.isOffline = true;
    [this.timers, this.held].forEach((it) => it.clear());
    this.sockets.forEach((it) => it.close());
  }

  step() {
    for (const socket of this.isOffline ? [] : [...this.sockets]) if (socket.readyState === 0) (socket.readyState = 1), this.run(() => socket.onopen?.());
    for (const timer of [...this.timers]) {
      const isDue = timer.at <= now;
      if (isDue) timer.at = now + (timer.everyMs ?? Infinity);
      if (timer.at === Infinity) this.timers.delete(timer);
      if (isDue) this.run(timer.act);
    }
  }
}

/** The relays, and a backend that does what `docs/use/rooms.md` says. */
export class Town {
  calls = new Map();
  members = [];
  entries = [];
  /** Every entry that there has been. */
  minted = [];
  people = [];
  order = 0;
  harm = 0;
  stepMs = 40;
  #clock;

  constructor(seed) {
    seedNoise(seed);
    running.clear();
    Math.random = generator(seed);
    this.random = generator(Math.imul(seed, 0x9e3779b1));
    this.#clock = new World(0);
  }

  /** A person's browser. With `hasOwnStorage` the app gives the room one that lasts, as a phone's does. */
  person(name, options = {}) {
    return this.people[this.people.push({ name, loads: [], disk: new Map(), ...options }) - 1];
  }

  enter(name) {
    for (const member of this.members) this.#mint(member, name);
    this.members.push(name);
  }

  leave(name) {
    this.members = this.members.filter((it) => it !== name);
    this.entries = this.entries.filter(({ user, peer }) => user !== name && peer !== name);
  }

  entriesOf(name) {
    return this.entries.filter(({ user }) => user === name);
  }

  #mint(...users) {
    const [name, world, sockets] = [`c${this.calls.size}`, new World(this.random() * 2 ** 32), new Set()];
    this.calls.set(name, { world, sockets });
    world.pages.forEach((page, place) => {
      const { party } = page;
      page.control = { handle: (message) => [...sockets].forEach((it) => it.party === party && it.readyState === 1 && it.give(message)) };
      const edges = [0, 1].map((index) => ({ name: `london/${index}`, id: { site: 0, index }, address: `127.0.0.1:${index}`, web: `${name}/${party}` }));
      const token = `.${btoa(JSON.stringify({ cell: 0, pages: true, sub: users[place] }))}.`;
      const credential = { ...page.credential, call: name, token, edges, ice: { ufrag: "u", pwd: "p", candidates: [] } };
      for (const list of [this.entries, this.minted]) list.push({ user: users[place], peer: users[1 - place], credential });
    });
  }

  async step() {
    this.#clock.skip(this.stepMs);
    for (const { world } of this.calls.values()) Object.assign(world, { harm: this.harm }).land();
    for (const { loads } of this.people) loads.forEach((load) => load.isGone || load.step());
    await settle();
  }

  async run(ms, isDone = () => false) {
    for (const began = now; now - began < ms && !isDone(); ) await this.step();
  }
}
