// When `join` turns to TURN, and when it says that it reaches no edge. The connection and the edges are fakes, and time is virtual.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as turn } from "node:timers/promises";
import { descriptionFor, join } from "../src/index.js";

const STEP_MS = 20;

let now = 0;
performance.now = () => now;

const edges = [{ name: "london/0", id: { site: 0, index: 0 }, address: "192.0.2.1:7400", web: "wss://london-0.example.com" }];
const ice = { ufrag: "u", pwd: "p", candidates: ["candidate:1 1 udp 1 192.0.2.1 7400 typ host"] };
const FLOATING = ["candidate:1 1 udp 1 192.0.2.101 7400 typ host"];
const TURN = [{ urls: ["turns:london-0.example.com:443?transport=tcp"], username: "1f:ada", credential: "secret" }];
const OFFER = { type: "offer", sdp: "a=ice-ufrag:theirs\r\na=ice-pwd:theirs\r\na=mid:0\r\na=candidate:9 1 udp 1 10.0.0.1 1 typ host\r\n" };

/** It has only what React Native's has. Its checks are answered while the `network` lets them through. */
class Connection extends EventTarget {
  signalingState = "stable";
  /** The servers that it was given, and those that it has gathered from. */
  servers = [];
  gathered = [];
  #answers = 0;
  getSenders = () => [];
  getTransceivers = () => [];
  addIceCandidate = async () => {};
  setConfiguration = ({ iceServers }) => (this.servers = iceServers);
  setRemoteDescription = async (description) => (this.remoteDescription = description);
  setLocalDescription = async () => ((this.localDescription = { type: "answer", sdp: "" }), (this.gathered = this.servers));
  close() {}

  async getStats() {
    const isOpen = this.network === "open" || (this.network === "only TURN" && this.gathered.length > 0);
    if (isOpen && this.localDescription) this.#answers++;
    return [{ type: "candidate-pair", id: "pair", responsesReceived: this.#answers }];
  }
}

function start(t, network, iceServers = TURN, candidates = ice.candidates) {
  t.mock.timers.enable({ apis: ["setTimeout", "setInterval"] });
  const [peer, errors] = [Object.assign(new Connection(), { network }), []];
  globalThis.WebSocket = class {
    static OPEN = 1;
    constructor() {
      if (peer.network !== "shut") queueMicrotask(() => ((this.readyState = 1), this.onopen?.()));
    }
    send(text) {
      const give = (message) => queueMicrotask(() => this.onmessage?.({ data: JSON.stringify(message) }));
      if (peer.network === "relays that start") return queueMicrotask(() => this.onclose?.({ code: 1013 }));
      give({ type: "status", ...peer.status });
      if (peer.login && text.includes(TURN[0].username)) give({ type: "turn_login", ...peer.login }), (peer.login = undefined);
    }
    close() {}
  };
  const call = join({ party: "b", token: "", edges, ice: { ...ice, candidates }, iceServers }, peer, { sendDescription() {} });
  call.on("error", (error) => errors.push(error));
  t.after(() => call.hangUp());
  const run = async (ms) => {
    for (const end = now + ms; now < end; await turn()) (now += STEP_MS), t.mock.timers.tick(STEP_MS);
  };
  return { peer, call, errors, run };
}

test("a party that rings for long, and then reaches its edge, takes no allocation and gets no error", async (t) => {
  const { peer, call, errors, run } = start(t, "open");
  await run(30_000);
  call.handle(OFFER);
  await run(30_000);
  assert.deepEqual([peer.servers, errors], [[], []]);
});

test("a party that reaches only TURN gathers from it within 2 s, and gets no error", async (t) => {
  const { peer, call, errors, run } = start(t, "only TURN");
  call.handle(OFFER);
  await run(2000);
  assert.deepEqual(peer.gathered, TURN);
  await run(30_000);
  assert.deepEqual([peer.servers, errors], [TURN, []]);
});

test("a party that moves to such a network does the same", async (t) => {
  const { peer, call, errors, run } = start(t, "open");
  call.handle(OFFER);
  await run(5000);
  peer.network = "only TURN";
  call.networkChanged();
  await run(2000);
  assert.deepEqual([peer.gathered, errors], [TURN, []]);
});

test("a restart with TURN is given time to reach the pairs that are checked last", async (t) => {
  const { peer, call, run } = start(t, "only sockets");
  call.handle(OFFER);
  await run(2000);
  const described = peer.remoteDescription;
  peer.iceConnectionState = "disconnected";
  await run(5000);
  assert.equal(peer.remoteDescription, described);
  await run(1000);
  assert.notEqual(peer.remoteDescription, described);
});

test("a party that has no way in begins its checks anew before libwebrtc has given them up", async (t) => {
  const { peer, call, run } = start(t, "shut");
  peer.iceConnectionState = "checking";
  await run(30_000);
  call.handle(OFFER);
  await run(2000);
  for (let round = 0; round < 4; round++) {
    const described = peer.remoteDescription;
    await run(round === 0 ? 10_000 : 0);
    assert.equal(peer.remoteDescription, described, "a slow way in has its time");
    await run(round === 0 ? 3000 : 14_000);
    assert.notEqual(peer.remoteDescription, described);
  }
  [peer.network, peer.iceConnectionState] = ["open", "connected"];
  const described = peer.remoteDescription;
  await run(30_000);
  assert.equal(peer.remoteDescription, described);
});

for (const [network, servers, why] of [["shut", TURN, /WebSockets/], ["relays that start", TURN, /WebSockets/], ["only sockets", TURN, /or TURN/], ["only TURN", [], /has no `iceServers`/]]) {
  test(`a party is told once, within 5 s, if its network is "${network}" and it has ${servers.length} servers`, async (t) => {
    const { call, errors, run } = start(t, network, servers);
    if (network !== "shut") call.handle(OFFER);
    await run(4900);
    assert.match(errors[0].message, why);
    await run(60_000);
    assert.deepEqual(errors.map(({ code }) => code), ["unreachable"]);
  });
}

test("a party is told once, within 5 s, if its edges answer and can start no call", async (t) => {
  const { peer, call, errors, run } = start(t, "open");
  peer.status = { is_cut_off: true };
  call.handle(OFFER);
  await run(4900);
  assert.match(errors[0].message, /no edge can start a call/);
  await run(60_000);
  assert.deepEqual(errors.map(({ code }) => code), ["unreachable"]);
});

test("an admitted call whose connection does not come up is `interrupted` within 10 s, until it does", async (t) => {
  const { peer, call, run } = start(t, "open");
  const events = [];
  for (const name of ["admitted", "interrupted", "restored"]) call.on(name, () => events.push(name));
  const stats = peer.getStats.bind(peer);
  const way = [{ type: "candidate-pair", selected: true, remoteCandidateId: "edge" }, { id: "edge", address: "192.0.2.1", port: 7400 }];
  Object.assign(peer, { connectionState: "connecting", status: { is_admitted: true, route: {} }, getStats: async () => [...(await stats()), ...way] });
  call.handle(OFFER);
  await run(9900);
  assert.deepEqual(events, ["admitted", "interrupted"]);
  peer.connectionState = "connected";
  await run(200);
  assert.deepEqual(events, ["admitted", "interrupted", "restored"]);
});

test("a login that an edge has renewed replaces the credential's, before the turn to TURN and after it", async (t) => {
  const { peer, call, run } = start(t, "only sockets");
  const renewed = (username) => [{ ...TURN[0], ...(peer.login = { username, credential: "later" }) }];
  const first = renewed("1f..2:ada");
  call.handle(OFFER);
  await run(2000);
  assert.deepEqual(peer.gathered, first);
  const second = renewed("1f..3:ada");
  await run(200);
  assert.deepEqual(peer.gathered, second);
});

test("a party that has stood still does not blame its network", async (t) => {
  const { peer, errors, run } = start(t, "shut");
  now += 20_000;
  peer.network = "open";
  await run(10_000);
  assert.deepEqual(errors, []);
});

test("a trickled candidate is ignored, and what is no description gives an error and harms nothing", async (t) => {
  const { peer, call, errors, run } = start(t, "open");
  for (const it of [{ candidate: "" }, null, { type: "offer" }, "text", OFFER]) call.handle(it);
  await run(100);
  assert.deepEqual([errors.length, peer.localDescription.type], [2, "answer"]);
});

test("a description is edited for a party without the package", () => {
  assert.deepEqual(descriptionFor({ ice }, OFFER), { type: "offer", sdp: `a=ice-ufrag:u\r\na=ice-pwd:p\r\na=mid:0\r\na=${ice.candidates[0]}\r\n` });
});

test("a party with the package checks its edge's own address, though its credential has a floating one", async (t) => {
  const { peer, call, run } = start(t, "open", TURN, FLOATING);
  call.handle(OFFER);
  await run(100);
  assert.deepEqual(peer.remoteDescription.sdp.match(/udp \d+ \S+ \d+/g), ["udp 2130706431 192.0.2.1 7400"]);
});

test("a party without the package gets the floating address, though its credential is for pages", () => {
  const { sdp } = descriptionFor({ ice, floating_candidates: FLOATING }, OFFER);
  assert.deepEqual(sdp.match(/candidate:.*/g), FLOATING);
});

test("a backend has Firefox control ICE, and no other browser", () => {
  const offer = { type: "offer", sdp: `t=0 0\r\n${OFFER.sdp}` };
  const agents = ["Mozilla/5.0 Gecko/20100101 Firefox/140.0", "Mozilla/5.0 Chrome/140.0.0.0 Safari/537.36", undefined];
  assert.deepEqual(agents.map((it) => descriptionFor({ ice }, offer, it).sdp.includes("a=ice-lite")), [true, false, false]);
});
