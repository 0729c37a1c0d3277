// The spare connection of `failOverTurn`, with connections that only hold tracks.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as turn } from "node:timers/promises";
import { Spare } from "../src/spare.js";

class Connection {
  static last;
  signalingState = "closed";
  channel = { send() {} };
  sender = { track: null, replaceTrack: async (track) => (this.sender.track = track) };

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
