// Whole pages without media in the world of `world.mjs`: a browser's sockets, locks and connections, and its tabs.

import { afterEach } from "node:test";
import { join } from "../src/index.js";
import { World, settle } from "./world.mjs";

const EDGES = [0, 1, 2].map((index) => ({ name: `london/${index}`, id: { site: 0, index }, address: `127.0.0.1:${index}` }));

/** An open connection is read on a real timer, which would keep the process alive. */
export const connections = [];
afterEach(() => connections.splice(0).forEach((it) => it.close()));

/** A connection that never negotiates. */
class Connection extends EventTarget {
  signalingState = "stable";
  localDescription = { type: "offer", sdp: "v=0\r\n" };
  getConfiguration = () => ({});
  getSenders = () => [];
  addTrack() {}
  transceivers = [];
  getTransceivers = () => this.transceivers;
  addTransceiver = (kind) => this.transceivers.push(kind);
  getStats = () => new Promise((resolve) => (this.answer = resolve));
  createOffer = async () => this.localDescription;
  async setLocalDescription() {}
  async setRemoteDescription() {}
  close = () => (this.signalingState = "closed");

  /** Gives the page one reading. */
  async report(stats) {
    while (!this.answer && this.signalingState !== "closed") await new Promise((resolve) => setTimeout(resolve, 10));
    this.answer = this.answer?.(stats);
    await settle();
  }
}

/** @type {Map<string, {tab: Tab, edge: number}>} By URL. */
export const routes = new Map();

globalThis.WebSocket = class {
  static OPEN = 1;
  readyState = 0;

  constructor(url) {
    const [route, all] = url.split("?");
    const proofs = new URLSearchParams(all);
    const load = proofs.get("load");
    proofs.delete("load");
    Object.assign(this, routes.get(route), { query: `${proofs}` || undefined, load });
    this.tab.sockets.add(this);
  }

  get status() {
    return { type: "status", ...this.tab.status(this.edge, this) };
  }

  send(text) {
    const message = text.startsWith("{") && JSON.parse(text);
    if (this.tab.isOffline) return;
    if (this.tab.isUnwelcome) this.onclose?.({ code: 1008 });
    else if (message.type === "status") queueMicrotask(() => this.give(this.status));
    else if (message && !this.status.is_cut_off) this.tab.page.send(message);
  }

  give(message) {
    if (this.tab.isOffline) return;
    running = this.tab;
    this.onmessage?.({ data: JSON.stringify(message) });
  }

  close() {
    this.tab.sockets.delete(this);
  }
};

/** The Web Locks of one browser. A tab's go when another load takes its page, or that is away. */
export const locks = new Set();
/** @type {Tab} The one that is being told its status. */
let running;
afterEach(() => locks.clear());
Object.defineProperty(globalThis, "navigator", {
  value: {
    locks: {
      async request(name, _, hold) {
        const lock = { name, tab: running };
        locks.add(lock);
        await hold();
        locks.delete(lock);
      },
      query: async () => ({ held: [...locks].filter(({ tab }) => tab.isOpen()) }),
    },
  },
});

/** One load of a page, which takes the place of the world's `page`. Edges tell it its `status`. */
export class Tab {
  sockets = new Set();
  events = [];
  window = new EventTarget();

  constructor(page, status = () => ({}), storage = new Map()) {
    Object.assign(this, { page, status, storage });
    const edges = EDGES.map((it, edge) => (routes.set(`${routes.size}`, { tab: this, edge }), { ...it, web: `${routes.size - 1}` }));
    const token = `.${btoa(JSON.stringify({ cell: 0, pages: true, ...page.claims }))}.`;
    const credential = { ...page.credential, token, edges, ice: { ufrag: "u", pwd: "p", candidates: [] } };
    const timers = { setInterval, clearInterval, addEventListener: globalThis.addEventListener };
    globalThis.addEventListener = (...listener) => this.window.addEventListener(...listener);
    let tick;
    globalThis.setInterval = (it) => void (tick = it);
    connections.push(new Connection());
    try {
      this.call = join(credential, connections.at(-1), {
        storage: { getItem: storage.get.bind(storage), setItem: storage.set.bind(storage) },
        window: page.window,
      });
    } finally {
      Object.assign(globalThis, timers);
    }
    this.listen();
    for (const name of ["refused", "error", "ended"]) this.call.on(name, (it) => this.events.push({ name, ...it }));
    this.call.on("ending", ({ reason }) => (this.ending = reason));
    page.isAway = false;
    page.tab = this;
    this.isOpen = () => page.tab === this && !page.isAway;
    page.control = {
      tick: () => {
        const sockets = this.isOffline ? [] : this.sockets;
        for (const socket of sockets) if (socket.readyState++ === 0) socket.onopen?.();
        sockets.forEach((socket) => (socket.readyState = 1));
        if (!this.ended) tick();
      },
      handle: (message) => [...this.sockets].find(({ status }) => !status.is_cut_off)?.give(message),
    };
  }

  listen() {
    this.deafen = this.call.on("message", (it) => this.events.push({ name: "message", ...it }));
  }

  get bodies() {
    return this.events.filter(({ name }) => name === "message").map(({ body }) => body);
  }

  get ended() {
    return this.events.find(({ name }) => name === "ended");
  }

  get refusal() {
    return this.events.find(({ name }) => name === "refused")?.reason;
  }
}

export function empty(claims = {}) {
  const world = Object.assign(new World(1), { harm: 0, assurance: claims.one_file ? "one_copy" : "replicated" });
  world.pages.forEach((page) => Object.assign(page, { isAway: true, claims }));
  return [world, ...world.pages];
}

export const [EXPIRED, ADMITTED] = [() => ({ is_expired: true }), () => ({ is_admitted: true })];

export const MAILBOXES = { "a cell": {}, "one file": { one_file: true } };

/** Another tab of the party of `page`, which lives on. */
export const beside = (world, page, status, storage, claims = page.claims) =>
  new Tab(Object.assign(world.copy({ ...page, storage: new Map() }), { claims, window: page.window }), status, storage);
