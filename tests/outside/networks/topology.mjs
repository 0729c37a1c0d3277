// A device, a router and some relays, each in a network namespace of its own. The running program is the device.
//
//     device ─ eth0, wlan0 ─ router (firewall, shaper) ─ bridge ─ relays, at 192.0.2.n and 2001:db8::n

import { execFileSync, spawn, spawnSync } from "node:child_process";
import { mkdtempSync, readFileSync, readlinkSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

export const MESHLINE = resolve(process.env.MESHLINE ?? "target/release/meshline");

/** The exit status where the system gives no namespaces. */
const SKIPPED = 77;

const INTERFACES = { eth0: ["198.51.100", "2001:db8:a"], wlan0: ["203.0.113", "2001:db8:b"] };
const TRANSPORTS = { udp4: "ip protocol udp", udp6: "ip6 nexthdr udp", tcp4: "ip protocol tcp", tcp6: "ip6 nexthdr tcp" };

/** Runs the one of `cases` that the command line names, as root of new namespaces. Nothing outlives it. */
export async function main(cases) {
  const name = process.argv[2];
  if (!(name in cases)) {
    console.error(`usage: ${process.argv[1]} ${Object.keys(cases).join("|")}`);
    process.exit(2);
  }
  if (process.pid !== 1) {
    const flags = ["--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child"];
    if (spawnSync("unshare", [...flags, "true"]).status !== 0) process.exit(SKIPPED);
    process.exit(spawnSync("unshare", [...flags, ...process.argv], { stdio: "inherit" }).status ?? 1);
  }
  await cases[name]();
  process.exit(0);
}

export async function until(what, isSo) {
  for (const began = performance.now(); !(await isSo()); await sleep(10)) {
    if (performance.now() - began > 60_000) throw new Error(`gave up waiting for ${what}`);
  }
}

export const report = (line) => console.log(JSON.stringify(line));

/** The longest stretch between two moments that has none of the `times`. */
export function longestGap(times, from, to) {
  const within = [times.findLast((at) => at < from) ?? from, ...times.filter((at) => at >= from && at < to), to];
  return Math.round(Math.max(...within.slice(1).map((at, index) => at - within[index])));
}

class Host {
  constructor(pid) {
    this.pid = pid;
  }

  static async create() {
    const { pid } = spawn("unshare", ["--net", "sleep", "infinity"]);
    await until("a namespace", () => readlinkSync(`/proc/${pid}/ns/net`) !== readlinkSync("/proc/1/ns/net"));
    return new Host(pid).prepare();
  }

  prepare() {
    this.run("ip link set lo up; echo 0 > /proc/sys/net/ipv6/conf/default/accept_dad");
    return this;
  }

  run = (script) => execFileSync("nsenter", ["-t", this.pid, "-n", "sh", "-ec", script], { encoding: "utf8" });
}

export class Topology {
  folder = mkdtempSync(`${tmpdir()}/meshline-networks-`);
  device = new Host(1).prepare();
  #relays = new Map();
  #calls = 0;

  /** Sets a relay up at each of the `sites`, as docs/operate/deploy.md says, and waits until all are ready. */
  static async start({ sites, interfaces = ["eth0"] }) {
    const self = new Topology();
    process.on("exit", () => rmSync(self.folder, { recursive: true, force: true }));
    self.router = await Host.create();
    self.router.run(`
      echo 1 > /proc/sys/net/ipv4/ip_forward; echo 1 > /proc/sys/net/ipv6/conf/all/forwarding
      ip link add bridge0 up type bridge; ip address add 192.0.2.254/24 dev bridge0; ip address add 2001:db8::fe/64 dev bridge0
      nft 'add table inet t; add chain inet t firewall { type filter hook forward priority 0; }
        add chain inet t tally { type filter hook postrouting priority 0; }
        add counter inet t sent; add rule inet t tally iifname eth0 meta l4proto udp counter name sent
        ${Object.entries(TRANSPORTS).map(([name, match]) => `add counter inet t ${name}
        add rule inet t tally iifname bridge0 oifname != bridge0 ${match} th sport != 9400 counter name ${name}`).join("\n")}'`);
    interfaces.forEach((name, index) => self.#plugIn(name, 100 + index));

    const hosts = sites.map((site, index) => `192.0.2.${index + 1} ${site} ipv6=2001:db8::${index + 1} tcp=443\n`);
    writeFileSync(`${self.folder}/hosts`, hosts.join(""));
    for (const line of self.#meshline("fleet", "hosts", "--lanes", "2", "--open-admin").trim().split("\n")) {
      const [, name, number] = line.match(/^(\S+)\s+192\.0\.2\.(\d+)/);
      await self.#addRelay(name, number);
    }
    await self.ready();
    return self;
  }

  #meshline = (...rest) => execFileSync(MESHLINE, rest, { cwd: this.folder, encoding: "utf8", stdio: "pipe" });

  #plugIn(name, metric) {
    const [v4, v6] = INTERFACES[name];
    this.device.run(`ip link add ${name} up type veth peer name ${name} netns ${this.router.pid}`);
    this.router.run(`ip link set ${name} up; ip address add ${v4}.1/24 dev ${name}; ip address add ${v6}::1/64 dev ${name}`);
    this.device.run(`
      ip address add ${v4}.2/24 dev ${name}; ip route add default via ${v4}.1 metric ${metric}
      ip address add ${v6}::2/64 dev ${name}; ip route add default via ${v6}::1 metric ${metric}`);
  }

  async #addRelay(name, number) {
    const host = await Host.create();
    this.router.run(`ip link add relay${number} master bridge0 up type veth peer name eth0 netns ${host.pid}`);
    // Without that limit a run of datagrams would reach the firewall as one long packet.
    host.run(`
      ip link set eth0 up gso_max_segs 1
      ip address add 192.0.2.${number}/24 dev eth0; ip route add default via 192.0.2.254
      ip address add 2001:db8::${number}/64 dev eth0; ip route add default via 2001:db8::fe`);
    this.#relays.set(name, { host, number });
    this.startRelay(name);
  }

  startRelay(name) {
    const [relay, config] = [this.#relays.get(name), `${this.folder}/fleet/${name.replace("/", "-")}/relay.toml`];
    const options = { stdio: ["ignore", "ignore", "inherit"], env: { MESHLINE_LOG: "error", ...process.env } };
    relay.process = spawn("nsenter", ["-t", relay.host.pid, "-n", MESHLINE, "relay", "--config", config], options);
  }

  signal = (name, signal) => this.#relays.get(name).process.kill(signal);

  /** The name of the relay that has this address. */
  relayAt = (address) => [...this.#relays].find(([, { number }]) => number === address.match(/\d+$/)[0])[0];

  async ready() {
    for (const { number } of this.#relays.values()) {
      const ask = (host) => fetch(`http://${host}:9400/readyz`).then((answer) => answer.ok, () => false);
      await until("the relays", async () => (await ask(`192.0.2.${number}`)) || (await ask(`[2001:db8::${number}]`)));
    }
  }

  /** A new call's two credentials, each with its file. */
  mint(from, to, ...flags) {
    const files = ["a", "b"].map((party) => `${this.folder}/${this.#calls++}${party}.json`);
    this.#meshline("mint", "--from", from, "--to", to, ...flags, ...files);
    return files.map((file) => ({ file, ...JSON.parse(readFileSync(file)) }));
  }

  /** Makes the router drop, silently, what matches any of these nftables expressions, and nothing else. */
  block(...matches) {
    const rules = matches.map((match) => `add rule inet t firewall ${match} drop`);
    this.router.run(`nft '${["flush chain inet t firewall", ...rules].join("; ")}'`);
  }

  /**
   * The transport that brings the device nine tenths of its bytes in the next half second. It is plain "udp" if
   * that takes both families, as when the two parties' races had different winners, and else "mixed".
   */
  async transport() {
    const before = this.bytes();
    await sleep(500);
    const grown = Object.entries(this.bytes()).map(([name, bytes]) => [name, bytes - before[name]]);
    const total = grown.reduce((sum, [, bytes]) => sum + bytes, 0);
    grown.push(["udp", grown.reduce((sum, [name, bytes]) => sum + (name.startsWith("udp") ? bytes : 0), 0)]);
    return grown.find(([, bytes]) => bytes > 0.9 * total)?.[0] ?? "mixed";
  }

  /** What each transport has brought the device. */
  bytes() {
    return Object.fromEntries(this.#counters().flatMap(({ name, bytes }) => (name in TRANSPORTS ? [[name, bytes]] : [])));
  }

  datagramsSent = () => this.#counters().find(({ name }) => name === "sent").packets;

  #counters = () => JSON.parse(this.router.run("nft --json list counters")).nftables.flatMap((it) => it.counter ?? []);
}

/** What a firewall that passes only TCP drops. Relays still reach each other. */
export const UDP_UP = "iifname != bridge0 meta l4proto udp";
export const UDP_DOWN = "oifname != bridge0 meta l4proto udp";
