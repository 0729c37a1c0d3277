// What calls leave in a storage that outlives them.

import assert from "node:assert/strict";
import { test } from "node:test";
import { State } from "../src/state.js";
import { stepClock } from "./world.mjs";

const DAY_MS = 86_400_000;

/** As `localStorage`, with room for 8,000 characters. */
class SmallStorage extends Map {
  get length() {
    return this.size;
  }
  key = (place) => [...this.keys()][place];
  getItem = (key) => this.get(key) ?? null;
  removeItem = (key) => this.delete(key);
  setItem(key, text) {
    if ([...new Map(this).set(key, text)].flat().join("").length > 8000) throw new Error("the storage is full");
    this.set(key, text);
  }
}

const open = (call, storage) => new State({ call, party: "a" }, storage);

test("settled calls make room for a new one, and no other call does", () => {
  const storage = new SmallStorage([["app", "not JSON"], ["meshline/2/odd", "nor this"]]);
  // Its keys begin with those of the first settled call.
  open("0/a/lost", storage).save({ received: 7 });
  for (let call = 0; call < 100; call++) open(`${call}`, storage).save({ received: 1, isSettled: true });
  assert.deepEqual(["99", "0/a/lost"].map((call) => open(call, storage).saved.received), [1, 7]);
  assert.equal(storage.get("app"), "not JSON");
});

test("a call is forgotten 30 days after its last load", () => {
  const storage = new SmallStorage();
  const calls = () => new Set([...storage.keys()].map((key) => key.split("/")[2]));
  open("old", storage);
  new State({ call: "late", party: "a" }, storage, true).yield(open("reloaded", storage).id);
  stepClock(29 * DAY_MS);
  open("reloaded", storage);
  assert.deepEqual(calls(), new Set(["old", "late", "reloaded"]));
  stepClock(2 * DAY_MS);
  open("new", storage);
  assert.deepEqual(calls(), new Set(["reloaded", "new"]));
});

for (const [fault, aheadDays] of [["is ahead now", [0, 40]], ["was behind then", [-40, 0]]]) {
  test(`a live call is not forgotten because the clock ${fault}`, () => {
    stepClock(50 * DAY_MS);
    const [storage, since] = [new SmallStorage(), Math.floor(Date.now() / 1000)];
    const load = (call, days = 0) => new State({ call, party: "a", token: `.${btoa(JSON.stringify({ since: since + days * 86_400 }))}.` }, storage);
    stepClock(aheadDays[0] * DAY_MS);
    load("live").save({ received: 7 });
    stepClock((aheadDays[1] - aheadDays[0]) * DAY_MS);
    load("new");
    assert.equal(load("live").saved.received, 7);
    stepClock(31 * DAY_MS);
    load("later", 71);
    assert.equal(load("live").saved.received, 0);
  });
}
