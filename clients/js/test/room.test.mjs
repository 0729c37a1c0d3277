// The rules of a room, on stand-ins for its calls.

import assert from "node:assert/strict";
import test from "node:test";
import { Emitter } from "../src/emitter.js";
import { joinRoom } from "../src/index.js";
import { Room } from "../src/room.js";

class FakeCall extends Emitter {
  hangUps = 0;
  hangUp() {
    this.hangUps++;
  }
  admit() {
    this.emit("admitted", (this.route = { edge: "london/0" }));
  }
  refuse(reason) {
    this.emit("refused", { reason, retryAfterMs: 7 });
    this.stop("refused");
  }
  stop(reason) {
    this.emit("ending", { reason });
  }
}

const entry = (peer, party = "a", call = peer) => ({ peer, credential: { call, party } });

/** `told()` gives the events since it was last called. */
function start(...entries) {
  const [calls, events] = [{}, []];
  const room = new Room(({ credential }) => {
    assert(!calls[credential.call], "no call is joined twice");
    if (credential.call === "bad") throw new TypeError("no good");
    return (calls[credential.call] = new FakeCall());
  });
  for (const name of ["call", "joined", "left", "refused", "error", "ending", "ended"]) {
    room.on(name, ({ peer, reason, refusal }) => events.push([name, peer, reason, refusal?.reason].filter(Boolean).join(" ")));
  }
  room.update(entries);
  const hungUp = () => Object.keys(calls).filter((name) => calls[name].hangUps > 0);
  return { room, calls, hungUp, told: () => events.splice(0) };
}

test("people join and leave as the backend's list says, and the other calls are not touched", () => {
  const { room, calls, told, hungUp } = start(entry("bob"));
  calls.bob.admit();
  room.update([entry("bob"), entry("cy"), entry("dan")]);
  room.update([entry("dan"), entry("cy"), entry("bob")]);
  calls.cy.admit();
  assert.deepEqual(told(), ["call bob", "joined bob", "call cy", "call dan", "joined cy"]);
  room.update([entry("bob"), entry("dan")]);
  calls.cy.stop("hung-up");
  assert.deepEqual([told(), hungUp(), [...room.calls.keys()]], [["left cy removed"], ["cy"], ["bob", "dan"]]);
});

test("a call that is over is not joined again, and a person who returns has left first", () => {
  const { room, calls, told, hungUp } = start(entry("bob"), entry("cy"));
  told();
  calls.bob.stop("peer-hung-up");
  room.update([entry("bob"), entry("cy")]);
  assert.deepEqual(told(), ["left bob peer-hung-up"]);
  room.update([entry("bob", "a", "bob2"), entry("cy", "a", "cy2")]);
  calls.cy.stop("hung-up");
  calls.cy.admit();
  assert.deepEqual([told(), hungUp()], [["left cy removed", "call bob", "call cy"], ["cy"]]);
  assert.equal(room.calls.get("cy"), calls.cy2);
});

for (const reason of ["capacity", "unreachable", "slow"]) {
  test(`one call that is refused for ${reason} takes the newcomer out of the room, and no member`, () => {
    const newcomer = start(entry("ada", "b"), entry("bob", "b"), entry("cy", "b"));
    newcomer.calls.ada.admit();
    newcomer.told();
    newcomer.calls.bob.refuse(reason);
    newcomer.calls.cy.refuse(reason);
    newcomer.room.update([entry("eve")]);
    assert.deepEqual([newcomer.told(), newcomer.hungUp()], [[`refused bob ${reason}`, "ending refused"], ["ada", "cy"]]);

    const member = start(entry("ada", "b"), entry("dan", "a"));
    member.told();
    member.calls.dan.refuse(reason);
    assert.deepEqual([member.told(), member.hungUp()], [[`left dan refused ${reason}`], []]);
  });
}

test("a member that is denied, never comes or falls silent takes nobody else out", () => {
  for (const [end, words] of [
    [(call) => call.refuse("denied"), "refused denied"],
    [(call) => call.refuse("expired"), "refused expired"],
    [(call) => call.stop("lost"), "lost"],
    [(call) => (call.admit(), call.refuse("capacity")), "refused capacity"],
  ]) {
    const { room, calls, told, hungUp } = start(entry("ada", "b"), entry("bob", "b"));
    end(calls.ada);
    assert.deepEqual([told().at(-1), hungUp(), [...room.calls.keys()]], [`left ada ${words}`, [], ["bob"]]);
  }
});

test("a call whose token has expired is joined again with a new one, and not with the same", () => {
  const calls = [];
  const room = new Room(() => calls[calls.push(new FakeCall()) - 1]);
  const update = (token) => (room.update([{ peer: "bob", credential: { call: "bob", party: "a", token } }]), calls.length);
  assert.deepEqual([update("old"), update("new")], [1, 1]);
  calls[0].refuse("expired");
  assert.deepEqual([update("old"), update("new"), update("newer")], [1, 2, 2]);
});

test("an app that hangs up while it makes a connection leaves no call running", () => {
  const call = new FakeCall();
  const room = new Room(() => (room.hangUp(), call));
  room.update([entry("bob")]);
  assert.deepEqual([call.hangUps, room.calls.size], [1, 0]);
});

test("the refusal of a call that was removed does not count", () => {
  const { room, calls, hungUp } = start(entry("ada", "b"), entry("bob", "b"));
  room.update([entry("bob", "b")]);
  calls.ada.refuse("capacity");
  assert.deepEqual(hungUp(), ["ada"]);
});

test("a tab that is replaced says no goodbye, and takes no new call", () => {
  const { room, calls, told, hungUp } = start(entry("bob"), entry("cy"));
  told();
  calls.bob.stop("superseded");
  room.hangUp();
  room.update([entry("dan")]);
  assert.deepEqual([told(), hungUp()], [["ending superseded"], []]);
});

test("it has ended when the last messages of every call have come", () => {
  const { room, calls, told } = start(entry("bob"), entry("cy"), entry("dan"));
  calls.bob.emit("ended", {});
  room.update([entry("dan")]);
  told();
  room.hangUp();
  room.hangUp();
  calls.dan.emit("ended", {});
  assert.deepEqual([told(), calls.dan.hangUps], [["ending hung-up"], 1]);
  calls.cy.emit("ended", {});
  assert.deepEqual(told(), ["ended hung-up"]);

  const empty = start();
  empty.room.hangUp();
  assert.deepEqual(empty.told(), ["ending hung-up", "ended hung-up"]);
});

test("a listener that hangs up in the middle of an update leaves no call running", () => {
  const { room, calls, hungUp } = start();
  room.on("call", () => room.hangUp());
  room.update([entry("bob"), entry("cy")]);
  assert.deepEqual([Object.keys(calls), hungUp()], [["bob"], ["bob"]]);
});

test("a bad list changes nothing, and a bad credential spoils no other call", () => {
  const { room, told, hungUp } = start(entry("bob"));
  told();
  const twice = [[entry("cy"), entry("cy", "a", "other")], [entry("cy"), entry("dan", "b", "cy")]];
  for (const bad of [undefined, {}, [null], [{ peer: "cy" }], ...twice]) assert.throws(() => room.update(bad), TypeError);
  assert.throws(() => room.update(["cy", "dan", "eve", "fay"].map((it) => entry(it))), RangeError);
  room.update([entry("bob"), entry("bad"), entry("cy")]);
  assert.deepEqual([told(), hungUp()], [["error bad", "call cy"], []]);
});

test("the connection for a credential that `join` rejects is closed", () => {
  const seen = [];
  const room = joinRoom({ newConnection: (peer) => ({ close: () => seen.push(`closed ${peer}`) }) });
  room.on("error", ({ message }) => seen.push(message));
  room.update([entry("bob")]);
  assert.deepEqual(seen, ["closed bob", "TypeError: the credential has no `ice` part"]);
  assert.throws(() => joinRoom({}), /newConnection/);
});
