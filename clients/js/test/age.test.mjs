// The rule by which a page drops late audio, in virtual time.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Ages } from "../src/age.js";

const SPEECH = Uint8Array.of(0x78, 1, 2, 3);

/**
 * Two parties talk for two minutes, and B's clock is `skew(at)` ahead of A's. Gives each packet that A sent, as B
 * saw it. `forth` and `back` give the delay of a packet by when it was sent, and `undefined` if it is lost.
 */
function talk({ forth, back = forth, skew = () => 123_456_789_012 }) {
  const ends = [
    { ages: new Ages(), clock: (at) => 1_800_000_000_000 + at, delay: forth, inbox: [], seen: [] },
    { ages: new Ages(), clock: (at) => 1_800_000_000_000 + at + Math.round(skew(at)), delay: back, inbox: [], seen: [] },
  ];
  for (let at = 0; at < 120_000; at += 5) {
    for (const [own, other] of [ends, ends.toReversed()]) {
      const age = at % 20 === 0 ? own.delay(at) : undefined;
      if (age !== undefined) other.inbox.push({ at, age, packet: own.ages.stamp(SPEECH, own.clock(at)) });
      for (const sent of own.inbox.filter((it) => it.at + it.age <= at)) {
        const plain = own.ages.accept(sent.packet, own.clock(at));
        if (plain) assert.deepEqual(plain, SPEECH);
        own.seen.push({ ...sent, isPlayed: plain !== undefined });
      }
      own.inbox = own.inbox.filter((it) => it.at + it.age > at);
    }
  }
  return ends[1].seen;
}

const wrong = (seen) => seen.filter(({ age, isPlayed }) => (isPlayed ? age > 400 : age < 400));

/** The path stops for 900 ms at 60 s, and loses nothing. */
const stall = (base) => (at) => base + (at >= 60_000 && at < 60_900 ? 60_900 - at : 0);

test("exactly the packets that a sudden queue makes late are dropped, whatever the clocks say", () => {
  for (const base of [5, 160, 350]) {
    for (const skew of [() => 0, () => -987_654_321, (at) => 5e11 + at / 20_000]) {
      const seen = talk({ forth: stall(base), back: () => base, skew });
      assert.ok(seen.some(({ isPlayed }) => !isPlayed));
      assert.deepEqual(wrong(seen), []);
    }
  }
});

test("a path that grows longer or shorter, and is in time, loses only packets that were overtaken", () => {
  for (let change = 30_000; change < 45_000; change += 1700) {
    const seen = talk({ forth: (at) => (at > change && at < 90_000 ? 380 : 10) });
    assert.deepEqual(wrong(seen.filter(({ at, age }) => at >= 90_000 || at + age < 90_010)), []);
  }
});

test("a party that only listens drops what waited for 400 ms", () => {
  const seen = talk({ forth: stall(0), back: () => undefined });
  assert.ok(seen.some(({ isPlayed }) => !isPlayed));
  assert.deepEqual(wrong(seen), []);
});

test("audio without a stamp passes as it is", () => {
  for (const packet of [SPEECH, Uint8Array.of(), Uint8Array.of(0x7b, 0x41, 9)]) {
    assert.equal(new Ages().accept(packet, 0), packet);
  }
});

test("a party that joins again with another clock is heard at once", () => {
  const receiver = new Ages();
  for (const [source, behindMs] of [[1, 0], [2, 2000]]) {
    const sender = new Ages();
    for (let at = 1000 * source; at < 1000 * source + 500; at += 20) {
      assert.deepEqual(receiver.accept(sender.stamp(SPEECH, at - behindMs), at + 50, source), SPEECH);
    }
  }
});
