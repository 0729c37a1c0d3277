// When a party sends redundant audio, and what that does to its descriptions and its stamps.

import assert from "node:assert/strict";
import test from "node:test";
import { Ages, withLatestFrame } from "../src/age.js";
import { Redundancy } from "../src/redundancy.js";

const VIDEO = "m=video 9 UDP/TLS/RTP/SAVPF 96 116\r\na=rtpmap:96 VP8/90000\r\na=rtpmap:116 red/90000\r\n";
const sdp = (types, more = "") => `v=0\r\nm=audio 9 UDP/TLS/RTP/SAVPF ${types}\r\na=rtpmap:111 opus/48000/2\r\na=rtpmap:63 red/48000/2\r\n${more}${VIDEO}`;
const [PLAIN, RED] = [sdp("111 63 0"), sdp("63 111 0")];

/** `after` gives it reports with these percentages of loss, each read twice, and says after which ones it was on. */
function start(remote = PLAIN, maxBitrate) {
  const it = new Redundancy({ getSenders: () => [{ track: { kind: "audio" }, getParameters: () => ({ encodings: [{ maxBitrate }] }) }] });
  let count = 0;
  const step = (percent) => {
    const stats = [{ type: "remote-inbound-rtp", kind: "audio", fractionLost: percent / 100, roundTripTimeMeasurements: ++count }];
    for (const reading of [stats, [], stats]) if (it.isDue(reading)) it.toggle(remote);
    return it.isOn ? "R" : "-";
  };
  return { it, after: (...percents) => percents.map(step).join("") };
}

test("steady loss turns it on and a clean path turns it off, and failovers do neither", () => {
  const { after } = start();
  assert.equal(after(0, 40, 0, 8, 8, 0, 2, 2, 2), "---------");
  assert.equal(after(10, 9, 11, 0, 0, 2, 60, 10), "--RRRRRR");
  assert.equal(after(0, 0, 0, 4, 4, 4), "RR---R");
});

test("it stays off if it made the loss worse, and comes back if it did not", () => {
  const [narrow, fading] = [start(), start()];
  for (const { after } of [narrow, fading]) assert.equal(after(5, 5, 5, 30, 30, 30), "--RRR-");
  assert.equal(narrow.after(5, 5, 5, 5, 5, 5), "------");
  assert.equal(fading.after(30, 30, 30, 30, 30, 30), "--RRRR");
});

test("only the description that is set has RED first, and only while it is on", () => {
  const { it, after } = start();
  assert.deepEqual([it.incoming(RED), it.outgoing(RED)], [RED, RED]);
  after(10, 10, 10);
  assert.deepEqual([it.incoming(PLAIN), it.outgoing(RED), it.incoming(sdp("0 111 63"))], [RED, PLAIN, sdp("0 111 63")]);
  after(0, 0, 0);
  assert.equal(it.incoming(RED), PLAIN);
});

test("a party without RED, and an app's own codec or rate, are left alone", () => {
  const withoutRed = sdp("111 0").replace("a=rtpmap:63 red/48000/2\r\n", "");
  for (const [remote, rate] of [[withoutRed], [RED], [sdp("0 111 63")], [sdp("111 63", "a=fmtp:111 stereo=1\r\n")], [VIDEO], [PLAIN, 20_000]]) {
    assert.equal(start(remote, rate).after(10, 10, 10, 10), "----", remote);
  }
});

test("a page that does not check the age of RED is sent none", () => {
  const { it, after } = start();
  it.isWelcome = false;
  assert.equal(after(10, 10, 10, 10), "----");
});

test("a packet of RED is stamped in its latest frame, and is dropped if that is late", () => {
  const packet = Uint8Array.of(0x80 | 111, 15, 0, 3, 111, 0x78, 1, 2, 0x78, 3, 4);
  const [sender, receiver] = [new Ages(), new Ages()];
  const pass = (sent, came) => {
    const stamped = withLatestFrame(packet, [111], (it) => sender.stamp(it, sent));
    assert.deepEqual([stamped.length, stamped.slice(0, 8)], [packet.length + 11, packet.slice(0, 8)]);
    return withLatestFrame(stamped, [111], (it) => receiver.accept(it, came), () => receiver.slackMs);
  };
  assert.deepEqual([pass(0, 10), pass(20, 500)], [packet, undefined]);
  assert.deepEqual([pass(40, 425), pass(60, 460)], [packet, Uint8Array.of(111, 0x78, 3, 4)], "a late copy is taken out");
  for (const bad of [[], [0x80], [0xef, 0, 3, 255, 111, 1], [0, 1, 2], Array(40).fill(255)].map((it) => Uint8Array.from(it))) {
    assert.equal(withLatestFrame(bad, [111], assert.fail), bad);
  }
});
