// The spare connection of `failOverTurn`, with connections that only hold tracks.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as turn } from "node:timers/promises";
import { Spare } from "../src/spare.js";
import { isServerHeard, serverOf } from "../src/turn.js";

class Connection {
  static last;
  signalingState = "closed";
  channel = { send() {} };
  encodings = [{ active: true }];
  sender = { track: null, getParameters: () => ({ encodings: this.encodings }), replaceTrack: async (track) => (this.sender.track = track) };

  constructor() {
    Connection.last = this;
  }

  createDataChannel = () => this.channel;
  getConfiguration = () => ({});
  getTransceivers = () => [{ sender: this.sender, receiver: { track: { kind: "audio" } }, currentDirection: "sendrecv" }];
  async setRemoteDescription() {}
  async setLocalDescription() {}
}

test("the spare stops sending a microphone that the app has muted", async () => {
  globalThis.RTCPeerConnection = Connection;
  const peer = new Connection();
  const spare = new Spare(peer, () => {});
  peer.channel.onmessage({ data: JSON.stringify({ description: { type: "offer" } }) });
  await turn();
  for (const track of [{ kind: "audio" }, null, { kind: "audio" }]) {
    peer.sender.track = track;
    spare.review(true, []);
    assert.ok(Connection.last !== peer && Connection.last.sender.track === track);
  }
});

test("nor does it send a track whose encodings the app has all switched off", async () => {
  globalThis.RTCPeerConnection = Connection;
  const peer = new Connection();
  const spare = new Spare(peer, () => {});
  peer.channel.onmessage({ data: JSON.stringify({ description: { type: "offer" } }) });
  await turn();
  peer.sender.track = { kind: "audio" };
  const isSent = (actives) => {
    peer.encodings = actives.map((active) => ({ active }));
    spare.review(true, []);
    return Connection.last.sender.track !== null;
  };
  assert.deepEqual([[false], [true], [false, false], [false, true], []].map(isSent), [false, true, false, true, true]);
});

test("it reads that from the statistics if they say, and leaves the app's parameters valid", async () => {
  globalThis.RTCPeerConnection = Connection;
  const peer = new Connection();
  const spare = new Spare(peer, () => {});
  peer.channel.onmessage({ data: JSON.stringify({ description: { type: "offer" } }) });
  await turn();
  const [transceiver] = peer.getTransceivers();
  peer.getTransceivers = () => [{ ...transceiver, mid: "0" }];
  Object.assign(peer.sender, { track: { kind: "audio" }, getParameters: () => assert.fail("the app's parameters are now stale") });
  const isSent = (actives) => {
    const stats = actives.map((active) => ({ type: "outbound-rtp", mid: "0", active }));
    spare.review(true, [], [...stats, { type: "outbound-rtp", mid: "1", active: true }]);
    return Connection.last.sender.track !== null;
  };
  assert.deepEqual([[false], [true], [false, false], [false, true]].map(isSent), [false, true, false, true]);
});

/** Has the other page offer a spare, whose one reading shows audio. */
async function hearSpare(peer) {
  globalThis.RTCPeerConnection = class extends Connection {
    signalingState = "stable";
    getStats = async () => [{ type: "inbound-rtp", kind: "audio", packetsReceived: 1, timestamp: 0 }];
  };
  peer.channel.onmessage({ data: JSON.stringify({ description: { type: "offer" } }) });
  await turn();
  return Object.assign(Connection.last, { signalingState: "closed" });
}

test("after the spare, the app plays those of the first connection's tracks that receive", async () => {
  const [peer, played] = [new Connection(), []];
  const carry = (connection, tracks) => {
    const all = tracks.map(([kind, id, currentDirection]) => ({ sender: connection.sender, receiver: { track: { kind, id } }, currentDirection }));
    Object.assign(connection, { getTransceivers: () => all, getReceivers: () => all.map(({ receiver }) => receiver) });
  };
  carry(peer, [["audio", "own", "sendonly"], ["video", "removed", "inactive"], ["video", "camera", "sendrecv"], ["audio", "voice", "recvonly"], ["video", "screen", "recvonly"]]);
  const spare = new Spare(peer, (tracks) => played.push(tracks.map(({ id }) => id)));
  const second = await hearSpare(peer);
  carry(second, [["audio", "spare voice"], ["video", "spare camera"]]);
  for (const hasStopped of [true, false]) spare.review(hasStopped, []);
  assert.deepEqual(played, [["spare voice", "spare camera"], ["voice", "camera", "screen"]]);
});

test("a server is known by a URL that has no port", () => {
  const servers = ["turn:a", "turn:b?transport=udp", "turns:b", "turn:[::1]"].map((urls) => ({ urls }));
  const found = ["turn:b:3478?transport=udp", "turns:b:5349?transport=tcp", "turn:[::1]:3478"].map((it) => serverOf(servers, it));
  assert.deepEqual(found, servers.slice(1));
});

test("a server that still passes RTCP is not taken for dead when the other party mutes", () => {
  const stats = (lastPacketReceivedTimestamp) => [
    { type: "transport", selectedCandidatePairId: "pair" },
    { type: "candidate-pair", id: "pair", localCandidateId: "own", timestamp: 1000, lastPacketReceivedTimestamp },
    { type: "local-candidate", id: "own" },
  ];
  assert.deepEqual([900, 500, undefined].map(stats).map(isServerHeard), [true, false, false]);
});
