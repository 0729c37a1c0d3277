// When `joinServer` restarts ICE in Firefox, while the server sends no audio. The connection and the edges are fakes, and time is virtual.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as turn } from "node:timers/promises";

Object.defineProperty(globalThis, "navigator", { value: { userAgent: "Firefox/153.0" } });
const { joinServer } = await import("../src/index.js");

const STEP_MS = 20;

let now = 0;
performance.now = () => now;

const edges = [0, 1, 2].map((index) => ({ name: `london/${index}`, id: { site: 0, index }, address: `192.0.2.1:${index}`, web: `${index}` }));
const candidates = edges.map((_, index) => `candidate:${index} 1 udp 1 192.0.2.1 ${index} typ host`);
const SDP = "a=ice-ufrag:own\r\na=mid:0\r\n";

/** Each new remote ufrag gives it a new port, and the first candidate as its edge. */
class Connection extends EventTarget {
  signalingState = "stable";
  port = 0;
  packetMs = 20;
  getSenders = () => [{ track: {} }];
  getTransceivers = () => [{}];
  createOffer = async () => ({ type: "offer", sdp: SDP });
  close = () => (this.signalingState = "closed");

  async setLocalDescription(description = { type: "answer", sdp: SDP }) {
    [this.localDescription, this.signalingState] = [description, description.type === "offer" ? "have-local-offer" : "stable"];
  }

  async setRemoteDescription(description) {
    if (this.signalingState === "closed") throw new Error("it is closed");
    const [, ufrag] = description.sdp.match(/ufrag:(\S+)/);
    if (ufrag !== this.ufrag) Object.assign(this, { ufrag, port: this.port + 1, edge: Number(description.sdp.match(/candidate:(\d)/)[1]) });
    this.remoteDescription = this.currentRemoteDescription = description;
    this.signalingState = description.type === "offer" ? "have-remote-offer" : "stable";
  }

  getStats = async () => [
    { type: "outbound-rtp", id: "audio", packetsSent: Math.floor(now / this.packetMs), timestamp: now },
    ...(this.hearsAudio ? [{ type: "inbound-rtp", id: "voice", kind: "audio", packetsReceived: now / 20, lastPacketReceivedTimestamp: now, timestamp: now }] : []),
    { type: "candidate-pair", selected: true, localCandidateId: "own", remoteCandidateId: "edge" },
    { id: "own", port: this.port },
    { id: "edge", address: "192.0.2.1", port: this.edge },
  ];
}

/** Party B of a call that has begun. Its edges add `status(edge)` to what a sound one says. */
async function connect(t) {
  t.mock.timers.enable({ apis: ["setTimeout", "setInterval"] });
  const [peer, window, sockets] = [new Connection(), new EventTarget(), new Map()];
  const page = { peer, window, sockets, sent: [], dead: new Set(), status: () => ({}), carry() {} };
  globalThis.addEventListener = window.addEventListener.bind(window);
  globalThis.WebSocket = class {
    static OPEN = 1;
    constructor(url) {
      this.url = url;
      sockets.set((this.edge = parseInt(url)), this);
      if (!page.dead.has(this.edge)) queueMicrotask(() => ((this.readyState = 1), this.onopen?.()));
    }
    send(text) {
      const status = { type: "status", is_admitted: true, is_heard: peer.edge === this.edge, ...page.status(this.edge) };
      if (text) queueMicrotask(() => this.onmessage?.({ data: JSON.stringify(status) }));
    }
    close() {}
  };
  page.run = async (ms) => {
    for (const end = now + ms; now < end; await turn()) (now += STEP_MS), t.mock.timers.tick(STEP_MS);
  };
  page.kill = (edge) => (page.dead.add(edge), sockets.get(edge).onclose({}));
  const credential = { party: "b", token: "", edges, ice: { ufrag: "u", pwd: "p", candidates } };
  page.call = joinServer(credential, peer, ({ type }) => (page.sent.push(type), page.carry()));
  page.call.handle({ type: "offer", sdp: SDP });
  t.after(peer.close);
  await page.run(3000);
  assert.deepEqual([peer.edge, peer.port], [0, 1]);
  return page;
}

test("a page leaves an edge that is cut off, and does not return while that lasts", async (t) => {
  const page = Object.assign(await connect(t), { status: (edge) => ({ is_cut_off: edge === 0 }) });
  await page.run(200);
  assert.equal(page.peer.edge, 1);
  await page.run(30_000);
  assert.deepEqual([page.peer.edge, page.peer.port], [1, 2]);
});

test("a page stops moving if every edge is cut off, and goes to the first that is not", async (t) => {
  const page = Object.assign(await connect(t), { status: () => ({ is_cut_off: true }) });
  await page.run(3000);
  const { port, edge } = page.peer;
  await page.run(30_000);
  assert.equal(page.peer.port, port);
  page.status = (it) => ({ is_cut_off: it === edge });
  await page.run(1200);
  assert.notEqual(page.peer.edge, edge);
});

test("a page leaves an edge that dies at any moment after a restart", async (suite) => {
  for (const afterMs of [0, 20, 60, 200, 1500]) {
    await suite.test(`${afterMs} ms`, async (t) => {
      const { peer, kill, run } = await connect(t);
      kill(0);
      await run(afterMs);
      kill(1);
      await run(200);
      assert.equal(peer.edge, 2);
    });
  }
});

test("a page restarts ICE when its edge no longer hears it", async (t) => {
  const page = await connect(t);
  page.status = () => ({ is_heard: page.peer.port > 1 });
  await page.run(700);
  assert.equal(page.peer.port, 2);
  await page.run(10_000);
  assert.equal(page.peer.port, 2);
});

test("a page that sends too seldom to be heard restarts nothing", async (t) => {
  const page = await connect(t);
  [page.peer.packetMs, page.status] = [400, () => ({ is_heard: false })];
  await page.run(10_000);
  assert.equal(page.peer.port, 1);
});

test("a page restarts ICE on `online`", async (t) => {
  const { peer, window, run } = await connect(t);
  window.dispatchEvent(new Event("online"));
  await run(40);
  assert.equal(peer.port, 2);
});

test("an offer that the app fails to carry holds up no failover, and is given again until it is carried", async (t) => {
  const page = Object.assign(await connect(t), { carry: () => Promise.reject(new Error("503")) });
  page.peer.dispatchEvent(new Event("negotiationneeded"));
  await page.run(1500);
  page.kill(0);
  await page.run(40);
  assert.equal(page.peer.edge, 1);
  page.carry = () => {};
  await page.run(60_000);
  assert.deepEqual(page.sent, ["answer", "offer", "offer", "offer"]);
});

test("an answer that the app fails to carry is given again, before the offer that follows it", async (t) => {
  const page = await connect(t);
  page.carry = () => ((page.carry = () => {}), Promise.reject(new Error("503")));
  page.call.handle({ type: "offer", sdp: SDP });
  page.peer.dispatchEvent(new Event("negotiationneeded"));
  await page.run(5000);
  assert.deepEqual(page.sent, ["answer", "answer", "answer", "offer"]);
});

test("a withdrawn offer that is never answered keeps party B from no later exchange", async (t) => {
  const page = await connect(t);
  page.peer.dispatchEvent(new Event("negotiationneeded"));
  await page.run(100);
  page.kill(0);
  await page.run(100);
  page.call.handle({ type: "offer", sdp: SDP });
  page.peer.dispatchEvent(new Event("negotiationneeded"));
  await page.run(100);
  assert.deepEqual(page.sent, ["answer", "offer", "answer", "offer"]);
});

test("a page gives way to a later load, but not to an earlier one or to a late socket of its own", async (t) => {
  const [{ call, peer, sockets, run }, endings] = [await connect(t), []];
  call.on("ended", ({ reason }) => endings.push(reason));
  const [, own] = sockets.get(peer.edge).url.match(/load=(\w+)/);
  for (const reason of ["earlier.600000", `${own}.0`, "later.0"]) {
    assert.deepEqual(endings, []);
    sockets.get(peer.edge).onclose({ code: 4002, reason });
    await run(3100);
  }
  assert.deepEqual([endings, peer.signalingState], [["superseded"], "closed"]);
});

test("a page leaves a paused edge though another, which it checked in a restart, sends it audio", async (t) => {
  const { peer, window, sockets, run } = await connect(t);
  peer.hearsAudio = true;
  window.dispatchEvent(new Event("online"));
  await run(5000);
  sockets.get(0).send = () => {};
  await run(600);
  assert.equal(peer.edge, 1);
});

test("a page that waits for a handshake finds its party's edge, though it had no socket there", async (t) => {
  const page = await connect(t);
  // By then `joinServer` no longer seeks an earlier load at every edge.
  await page.run(30_000);
  Object.assign(page.peer, { connectionState: "connecting", iceConnectionState: "connected" });
  page.status = (edge) => ({ route: edge === 2 ? { edge: "london/2" } : undefined });
  await page.run(800);
  assert.equal(page.peer.edge, 2);
});
