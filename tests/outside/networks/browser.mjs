#!/usr/bin/env node
// Stock Chromium on awkward networks. Both parties are on the device. See ../README.md.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { STACKS } from "../webrtc/stacks.mjs";
import { longestGap, main, report, Topology, UDP_DOWN, UDP_UP, until } from "./topology.mjs";

/** Enough for a credential to name all that it can. */
const SITES = ["london", "paris", "dublin"].flatMap((site, index) => Array([4, 4, 2][index]).fill(site));

const FAILOVER_MS = 1000;

const { TRIALS = 20, AGE_S = 60, INTERFACES = "eth0,wlan0", BLOCK_UDP, SETTLE_S = 10 } = process.env;

async function start(interfaces) {
  const net = await Topology.start({ sites: SITES, interfaces });
  const chromium = await STACKS.chromium({ relays: ["192.0.2.*", "*2001:db8::*"] });
  process.on("exit", () => chromium.stop());
  return [net, chromium];
}

/** What a party sends by. */
function pathOf({ local, remote }) {
  return { transport: remote.protocol + (remote.address.includes(":") ? 6 : 4), from: local.address };
}

/** Places a call, and waits until it is heard both ways. Returns a function that reads the parties' statistics. */
async function call(net, chromium, network, offerer = 0) {
  const ice = net.mint("london", "paris").map((credential) => credential.ice);
  const read = await chromium.connect({ ice, offerer, video: 0, isTimed: true });
  const began = Date.now();
  await until("audio", async () => (await sleep(100), await read()).every(({ heard }) => heard.length > 50));
  const parties = await read();
  const first_audio_ms = Math.max(...parties.map(({ heard }) => heard[0])) - began;
  report({ network, candidates: ice[0].candidates.length, first_audio_ms, paths: parties.map(pathOf) });
  return read;
}

/** Kills party A's edge. Returns its name, and the longer of the two gaps. */
async function killEdge(net, read) {
  const [edge, began] = [net.relayAt((await read())[0].remote.address), Date.now()];
  net.signal(edge, "SIGKILL");
  await sleep(2000);
  const [ended, parties] = [Date.now(), await read()];
  const gap_ms = Math.max(...parties.map(({ heard }) => longestGap(heard, began, ended)));
  report({ killed: edge, gap_ms, pairs: parties[0].pairs, now_at: net.relayAt(parties[0].remote.address), ...pathOf(parties[0]) });
  return { edge, gap_ms };
}

/** A call must use the `wanted` transport, and outlive its edge. */
async function hold(net, chromium, network, wanted) {
  const read = await call(net, chromium, network);
  await sleep(4000);
  assert.ok((await killEdge(net, read)).gap_ms < FAILOVER_MS);
  for (const party of await read()) assert.equal(pathOf(party).transport, wanted);
}

await main({
  async blocked() {
    const [net, chromium] = await start();
    net.device.run("ip -6 address flush dev eth0 scope global");
    net.block(UDP_UP, UDP_DOWN);
    await hold(net, chromium, "UDP is dropped", "tcp4");
  },

  async "no-ipv4"() {
    const [net, chromium] = await start();
    net.device.run("ip -4 address flush dev eth0");
    await hold(net, chromium, "no IPv4", "udp6");
  },

  async "no-ipv4-blocked"() {
    const [net, chromium] = await start();
    net.device.run("ip -4 address flush dev eth0");
    net.block(UDP_UP, UDP_DOWN);
    await hold(net, chromium, "no IPv4, and UDP is dropped", "tcp6");
  },

  /** Not in the tests, since each of the party's paths is checked only every 15 s or so. */
  async unblocked() {
    const [net, chromium] = await start();
    net.block(UDP_UP, UDP_DOWN);
    const [read, began] = [await call(net, chromium, "UDP is dropped"), Date.now()];
    net.block();
    await until("UDP", async () => (await sleep(200), await read()).every((it) => pathOf(it).transport.startsWith("udp")));
    const gap_ms = Math.max(...(await read()).map(({ heard }) => longestGap(heard, began, Date.now() - 100)));
    report({ change: "UDP is let through", moved_within_ms: Date.now() - began, gap_ms });
  },

  /** A measurement, which takes minutes. */
  async failover() {
    const [net, chromium] = await start(INTERFACES.split(","));
    if (BLOCK_UDP) net.block(UDP_UP, UDP_DOWN);
    const [read, gaps] = [await call(net, chromium, `both families on ${INTERFACES}`), []];
    await sleep(AGE_S * 1000);
    while (gaps.length < TRIALS) {
      const { edge, gap_ms } = await killEdge(net, read);
      gaps.push(gap_ms);
      net.startRelay(edge);
      await sleep(SETTLE_S * 1000);
      report({ settled_on: pathOf((await read())[0]) });
    }
    report({ gaps_ms: gaps.sort((a, b) => a - b) });
  },
});
