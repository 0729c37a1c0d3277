// What a page does in Firefox, which must move itself. The connections are fakes, and time is virtual.

import assert from "node:assert/strict";
import { test } from "node:test";

Object.defineProperty(globalThis, "navigator", { value: { userAgent: "Firefox/153.0" } });
const { Arrivals } = await import("../src/arrivals.js");
const { Failover } = await import("../src/failover.js");
const { Reach } = await import("../src/reach.js");
const { failOverTurn, join } = await import("../src/index.js");

let now = 0;
performance.now = () => now;

/** It never opens. */
globalThis.WebSocket = class {
  static OPEN = 1;
  close() {}
};

const edges = [1, 2, 3].map((index) => ({ name: `london/${index}`, id: { site: 0, index }, address: `192.0.2.${index}:7000`, web: "ws:" }));
const token = `.${btoa(JSON.stringify({ pages: true }))}.`;
const credential = { call: "test", party: "a", secret: "00".repeat(32), token, edges, ice: { ufrag: "u", pwd: "p", candidates: [] } };

class Connection extends EventTarget {
  signalingState = "stable";
  getConfiguration = () => ({});
  getSenders = () => [];
  getTransceivers = () => [{}];
  addTrack() {}
  addTransceiver() {}
  getStats = () => new Promise(() => {});
  close = () => (this.signalingState = "closed");

  become(state) {
    this.iceConnectionState = this.connectionState = state;
    this.dispatchEvent(new Event("iceconnectionstatechange"));
  }
}

test("a connection whose ICE has failed is replaced once it has a path again, and no other is", (t) => {
  const connections = [];
  const newConnection = () => connections[connections.push(new Connection()) - 1];
  t.after(() => connections.forEach((it) => it.close()));
  const timers = t.mock.method(globalThis, "setInterval", () => {});
  join(credential, newConnection(), { newConnection, storage: { getItem() {}, setItem() {} } });
  const [tick] = timers.mock.calls[0].arguments;
  const countAfter = (...states) => (states.forEach((state) => connections.at(-1).become(state)), tick(), connections.length);
  assert.equal(countAfter("connected", "disconnected", "checking", "connected"), 1);
  assert.equal(countAfter("failed", "checking"), 1);
  assert.equal(countAfter("connected"), 2);
  assert.equal(countAfter("connected"), 2);
});

test("with the app's signalling such a connection ends the call, so that the app joins again", (t) => {
  const [peer, endings] = [new Connection(), []];
  t.after(() => peer.close());
  peer.createOffer = () => new Promise(() => {});
  const timers = t.mock.method(globalThis, "setInterval", () => {});
  join(credential, peer, { sendDescription() {} }).on("ended", ({ reason }) => endings.push(reason));
  const [tick] = timers.mock.calls[0].arguments;
  const after = (...states) => (states.forEach((state) => peer.become(state)), tick(), (now += 1000), tick(), [peer.signalingState, ...endings]);
  assert.deepEqual(after("connected", "disconnected", "checking", "connected"), ["stable"]);
  assert.deepEqual(after("failed", "checking", "connected"), ["closed", "lost"]);
});

/** A `Failover`, its restarts, and what gives it a reading of a pair from a local `port` on which audio last came `silenceMs` ago. */
function watched() {
  const [peer, restarts] = [new Connection(), []];
  const failover = new Failover(peer, credential, { restartAlone: (it) => restarts.push(it) });
  const read = (port, silenceMs) => {
    now += 60;
    const stats = [
      { type: "candidate-pair", selected: true, localCandidateId: "own", remoteCandidateId: "edge" },
      { id: "own", port },
      { id: "edge", address: "192.0.2.1", port: 7000 },
      { type: "inbound-rtp", kind: "audio", packetsReceived: now, timestamp: now, lastPacketReceivedTimestamp: now - silenceMs },
    ];
    failover.review(new Arrivals().read(peer, stats.reverse()), stats, edges, 0);
  };
  return { peer, failover, restarts, read };
}

test("an edge can be left as soon as audio has come by the pair of the last restart, and not before", () => {
  const { failover, read } = watched();
  read(1, 0);
  failover.restart();
  for (const [port, silenceMs] of [[1, 0], [1, 0], [2, 60], [2, 120]]) {
    read(port, silenceMs);
    assert.equal(failover.leave(edges), false);
  }
  read(2, 0);
  assert.deepEqual([failover.leave(edges), failover.leave(edges)], [true, false]);
});

test("ICE that finds no edge is restarted before it can fail", () => {
  const { peer, failover, restarts } = watched();
  Object.assign(peer, { iceConnectionState: "checking", remoteDescription: {} });
  for (let seconds = 1; seconds <= 30; seconds++) {
    for (let step = 0; step < 10; step++) (now += 100), failover.review(new Arrivals(), [], edges, 0);
    assert.ok(restarts.length >= Math.floor(seconds / 5), `${restarts.length} restarts in ${seconds} s`);
  }
});

test("a connection keeps only the TURN URLs that work, and gets all again when those do not", () => {
  const urls = ["turn:a", "turn:a?transport=tcp", "turns:a:443?transport=tcp"];
  const peer = Object.assign(new Connection(), { iceConnectionState: "checking", setConfiguration: (it) => (peer.urls = it.iceServers.flatMap((it) => it.urls)) });
  let [restarts, answers] = [0, 0];
  const reach = new Reach([{ urls }], { restart: () => restarts++, unreachable() {} });
  const after = (own) => {
    peer.iceConnectionState = own ? "connected" : "checking";
    for (let step = 0; step < 20; step++, now += 100) {
      const pair = { type: "candidate-pair", selected: true, localCandidateId: "own", responsesReceived: own ? ++answers : answers };
      reach.review(peer, [pair, { id: "own", ...own }], { hasBegun: true, restarts });
    }
    restarts++;
    return peer.urls;
  };
  assert.deepEqual([after(), after({ candidateType: "relay", relayProtocol: "tls" })], [urls, [urls[2]]]);
  assert.deepEqual([after(), after({ candidateType: "host" }), after()], [urls, [], urls]);
});

test("by TURN, only the first few silences of the other party restart ICE", () => {
  for (const [candidateType, expected] of [["relay", 4], ["host", 8]]) {
    const { failover, restarts } = watched();
    const way = [{ type: "candidate-pair", selected: true, localCandidateId: "own", remoteCandidateId: "edge" }, { id: "own", port: 1, candidateType }];
    const stats = [...way, { id: "edge", address: "192.0.2.1", port: 7000 }, { type: "inbound-rtp", kind: "audio", packetsReceived: 1 }];
    for (const silenceMs of Array(8).fill([0, 2000]).flat()) {
      now += 10_000;
      failover.noteAnswer(edges[0], { isAdmitted: true, isHeard: true, isEdge: true });
      failover.review(Object.assign(new Arrivals(), { silenceMs }), stats, edges, 0);
    }
    assert.equal(restarts.length, expected);
  }
});

test("a page does not restart for a route that comes before it knows its edge", () => {
  const { peer, failover, restarts, read } = watched();
  Object.assign(peer, { connectionState: "connecting", iceConnectionState: "connected" });
  failover.rejoin(edges[0]);
  assert.equal(restarts.length, 0);
  read(1, 0);
  failover.rejoin(edges[1]);
  assert.equal(restarts.length, 1);
});

test("a TURN call restarts again while its last restart has reached no server or nominated no pair, and not for a silence alone", async (t) => {
  t.mock.method(console, "error", () => {});
  const [own, pair] = [{ type: "local-candidate", id: "own" }, { type: "candidate-pair", id: "pair", localCandidateId: "own" }];
  for (const [candidates, expected] of [[[], 3], [[own], 1], [[own, pair], 3], [[own, { ...pair, selected: true }], 1]]) {
    let [polls, restarts] = [0, 0];
    const peer = Object.assign(new Connection(), { iceGatheringState: "complete", setConfiguration() {}, restartIce: () => restarts++ });
    await new Promise((resolve) => {
      peer.getStats = async () => {
        if (++polls > 3) peer.close(), resolve();
        const audio = { type: "inbound-rtp", id: "audio", kind: "audio", packetsReceived: 1, timestamp: (now += 4000), lastPacketReceivedTimestamp: 0 };
        return [audio, ...candidates];
      };
      failOverTurn(peer);
    });
    assert.equal(restarts, expected);
  }
});

test("a TURN call's DTLS server is left no choice of roles by a later offer", async (t) => {
  t.mock.method(console, "error", () => {});
  const described = (role, key = "AA") => role && { sdp: `a=fingerprint:sha-256 ${key}\r\na=setup:${role}\r\n` };
  for (const [own, other, key, expected] of [
    ["actpass", "active", "AA", "active"],
    ["passive", "actpass", "AA", "active"],
    ["active", "actpass", "AA", "actpass"],
    ["actpass", "passive", "AA", "actpass"],
    ["actpass", "active", "BB", "actpass"],
    [null, null, "AA", "actpass"],
  ]) {
    const peer = Object.assign(new Connection(), { currentLocalDescription: described(own), currentRemoteDescription: described(other) });
    peer.setRemoteDescription = async ({ sdp }) => sdp;
    failOverTurn(peer);
    peer.close();
    assert.equal(await peer.setRemoteDescription({ type: "offer", ...described("actpass", key) }), described(expected, key).sdp);
  }
});
