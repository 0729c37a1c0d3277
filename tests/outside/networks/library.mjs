#!/usr/bin/env node
// The caller library, through `meshline connect`, on awkward networks. Both parties are on the device. See ../README.md.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { createSocket } from "node:dgram";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { longestGap, main, MESHLINE, report, Topology, UDP_DOWN, UDP_UP, until } from "./topology.mjs";

const SITES = ["london", "london", "paris", "paris"];

/** The promises: to be heard over TLS, and to be heard again after an edge's death. */
const [FALLBACK_MS, FAILOVER_MS] = [2000, 1000];

let nextPort = 5000;

class Party {
  /** When each packet of audio came, and how long it took. */
  heard = [];
  delays = [];
  videoBytes = 0;
  videoSent = 0;
  /** When each packet of video came. */
  seen = [];
  #sender = createSocket("udp4");

  constructor({ file }) {
    const [audioIn, audioOut, videoIn, videoOut] = [0, 1, 2, 3].map(() => nextPort++);
    const ports = ["--audio-in", audioIn, "--audio-out", audioOut, "--video-in", videoIn, "--video-out", videoOut];
    this.process = spawn(MESHLINE, ["connect", file, ...ports], { stdio: ["pipe", "pipe", "inherit"] });
    createInterface(this.process.stdout).on("line", (line) => {
      const event = JSON.parse(line);
      if (event.edge) this.route = event;
    });
    const hear = (packet) => (this.heard.push(performance.now()), this.delays.push(performance.now() - packet.readDoubleBE()));
    createSocket("udp4", hear).bind(audioOut, "127.0.0.1");
    createSocket("udp4", (packet) => ((this.videoBytes += packet.length), this.seen.push(performance.now()))).bind(videoOut, "127.0.0.1");
    this.timers = [setInterval(() => this.#send(audioIn, 100), 20)];
    /** By default 1.5 Mbit/s, whatever it is told. */
    this.startVideo = (packets = 6, bytes = 1030) => {
      const sendFrame = () => (Array(packets).fill(bytes).forEach((it) => this.#send(videoIn, it)), (this.videoSent += packets));
      this.timers.push(setInterval(sendFrame, 33));
    };
  }

  #send(port, bytes) {
    const packet = Buffer.alloc(bytes);
    packet.writeDoubleBE(performance.now());
    this.#sender.send(packet, port, "127.0.0.1");
  }

  stop() {
    this.timers.forEach(clearInterval);
    this.process.kill("SIGKILL");
  }
}

/** Places a call, which must be heard both ways in time and then use the `wanted` transport. */
async function call(net, network, wanted, ...flags) {
  const credentials = net.mint("london", "paris", ...flags);
  const [began, parties] = [performance.now(), credentials.map((it) => new Party(it))];
  await until("audio", () => parties.every(({ heard }) => heard.length > 0));
  const first_audio_ms = Math.round(Math.max(...parties.map(({ heard }) => heard[0])) - began);
  await until("standbys", () => parties.every(({ route }) => route?.standby));
  const transport = await net.transport();
  report({ network, first_audio_ms, transport });
  assert.ok(first_audio_ms < FALLBACK_MS);
  assert.equal(transport, wanted);
  return parties;
}

/** Makes a `change` in mid-call. Within `limit_ms` audio must flow again, and in the end by the `wanted` transport. */
async function survive(net, parties, change, act, wanted, limit_ms) {
  const began = performance.now();
  act();
  let transport;
  await until(`the call to use ${wanted}`, async () => (transport = await net.transport()).startsWith(wanted));
  const moved_within_ms = Math.round(performance.now() - began);
  await sleep(limit_ms);
  const gap_ms = Math.max(...parties.map(({ heard }) => longestGap(heard, began, performance.now())));
  report({ change, gap_ms, moved_within_ms, transport });
  assert.ok(gap_ms < limit_ms);
}

const hangUp = (parties) => parties.forEach((party) => party.stop());

/** Party A sends 1.5 Mbit/s of video into a link of 1 Mbit/s. Says what became of its audio. */
async function overfill(net, link, wanted) {
  const host = { uplink: net.device, downlink: net.router }[link];
  host.run(`tc qdisc add dev eth0 root tbf rate 1mbit burst 3000 latency ${process.env.QUEUE_MS ?? 50}ms`);
  const [a, b] = await call(net, `a narrow ${link}`, wanted, "--video");
  a.startVideo();
  await sleep(3000);
  const [from, videoBefore] = [b.delays.length, b.videoBytes];
  await sleep(5000);
  const delays = b.delays.slice(from).sort((x, y) => x - y);
  const felt = {
    audio_share: Number((delays.length / 250).toFixed(2)),
    median_ms: Math.round(delays[delays.length >> 1]),
    p95_ms: Math.round(delays[Math.floor(delays.length * 0.95)]),
    video_kbps: Math.round(((b.videoBytes - videoBefore) * 8) / 5000),
  };
  report({ link, transport: wanted, ...felt });
  hangUp([a, b]);
  host.run("tc qdisc del dev eth0 root");
  return felt;
}

await main({
  async families() {
    const net = await Topology.start({ sites: SITES });
    const parties = await call(net, "both families", "udp6");
    await survive(net, parties, "IPv6 is dropped", () => net.block("meta nfproto ipv6"), "udp4", FAILOVER_MS);
    hangUp(parties);
    hangUp(await call(net, "IPv6 is dropped", "udp4"));
    net.block();
    net.device.run("ip -6 route del default");
    hangUp(await call(net, "no IPv6", "udp4"));
    net.device.run("ip route add default via 2001:db8:a::1; ip -4 address flush dev eth0");
    hangUp(await call(net, "no IPv4", "udp6"));
    net.block(UDP_UP);
    hangUp(await call(net, "no IPv4 and no UDP", "tcp6"));
  },

  async blocked() {
    const net = await Topology.start({ sites: SITES });
    net.block(UDP_UP, "meta nfproto ipv6");
    hangUp(await call(net, "UDP and IPv6 are dropped", "tcp4"));
    net.device.run("ip -6 address flush dev eth0 scope global; ip -6 route flush default");
    net.block(UDP_DOWN);
    hangUp(await call(net, "UDP is dropped on the way in", "tcp4"));
    net.block(UDP_UP, UDP_DOWN);
    const parties = await call(net, "UDP is dropped", "tcp4");
    await survive(net, parties, "the edge is killed", () => net.signal(parties[0].route.edge, "SIGKILL"), "tcp4", FAILOVER_MS);
    await survive(net, parties, "UDP is let through", () => net.block(), "udp4", FAILOVER_MS);
  },

  async "mid-call"() {
    const net = await Topology.start({ sites: SITES });
    const changes = { "both ways": [UDP_UP, UDP_DOWN], "on the way in": [UDP_DOWN], "on the way out": [UDP_UP] };
    for (const [ways, matches] of Object.entries(changes)) {
      const parties = await call(net, "open", "udp6");
      await survive(net, parties, `UDP is dropped ${ways}`, () => net.block(...matches), "tcp6", FALLBACK_MS);
      await survive(net, parties, "UDP is let through", () => net.block(), "udp", FAILOVER_MS);
      hangUp(parties);
    }
  },

  /** Longer packets vanish without a word: at first from mid-call, and then from the start. IPv6 allows no less than 1,280. */
  async mtu() {
    const net = await Topology.start({ sites: SITES });
    for (const [wanted, mtu, ...others] of [["udp6", 1280], ["udp4", 1200, "meta nfproto ipv6"]]) {
      net.block(...others);
      for (const when of ["in mid-call", "from the start"]) {
        const [a, b] = await call(net, `an MTU of ${mtu} ${when}`, wanted, "--video");
        a.startVideo(4, 1200);
        await sleep(1000);
        const began = performance.now();
        net.block(...others, ...["iifname", "oifname"].map((way) => `${way} != bridge0 meta length > ${mtu}`));
        await sleep(1500);
        const gap_ms = longestGap(b.seen, began, performance.now());
        a.timers.forEach(clearInterval);
        await sleep(400);
        report({ sent: a.videoSent, delivered: b.seen.length, gap_ms });
        assert.ok(gap_ms < FAILOVER_MS && b.seen.length > 0.9 * a.videoSent);
        hangUp([a, b]);
      }
    }
  },

  /** What a party with nothing to say sends, with whatever the races add. */
  async idle() {
    const net = await Topology.start({ sites: SITES });
    const measure = async (state, parties) => {
      await sleep(5000);
      const before = net.datagramsSent();
      await sleep(20_000);
      report({ state, datagrams_a_second: (net.datagramsSent() - before) / 20 / parties.length });
    };
    const ringing = new Party(net.mint("london", "paris")[0]);
    await measure("ringing", [ringing]);
    ringing.stop();
    const parties = await call(net, "open", "udp6");
    parties.forEach((party) => party.timers.forEach(clearInterval));
    await measure("both are muted", parties);
  },

  async backlog() {
    const net = await Topology.start({ sites: SITES });
    for (const link of ["uplink", "downlink"]) {
      net.block();
      if (process.env.COMPARE) await overfill(net, link, "udp6");
      net.block(UDP_UP);
      const { audio_share, median_ms } = await overfill(net, link, "tcp6");
      if (!process.env.COMPARE) assert.ok(audio_share > 0.9 && median_ms < 200);
    }
  },
});
