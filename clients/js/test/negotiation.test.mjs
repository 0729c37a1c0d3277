import assert from "node:assert/strict";
import test from "node:test";
import { withoutClashes } from "../src/extensions.js";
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

const video = (...extensions) => `m=video 9 UDP/TLS/RTP/SAVPF 96\r\n${extensions.map((it) => `a=extmap:${it}\r\n`).join("")}`;

test("a restart of ICE offers the browser no header extension that it has declined", async () => {
  const [offer, answer] = [video("3 mid", "10 rid") + video("3 mid", "10 rid", "11 repaired"), video("3 mid") + video("3 mid", "10/sendonly rid")];
  const set = [];
  const peer = Object.assign(new EventTarget(), {
    signalingState: "stable",
    getTransceivers: () => [],
    async setRemoteDescription(description) {
      set.push((peer.remoteDescription = description).sdp);
    },
    async setLocalDescription() {
      peer.localDescription = { type: "answer", sdp: `v=0\r\n${answer}` };
    },
  });
  const hooks = { send() {}, candidates: () => [], trouble: assert.fail };
  const negotiation = new Negotiation(peer, { party: "b", ice: {} }, { id: "own" }, hooks);
  negotiation.handle({ to: "own", type: "offer", sdp: `v=0\r\n${offer}` });
  await negotiation.restartAlone([]);
  assert.deepEqual(set, [`v=0\r\n${offer}`, `v=0\r\n${video("3 mid")}${video("3 mid", "10 rid")}`]);
});

test("Firefox's offer leaves out a header extension whose number it would refuse", () => {
  const offer = video("14 offset", "15/sendonly dependencies");
  assert.deepEqual([true, false].map((isFirefox) => withoutClashes(offer, isFirefox)), [video("14 offset"), offer]);
});
