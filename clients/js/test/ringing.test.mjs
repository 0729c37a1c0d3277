// The rules of ringing in examples/calling.

import assert from "node:assert/strict";
import test from "node:test";
import { Switchboard } from "../../../examples/calling/ringing.mjs";

const [ada, phone, tablet, eve] = ["ada", "bob", "bob", "eve"].map((user, id) => ({ user, id }));
const minted = (call) => ({ call, a: `${call}/a`, b: `${call}/b` });

function ringing() {
  const board = new Switchboard(() => {});
  assert(board.ring(ada, "bob", minted("1")));
  const shown = (device) => [board.view(device).state, board.view(device).entries?.map((it) => it.credential)].join(" ").trim();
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

const [cy, dan] = ["cy", "dan"].map((user) => ({ user, id: user }));

/** Ada and Bob talk. Each request to the minting service waits in `mints` until it is called. */
function talking() {
  const [{ board }, mints] = [ringing(), []];
  board.answer(phone, "1");
  const pair = (user, peer) => ({ user, peer, credential: [user, peer].sort().join("+") });
  const mint = (newcomer, members) =>
    new Promise((resolve, reject) => {
      const entries = members.flatMap((it) => [pair(it, newcomer), pair(newcomer, it)]);
      mints.push(() => (members.length < 4 ? resolve(entries) : reject(new Error("full"))));
    });
  const enter = (device) => {
    assert(board.invite(ada, device.user) && board.answer(device, board.view(device).call));
    return Promise.all([board.introduce(device, mint), board.introduce(device, mint)]);
  };
  const peers = (...devices) => devices.map((it) => board.view(it).entries?.map(({ peer }) => peer).sort().join(" ") ?? board.view(it).state);
  return { board, enter, peers, finish: () => mints.splice(0).reverse().forEach((it) => it()) };
}

test("three who answer at once: two get a call with everyone, and the fifth is turned away", async () => {
  const { enter, peers, finish } = talking();
  const entries = [cy, dan, eve].map(enter);
  finish();
  assert.deepEqual((await Promise.allSettled(entries)).map((it) => it.status), ["fulfilled", "fulfilled", "rejected"]);
  assert.deepEqual(peers(ada, phone, cy, dan, eve), ["bob cy dan", "ada cy dan", "ada bob dan", "ada bob cy", "hung-up"]);
});

test("a room outlives its first caller, even in the middle of an entrance, and ends with its last two", async () => {
  const { board, enter, peers, finish } = talking();
  const entry = enter(cy);
  assert(board.hangUp(ada, "1"));
  finish();
  await entry;
  assert.deepEqual(peers(ada, phone, cy), ["hung-up", "cy", "bob"]);
  assert(board.invite(cy, "dan") && !board.invite(phone, "dan") && !board.invite(cy, "bob") && !board.invite(ada, "eve"));
  assert(board.hangUp(phone, "1"));
  assert.deepEqual(peers(phone, cy, dan), ["hung-up", "hung-up", "missed"]);
});

test("an invitation that is declined leaves the room as it was", () => {
  const { board, peers } = talking();
  assert(board.invite(phone, "cy") && board.decline(cy, board.view(cy).call));
  assert.deepEqual([peers(ada, phone, cy), board.view(phone).invitation], [["bob", "ada", "declined"], { peer: "cy", state: "declined" }]);
});

test("a refusal is not shown once that person has been asked again, and an ending names the last people", async () => {
  const { board, enter, finish } = talking();
  assert(board.invite(phone, "cy") && board.decline(cy, board.view(cy).call));
  const entry = enter(cy);
  finish();
  await entry;
  assert.equal(board.view(phone).invitation, undefined);
  assert(board.hangUp(phone, "1") && board.hangUp(cy, board.view(cy).call));
  assert.deepEqual([ada, phone, cy].map((it) => board.view(it).peer), ["cy", "ada, cy", "ada"]);
});

test("a second caller is told that the callee is busy as soon as the first is answered", () => {
  const board = new Switchboard(() => {}, () => [phone]);
  assert(board.ring(ada, "bob", minted("1")) && board.ring(eve, "bob", minted("2")) && board.answer(phone, "1"));
  assert.deepEqual([ada, phone, eve].map((it) => board.view(it).state), ["talking", "talking", "busy"]);
});
