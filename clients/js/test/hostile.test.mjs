// The other party has the call's secret, and says what no page would.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Batches, Kind, cut } from "../src/control/format.js";
import { Inbox } from "../src/control/inbox.js";
import { calm, say } from "./world.mjs";

const GOOD = { from: "0000000001", number: 1, kind: Kind.APP, text: "" };

test("a message that no page could have written is dropped, and reported", () => {
  const take = (message) => cut([message]).pieces.map(Batches.prototype.take, new Batches()).flat();
  assert.equal(take(GOOD).length, 1);
  const flaws = [{ from: "!" }, { from: "a".repeat(25) }, { heirs: [{}] }, { number: "1" }, { kind: 0 }, { text: [] }];
  for (const flaw of [...flaws, { text: "x".repeat(16_385) }, { kind: Kind.SIGNAL, text: "x".repeat(300_000) }]) {
    assert.throws(() => take({ ...GOOD, ...flaw }), /malformed/);
  }
  const bytes = cut([{ ...GOOD, text: "?" }]).pieces[0].bytes.map((it) => (it === 63 ? 200 : it));
  assert.throws(() => new Batches().take({ bytes, isFirst: true, isLast: true }), "bytes that are no text are not replaced");
});

test("however many names it has, they fill no storage", async () => {
  const [world, a, b] = await calm();
  const pending = Array.from({ length: 1000 }, (_, place) => ({ ...GOOD, kind: Kind.GOODBYE, from: `000000000${place}` }));
  a.state.update({ pending });
  await world.runUntil(() => a.state.saved.pending.length === 0);
  assert.ok([...b.storage.values()].join("").length < 4000);
});

/** A's messages are acknowledged by the mailbox, and come directly too, while B's app takes none. */
test("messages beyond what a sender may have waiting are left in the mailbox, and none is skipped", async () => {
  const [world, a, b] = await calm();
  const texts = Array.from({ length: 48 }, (_, place) => `${place}`.padEnd(16_000, "."));
  const { take } = Batches.prototype;
  let taken = 0;
  Batches.prototype.take = function (piece) {
    const messages = take.call(this, piece);
    if (!("after" in piece)) taken += messages.length;
    return messages;
  };
  b.isListening = false;
  for (const [place, text] of texts.entries()) {
    say(a, text);
    await world.runUntil(() => a.acked > place);
  }
  Batches.prototype.take = take;
  assert.ok(taken < 20, `${taken} were read from the mailbox`);
  b.isListening = true;
  await world.runUntil(() => b.delivered.length === texts.length);
  assert.deepEqual(b.delivered, texts);
});

test("nor do they pile up if they wait for a record that never comes", () => {
  const inbox = new Inbox();
  for (let number = 1; number < 5000; number++) inbox.add({ ...GOOD, number, after: 1e9 });
  assert.ok(inbox.direct.length <= 2048);
});
