// Random calls between Chromium, Firefox and native libwebrtc, with reloads, outages, crashes, drains and expired credentials.
//
// One rule holds throughout: a call has media flowing, or has told its app within 10 s that it has not. After each fault both
// parties are heard again, and after an ending no media leaves.
//
//     SEEDS=FIRST..END test/isolated node --test --test-reporter=spec test/heard.mjs

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Browser } from "./browser.mjs";
import { Fleet, SUBNET, shell } from "./fleet.mjs";
import { Page, Phone } from "./kinds.mjs";
import { until } from "./lab.mjs";

const TOLD_WITHIN_MS = 10_000;
const STACKS = ["chromium", "firefox", "phone"];

/** What a network lets through to the relays. The admin ports are the test's own. ICE on TCP is known by STUN's cookie. */
const NETWORKS = {
  open: "accept",
  "only TURN": "tcp dport 443 @ih,48,32 0x2112a442 drop; tcp dport 443 accept; udp dport 3478 accept; drop",
  none: "drop",
};

/** All pages are on one network, and each phone has its own. */
function connectTo(party, network) {
  const chain = `chain out { type filter hook output priority 0; ip daddr != ${SUBNET}.0/24 accept; tcp dport 9400 accept; ${NETWORKS[network]}; }`;
  (party.host ?? { shell }).shell(`nft 'table inet wall; delete table inet wall; table inet wall { ${chain}; }'`);
}

class History {
  #state;
  #breaches = [];
  /** Each party's descriptions go only to the load that the other had when they were made. */
  #round = Promise.resolve();

  constructor(seed, world) {
    Object.assign(this, world);
    this.#state = Math.imul(seed + 1, 2654435761);
    this.stacks = [STACKS[seed % 3], STACKS[Math.floor(seed / 3) % 3]];
    [this.way, this.network, this.expires] = [this.pick(["messages", "app"]), this.pick(["open", "open", "only TURN"]), this.pick([false, false, true])];
    this.parties = this.stacks.map((stack) => Object.assign(stack === "phone" ? new Phone() : new Page(), { way: this.way, browser: this.browsers[stack] }));
  }

  pick(all) {
    return all[Math.floor(((this.#state = (Math.imul(this.#state, 1664525) + 1013904223) >>> 0) / 2 ** 32) * all.length)];
  }

  async run(t) {
    const credentials = await this.fleet.call("--valid-s", this.expires ? "30" : "3600");
    const expiry = Date.now() + 31_000;
    connectTo({}, this.network);
    this.parties.forEach((party, side) => {
      Object.assign(party, { credential: credentials[side], prepare: () => connectTo(party, this.network) });
      party.on("signal", (signal) => this.#carry(signal, this.parties[1 - side]));
      party.on("event", (event) => this.#note(party, event));
    });
    const judge = setInterval(() => this.#judge(), 100);
    t.after(() => clearInterval(judge));
    await this.#load(this.parties, (it) => it.start({ ...this, test: t }));
    await this.#allHear();
    if (this.expires) await until("the expiry", () => Date.now() > expiry);
    for (let count = 0; count < 3; count++) {
      const [name, side] = [this.pick(["reload", "reload", "outage", "crash", "drain"]), this.pick([0, 1])];
      t.diagnostic(`${name} at ${this.stacks[side]} ${"ab"[side]}`);
      await this[name](this.parties[side]);
      await this.#allHear();
    }
    await this.#hangUp(this.pick([this.parties, this.parties.toReversed()]));
    assert.deepEqual(this.#breaches, []);
  }

  /** With the app's signalling both parties join again. */
  reload(party) {
    return this.#load(this.way === "app" ? this.parties : [party], (it) => it.reload());
  }

  async outage(party) {
    connectTo(party, "none");
    await sleep(this.pick([3000, 13_000, 20_000]));
    connectTo(party, this.network);
  }

  async crash(party) {
    await this.fleet.kill(party.latest.edge);
    await sleep(2000);
    await this.#allHear();
    await this.fleet.recover();
  }

  async drain(party) {
    const { edge } = party.latest;
    await this.fleet.drain(edge);
    await until("a move from the drained relay", () => party.latest.edge !== edge, 90_000).finally(() => this.fleet.drain(edge, false));
  }

  #load(parties, load) {
    parties.forEach((it) => (it.believes = undefined));
    return (this.#round = this.#post = Promise.all(parties.map(load)));
  }

  #post = Promise.resolve();

  #carry(signal, to) {
    const round = this.#round;
    this.#post = this.#post.then(() => round === this.#round && to.take(signal)).catch(() => {});
  }

  /** An app believes that media flows from `admitted` or `restored` on, until it is told otherwise. */
  #note(party, { name }) {
    if (name === "restored" || (name === "admitted" && party.believes === undefined)) party.believes = performance.now();
    else if (["interrupted", "refused", "ending", "ended"].includes(name)) party.believes = false;
  }

  #judge() {
    for (const party of this.parties.filter(({ believes }) => believes)) {
      if (performance.now() - Math.max(party.believes, party.times.at(-1) ?? 0) < TOLD_WITHIN_MS) continue;
      this.#breaches.push(`${party.credential.party} has had no audio for 10 s, and was not told: ${JSON.stringify(party.events.slice(-4))}`);
      party.believes = false;
    }
  }

  async #allHear() {
    const goals = this.parties.map(({ packets }) => packets + 50);
    const isLost = () => this.way === "app" && this.parties.some(({ events }) => events.at(-1)?.reason === "lost");
    const words = () => this.parties.map(({ events, latest, packets }, side) => JSON.stringify([packets > goals[side], latest, events.slice(-6)])).join("\n");
    await until("audio both ways", () => isLost() || this.parties.every(({ packets }, side) => packets > goals[side])).catch(() => assert.fail(`not heard:\n${words()}`));
    if (!isLost()) return;
    this.parties.forEach((it) => (it.events = []));
    await this.reload();
    await this.#allHear();
  }

  async #hangUp([leaver, other]) {
    leaver.believes = false;
    await leaver.ask("hangUp");
    await sleep(2000);
    const { packets } = other;
    await sleep(1000);
    assert.equal(other.packets, packets, "media leaves after a hang-up");
  }
}

test("a party is heard, or is told that it is not", async (suite) => {
  const args = ["--ignore-certificate-errors", `--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*, EXCLUDE ${SUBNET}.*`];
  const [fleet, chromium, firefox] = await Promise.all([Fleet.start(suite), Browser.start(suite, "chromium", { args }), Browser.start(suite, "firefox")]);
  const [first, end] = (process.env.SEEDS ?? "0..9").split("..").map(Number);
  for (let seed = first; seed < end; seed++) {
    const history = new History(seed, { fleet, browsers: { chromium, firefox } });
    const { stacks, way, network, expires } = history;
    await suite.test(`seed ${seed}: ${stacks.join(" calls ")}, by ${way}, ${network}${expires ? ", expired" : ""}`, (t) => fleet.recover().then(() => history.run(t)));
  }
});
