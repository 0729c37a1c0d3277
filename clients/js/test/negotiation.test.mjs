import assert from "node:assert/strict";
import test from "node:test";
import { Negotiation } from "../src/negotiation.js";

test("an offer to a reloaded page outlasts a restart of ICE", async () => {
  const [sdp, set] = ["v=0\r\nm=audio 9 UDP/TLS/RTP/SAVPF 111\r\na=ice-ufrag:u\r\na=ice-pwd:p\r\n", []];
  const peer = Object.assign(new EventTarget(), {
    signalingState: "stable",
    currentRemoteDescription: { type: "answer", sdp },
    getTransceivers: () => [{}],
    createOffer: async () => ({ type: "offer", sdp }),
    async setLocalDescription(description) {
      set.push(description?.type);
      Object.assign(peer, { localDescription: description, signalingState: "have-local-offer" });
    },
  });
  const hooks = { send() {}, candidates: () => [], trouble: (message) => set.push(message) };
  const negotiation = new Negotiation(peer, { party: "a" }, { id: "own" }, hooks);
  negotiation.meet("reloaded", { own: true, peer: false });
  await negotiation.restartAlone([]);
  assert.deepEqual(set, ["offer"]);
});
