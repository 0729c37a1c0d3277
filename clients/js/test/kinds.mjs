// The kinds of party, each on a real stack, and the backend that carries their descriptions.
/* global meshline, party, say -- of the page */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { EventEmitter, once } from "node:events";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { descriptionFor } from "../src/index.js";
import { Host, SUBNET } from "./fleet.mjs";
import { until } from "./lab.mjs";
import { startParty } from "./party.mjs";

const path = (relative) => fileURLToPath(new URL(relative, import.meta.url));

/** What a party has said. Each kind adds `start`, and `ask` for what `party.mjs` can be asked. */
class Party extends EventEmitter {
  events = [];
  packets = 0;
  /** When audio was counted, and the last count's way. */
  times = [];
  latest = {};

  note({ signal, event, got, count = 1, ...way }) {
    if (signal) this.emit("signal", signal);
    if (event) this.events.push(event), this.emit("event", event);
    if (got !== "audio") return;
    this.times.push(performance.now());
    [this.packets, this.latest] = [this.packets + count, way];
  }

  event(name) {
    return until(`\`${name}\``, () => this.events.find((it) => it.name === name));
  }

  get errors() {
    return this.events.filter(({ name }) => ["error", "refused"].includes(name));
  }

  async hears() {
    const goal = this.packets + 25;
    await until(`audio at ${this.credential.party}`, () => this.packets > goal).catch((error) => assert.fail(`${error.message}: ${JSON.stringify(this.events)}`));
  }

  async edge() {
    return this.latest.edge;
  }

  /** The longest time without audio since a moment. It is too long by up to a reading of the statistics, which is 75 ms. */
  gapSince(from) {
    const times = [this.times.findLast((at) => at < from) ?? from, ...this.times.filter((at) => at >= from)];
    return Math.round(Math.max(...times.slice(1).map((at, place) => at - times[place])));
  }
}

export class Page extends Party {
  way = "app";

  async start({ test, browser }) {
    const page = (this.page = await (this.browser ?? browser).open());
    test.after(() => page.close());
    await page.exposeFunction("say", (it) => this.note(it));
    await this.#join(page);
  }

  async reload() {
    await this.page.reload();
    await this.#join(this.page);
  }

  async #join(page) {
    await page.evaluate(`window.startParty = ${startParty}`);
    await page.evaluate(async (settings) => {
      const stream = await navigator.mediaDevices.getUserMedia({ audio: { echoCancellation: false, noiseSuppression: false, autoGainControl: false } });
      const connect = (configuration) => {
        const peer = new RTCPeerConnection(configuration);
        peer.addTrack(stream.getTracks()[0], stream);
        return peer;
      };
      window.party = await window.startParty(settings, { meshline, connect, say });
    }, { way: this.way, credential: this.credential });
    this.ask = (order, value) => page.evaluate((order, value) => party[order](value), order, value);
  }

  take(signal) {
    return this.ask("handle", signal);
  }
}

/** An app that knows nothing of Meshline. Its backend edits what it is sent, and passes on no candidates. */
export class TurnUser extends Page {
  way = "turn";

  take(signal) {
    return signal.sdp && super.take(descriptionFor(this.credential, signal));
  }
}

export class Phone extends Party {
  way = "app";
  hasCellular = false;

  async start({ test }) {
    this.host = await Host.start(test);
    this.wifi = this.host.attach("wlan0", 1);
    if (this.hasCellular) this.findCellular();
    this.prepare?.();
    await this.reload();
  }

  /** Starts its app anew. */
  async reload() {
    this.child?.kill("SIGKILL");
    const words = [process.execPath, path("phone.mjs"), JSON.stringify({ way: this.way, credential: this.credential })];
    const child = (this.child = this.host.spawn(words, { stdio: ["ignore", "inherit", "inherit", "ipc"] }));
    child.on("message", (it) => child.killed || (it.id === undefined ? this.note(it) : this.emit(`answer ${it.id}`, it.answer)));
    const answer = async (id) => (await once(this, `answer ${id}`, { signal: AbortSignal.timeout(45_000) }))[0];
    let asked = 0;
    this.ask = (order, value) => (child.send({ id: ++asked, order, value }), answer(asked));
    await answer(0);
  }

  findCellular() {
    this.cellular = this.host.attach("wwan0", 2);
  }

  take(signal) {
    return this.ask("handle", signal);
  }
}

/** pion, behind the sidecar. */
export class Server extends Party {
  async start({ test, fleet }) {
    const url = `${fleet.sidecar}/v1/parties/${this.credential.call}${this.credential.party}`;
    this.sidecar = async (method, body) => (await fetch(url, { method, body: JSON.stringify(body) })).json();
    this.lent = await this.sidecar("PUT", { credential: this.credential });
    const options = JSON.stringify({ offers: this.credential.party === "a", kinds: ["audio"] });
    this.process = spawn(path("../../../target/tools/pion-party"), [options], { stdio: ["pipe", "pipe", "inherit"] });
    test.after(() => (this.process.kill("SIGKILL"), fetch(url, { method: "DELETE" })));
    createInterface(this.process.stdout).on("line", async (line) => {
      const said = JSON.parse(line);
      // It also has the addresses of the phones' gateways, which go with their networks.
      const description = said.sdp?.replace(/^a=candidate:.*\r\n/gm, (it) => (it.includes(` ${SUBNET}.1 `) ? it : ""));
      if (description) await this.sidecar("PUT", { description });
      this.note(said.sdp ? { signal: said } : said);
    });
    this.ask = async () => (await this.sidecar("GET")).standbys > 0;
  }

  take(signal) {
    if (signal.sdp) this.process.stdin.write(`${JSON.stringify(descriptionFor(this.lent, signal))}\n`);
  }

  async edge() {
    return (await this.sidecar("GET")).edge?.split(":")[0];
  }
}

/** Mints a call, and only then finds out who the two `parties` are. */
export async function place(world, parties) {
  const credentials = await world.fleet.call(...(parties[0].terms ?? []));
  parties.forEach((party, side) => (party.credential = credentials[side]));
  const started = parties.map((party) => party.start(world));
  for (const [side, party] of parties.entries()) {
    let post = started[1 - side];
    party.on("signal", (signal) => (post = post.then(() => parties[1 - side].take(signal))));
  }
  await Promise.all(started);
  return parties;
}
