// The rules of ringing in examples/calling.

import assert from "node:assert/strict";
import test from "node:test";
import { Switchboard } from "../../../examples/calling/ringing.mjs";

const [ada, phone, tablet, eve] = ["ada", "bob", "bob", "eve"].map((user, id) => ({ user, id }));
const minted = (call) => ({ call, a: `${call}/a`, b: `${call}/b` });

function ringing() {
  const board = new Switchboard(() => {});
  assert(board.ring(ada, "bob", minted("1")));
  const shown = (device) => [board.view(device).state, board.view(device).credential].join(" ").trim();
  return { board, views: () => [ada, phone, tablet].map(shown) };
}

test("only the first device to answer is shown the credential, and no other can end its call", () => {
  const { board, views } = ringing();
  assert.deepEqual(views(), ["calling 1/a", "ringing", "ringing"]);
  assert.deepEqual([eve, ada, phone, tablet, phone].map((it) => board.answer(it, "1")), [false, false, true, false, true]);
  assert(!board.decline(tablet, "1") && !board.hangUp(tablet, "1") && !board.hangUp(eve, "1"));
  assert.deepEqual(views(), ["talking 1/a", "talking 1/b", "answered-elsewhere"]);
  assert.deepEqual(board.view(eve), { state: "idle" });
});

test("an answer loses to an earlier decline, cancellation or time-out", (context) => {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  for (const [end, expected] of [
    [(board) => board.decline(tablet, "1"), ["declined", "declined", "declined"]],
    [(board) => board.hangUp(ada, "1"), ["cancelled", "missed", "missed"]],
    [() => context.mock.timers.tick(120_000), ["unanswered", "missed", "missed"]],
  ]) {
    const { board, views } = ringing();
    end(board);
    assert(!board.answer(phone, "1"));
    assert.deepEqual(views(), expected);
  }
});

test("two users who call each other get one call, and a third rings only the idle device", () => {
  const { board, views } = ringing();
  assert(board.ring(phone, "ada", minted("2")) && !board.ring(ada, "eve", minted("3")));
  assert(board.ring(eve, "bob", minted("4")) && !board.answer(phone, "4"));
  assert.deepEqual(views(), ["talking 1/a", "talking 1/b", "ringing"]);
});
