// What a page makes of its browser's statistics.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Arrivals } from "../src/arrivals.js";

const audio = (id, packetsReceived, at) => ({ type: "inbound-rtp", kind: "audio", id, packetsReceived, lastPacketReceivedTimestamp: at });

/** Each of the `readings` is a time, and then statistics. */
function read(field, ...readings) {
  const arrivals = new Arrivals();
  return readings.map(([timestamp, ...stats]) => arrivals.read({}, [{ timestamp }, ...stats])[field]);
}

test("a report that has only a former stream shows no gap", () => {
  const former = audio("former", 50, 1000);
  const readings = [[9000, former, audio("live", 400, 9000)], [9060, former], [9120, former, audio("live", 406, 9120)]];
  assert.deepEqual(read("hasStopped", ...readings), [false, false, false]);
  assert.ok(read("gapMs", ...readings).every((ms) => ms <= 60));
});

test("a gap ends once, though its last packet is counted before it is dated", () => {
  const readings = [[1000, 50, 1000], [2500, 50, 1000], [2560, 51, 1000], [2620, 54, 2610]];
  assert.deepEqual(read("gapMs", ...readings.map(([now, ...rest]) => [now, audio("live", ...rest)])), [0, 0, 0, 1560]);
});
