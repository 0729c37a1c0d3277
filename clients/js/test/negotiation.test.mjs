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

test("a description tells the other party none of this one's addresses", async () => {
  const sections = (port, address) => `m=audio ${port} UDP/TLS/RTP/SAVPF 111\r\nc=IN ${address}\r\na=rtcp:${port} IN ${address}\r\nm=video 0 UDP/TLS/RTP/SAVPF 96\r\n`;
  const peer = Object.assign(new EventTarget(), {
    getTransceivers: () => [{}],
    createOffer: async () => ({ type: "offer", sdp: `${sections(50123, "IP6 2001:db8::7")}a=candidate:1 1 udp 1 2001:db8::7 50123 typ host\r\n` }),
    setLocalDescription: async (description) => (peer.localDescription = description),
  });
  const { sdp } = await new Promise((send) => new Negotiation(peer, { party: "a" }, { id: "own" }, { send }).meet("other", {}));
  assert.equal(sdp, sections(9, "IP4 0.0.0.0"));
});

/** A connection that is the DTLS client, and the offer that it makes to a reloaded page. */
async function meetAgain() {
  const [sent, sdp] = [[], (role) => `v=0\r\nm=audio 9 UDP/TLS/RTP/SAVPF 111\r\na=setup:${role}\r\n`];
  const peer = Object.assign(new EventTarget(), {
    signalingState: "stable",
    getTransceivers: () => [{}],
    createOffer: async () => ({ type: "offer", sdp: sdp("actpass") }),
    setRemoteDescription: async (description) => (peer.remoteDescription = description),
    async setLocalDescription(description = { type: "answer", sdp: sdp("active") }) {
      Object.assign(peer, { localDescription: description, signalingState: description.type === "offer" ? "have-local-offer" : "stable" });
    },
  });
  const negotiation = new Negotiation(peer, { party: "b", ice: {} }, { id: "own" }, { send: (it) => sent.push(it), candidates: () => [], trouble() {} });
  negotiation.handle({ to: "own", type: "offer", sdp: sdp("actpass") });
  negotiation.meet("reloaded", { own: true, peer: false });
  await negotiation.restartAlone([]);
  return { peer, negotiation, offer: sent.at(-1), answer: { to: "own", type: "answer", sdp: sdp("active") } };
}

test("a phone that is the DTLS client says so in its offer to a reloaded page", async () => {
  const { offer } = await meetAgain();
  assert.deepEqual([offer.type, offer.sdp.match(/a=setup:.*/g)], ["offer", ["a=setup:active"]]);
});

test("a description that fails breaks a connection only if that can make no offer since", async () => {
  for (const isFatal of [false, true]) {
    const { peer, negotiation, answer } = await meetAgain();
    peer.setRemoteDescription = () => Promise.reject(new Error("Failed to set SSL role for the transport"));
    if (isFatal) peer.createOffer = () => Promise.reject(new Error("Session error code: ERROR_CONTENT"));
    negotiation.handle(answer);
    await new Promise(setImmediate);
    assert.equal(negotiation.isBroken, isFatal);
  }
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
