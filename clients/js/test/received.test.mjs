// The counts that a page reports to its edge.

import assert from "node:assert/strict";
import test from "node:test";
import { Outages } from "../src/age.js";
import { Received } from "../src/received.js";

const stream = (id, packetsReceived, packetsLost, kind = "audio") => ({ type: "inbound-rtp", id, kind, packetsReceived, packetsLost });
const counts = ({ report: { packets } }) => Object.values(packets).flatMap(Object.values);

test("the counts go on through a stream that starts again, one that is left out, and a new connection", () => {
  const it = new Received();
  it.read([stream("a", 0, 0), { type: "remote-inbound-rtp", kind: "audio", packetsReceived: 9, packetsLost: 9 }]);
  assert.equal(it.report, undefined);
  it.read([stream("a", 90, 11), stream("v", 200, 3, "video")]);
  const { load } = it.report;
  it.read([]);
  it.read([stream("a", 100, 10)]);
  assert.deepEqual(counts(it), [100, 10, 200, 3]);
  it.read([stream("a", 5, 1), stream("b", 7, 0)]);
  assert.deepEqual(counts(it), [112, 11, 200, 3]);
  it.noteConnection();
  it.read([stream("a", 50, 2)]);
  assert.deepEqual([counts(it), it.report.load], [[162, 13, 200, 3], load]);
});

test("whatever the statistics say, a relay can read the report", () => {
  const it = new Received();
  it.read([stream("a", 10, -4), stream("b", 1.5, undefined), stream("v", 2 ** 40, NaN, "video"), stream("x", 5, 5, "__proto__")]);
  assert.deepEqual(counts(it), [12, 0, 2 ** 32 - 1, 0]);
});

test("audio that the page has dropped as late is reported as lost", () => {
  const it = Object.assign(new Received(), { lateAudio: 193 });
  it.read([stream("a", 980, 2), stream("v", 200, 3, "video")]);
  assert.deepEqual(counts(it), [787, 195, 200, 3]);
});

test("video that the browser drops while a description turns it on is not reported as lost", () => {
  const it = new Received();
  it.read([stream("a", 100, 0), stream("v", 172, 0, "video")], 5000);
  it.noteDescription(6000);
  it.read([stream("a", 150, 1), stream("v", 182, 2, "video")], 6200);
  it.read([stream("a", 250, 1), stream("v", 282, 9, "video")], 8000);
  assert.deepEqual(counts(it), [250, 1, 282, 7]);
});

test("audio that is lost in an outage too long for the browser to count is reported as lost", () => {
  const outages = new Outages();
  const packets = [[1, 65_500], [1, 65_535], [1, 64], [1, 60], [1, 65], [2, 9000], [2, 9050]];
  assert.deepEqual(packets.map((it) => outages.lostBefore(...it)), [0, 0, 64, 0, 0, 0, 0]);
  const it = Object.assign(new Received(), { uncountedAudio: 64 });
  it.read([stream("a", 617, 0)]);
  assert.deepEqual(counts(it), [617, 64, 0, 0]);
});
