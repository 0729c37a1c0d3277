// When a phone is found to have a new network. The connections are fakes, and time is virtual.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as turn } from "node:timers/promises";
import { Networks } from "../src/networks.js";

let now = 0;
performance.now = () => now;

const [WIFI, CELLULAR] = ["10.0.0.2", "2001:db8::2"];
const line = (address) => `candidate:1 1 udp 2122260223 ${address} 50809 typ host generation 0`;

/** A `device` with Wi-Fi, and a call whose connection has not begun ICE. */
function start(t) {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const device = { addresses: [WIFI], made: 0, open: 0, found: 0 };
  class Connection extends EventTarget {
    createDataChannel = () => (device.made++, device.open++);
    createOffer = async () => assert(!device.isLimited);
    close = () => device.open--;

    async setLocalDescription() {
      const candidates = [...device.addresses.map((it) => ({ candidate: line(it) })), null];
      candidates.forEach((candidate) => this.dispatchEvent(Object.assign(new Event("icecandidate"), { candidate })));
    }
  }
  const [peer, networks] = [new Connection(), new Networks()];
  device.gather = () => (peer.localDescription = { sdp: device.addresses.map((it) => `a=${line(it)}\r\n`).join("") });
  device.run = async (ms) => {
    for (const end = now + ms; now < end; await turn()) {
      now += 100;
      t.mock.timers.tick(100);
      if (!device.hasEnded && networks.review(peer)) device.found++;
    }
  };
  return device;
}

test("a network that comes up is found once, even before the first look, and again after it has been away", async (t) => {
  const device = start(t);
  device.gather();
  for (const [addresses, found] of [[[WIFI, CELLULAR], 1], [[], 1], [[WIFI, CELLULAR], 1], [[WIFI], 1], [[CELLULAR], 2]]) {
    device.addresses = addresses;
    await device.run(10_000);
    assert.equal(device.found, found);
  }
});

test("a network that the connection has gathered by itself is no news", async (t) => {
  const device = start(t);
  device.gather();
  await device.run(10_000);
  device.addresses.push(CELLULAR);
  device.gather();
  await device.run(10_000);
  assert(device.found === 0 && device.made >= 9);
});

test("nothing is gathered while a call rings, and nothing stays open after it", async (t) => {
  const device = start(t);
  await device.run(10_000);
  assert.equal(device.made, 0);
  device.gather();
  while (device.open === 0) await device.run(100);
  device.hasEnded = true;
  await device.run(10_000);
  assert.deepEqual([device.made, device.open], [1, 0]);
});

test("a binding that fails at it is not asked again", async (t) => {
  const device = Object.assign(start(t), { isLimited: true });
  device.gather();
  await device.run(10_000);
  assert.deepEqual([device.made, device.open, device.found], [1, 0, 0]);
});
