// Descriptions that the app's signalling carries twice, or not at once. The connection is a fake, and time is virtual.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as turn } from "node:timers/promises";
import { join } from "../src/index.js";

let now = 0;
performance.now = () => now;

/** It never opens. */
globalThis.WebSocket = class {
  static OPEN = 1;
  close() {}
};

const edges = [{ name: "london/0", id: { site: 0, index: 0 }, address: "192.0.2.1:7400", web: "ws:" }];
const described = (type, name) => ({ type, sdp: `o=${name}\r\ns=${name}\r\n` });
const nameOf = ({ sdp }) => sdp.match(/^s=(.*)\r/m)[1];

class Connection extends EventTarget {
  signalingState = "stable";
  /** The other party's descriptions that it was given. */
  taken = [];
  #made = 0;
  getTransceivers = () => [{}];
  getStats = () => new Promise(() => {});
  createOffer = async () => described("offer", `offer ${++this.#made}`);
  close = () => (this.signalingState = "closed");

  async setLocalDescription(description = described("answer", `answer ${++this.#made}`)) {
    [this.localDescription, this.signalingState] = [description, description.type === "offer" ? "have-local-offer" : "stable"];
  }

  async setRemoteDescription(description) {
    [this.remoteDescription, this.signalingState] = [description, description.type === "offer" ? "have-remote-offer" : "stable"];
    this.taken.push(nameOf(description));
  }
}

function start(t, party) {
  t.mock.timers.enable({ apis: ["setTimeout", "setInterval"] });
  const [peer, server] = [new Connection(), { carried: [] }];
  const sendDescription = (it) => (server.isDown ? Promise.reject(new Error("it is down")) : server.carried.push(nameOf(it)));
  const call = join({ party, token: "", edges, ice: { ufrag: "u", pwd: "p", candidates: [] } }, peer, { sendDescription });
  t.after(() => call.hangUp());
  const run = async (ms) => {
    for (const end = now + ms; now < end; await turn()) (now += 20), t.mock.timers.tick(20);
  };
  return { peer, server, call, run };
}

/** Party A has had one answer, and wants to make another offer. */
async function offerAgain(t, isDown) {
  const it = start(t, "a");
  await it.run(100);
  it.call.handle(described("answer", "first"));
  await it.run(100);
  it.server.isDown = isDown;
  it.peer.dispatchEvent(new Event("negotiationneeded"));
  await it.run(100);
  it.call.handle(described("answer", "first"));
  return it;
}

test("an answer that comes again does not drop the next offer, and is not taken for its answer", async (t) => {
  const { peer, server, call, run } = await offerAgain(t, true);
  await run(5000);
  server.isDown = false;
  await run(2500);
  assert.deepEqual(server.carried, ["offer 1", "offer 2"]);
  call.handle(described("answer", "second"));
  await run(10_000);
  assert.deepEqual(peer.taken, ["first", "second"]);
});

test("a party that answers the next offer in the same words is believed", async (t) => {
  const { peer, run } = await offerAgain(t, false);
  await run(4000);
  assert.deepEqual([peer.taken, peer.signalingState], [["first", "first"], "stable"]);
});

test("an answer that comes after its repeated predecessor was believed still takes effect", async (t) => {
  const { peer, server, call, run } = await offerAgain(t, false);
  await run(6000);
  call.handle(described("answer", "second"));
  await run(100);
  assert.deepEqual([peer.taken, server.carried.length], [["first", "first", "second"], 3]);
});

test("an offer that comes again gets the same answer", async (t) => {
  const { peer, server, call, run } = start(t, "b");
  for (const name of ["first", "first", "second"]) call.handle(described("offer", name)), await run(100);
  assert.deepEqual([peer.taken, server.carried], [["first", "second"], ["answer 1", "answer 1", "answer 2"]]);
});
