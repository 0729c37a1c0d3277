// A fleet as an operator makes it, with TURN and TLS on port 443. Each relay and each phone has a network namespace of its own.
// Run it under `isolated`: this namespace is their router.

import assert from "node:assert/strict";
import { execFile, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { copyFileSync, mkdtempSync, readFileSync, readlinkSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { promisify } from "node:util";
import { MESHLINE, until } from "./lab.mjs";

export const shell = (script, enter = []) => execFileSync("env", [...enter, "sh", "-ec", script], { encoding: "utf8" });

/** The first three bytes of the relays' addresses. */
export const SUBNET = "198.51.100";

let links = 0;

export class Host {
  /** It ends with `test`, as does all that it runs. */
  static async start(test) {
    const holder = spawn("unshare", ["--net", "sh", "-c", "ip link set lo up; echo; exec cat"]);
    test.after(() => holder.kill());
    await once(holder.stdout, "data");
    return Object.assign(new Host(), { test, pid: holder.pid, enter: ["nsenter", "--target", `${holder.pid}`, "--net"] });
  }

  shell(script) {
    return shell(script, this.enter);
  }

  spawn(words, options) {
    const child = spawn(this.enter[0], [...this.enter.slice(1), ...words], options);
    this.test.after(() => child.kill("SIGKILL"));
    return child;
  }

  /** Adds the interface `name`, and returns the name of its cable's other end. */
  plug(name, ip, gateway, metric = 1) {
    const far = `v${++links}`;
    shell(`ip link add ${far} type veth peer name ${name} netns ${this.pid}; ip link set ${far} addrgenmode none; ip link set ${far} up`);
    this.shell(`ip link set ${name} addrgenmode none; ip address add ${ip}/24 dev ${name}; ip link set ${name} up
      ip route add default via ${gateway} metric ${metric}; ip route add default via ${gateway} table ${metric}
      ip rule add from ${ip} table ${metric}`);
    return far;
  }

  /** Joins a network of its own. Returns what makes that fade, with the interface still up, and what takes it down. */
  attach(name, metric) {
    const subnet = `10.${links + 1}.0`;
    const far = this.plug(name, `${subnet}.2`, `${subnet}.1`, metric);
    shell(`ip address add ${subnet}.1/24 dev ${far}`);
    return { ip: `${subnet}.2`, fade: () => shell(`echo 0 > /proc/sys/net/ipv4/conf/${far}/forwarding; ip address flush ${far}`), down: () => shell(`ip link delete ${far}`) };
  }
}

export class Fleet {
  folder = mkdtempSync(`${tmpdir()}/meshline-fleet-`);
  relays = [];
  #calls = 0;

  static async start(test) {
    assert.match(shell("ip -brief link"), /^near@far/m, "run this under test/isolated");
    const fleet = new Fleet();
    shell(`ip link add lan type bridge; ip link set lan addrgenmode none; ip link set lan address 02:00:00:00:00:01
      ip address add ${SUBNET}.1/24 dev lan; ip link set lan up; echo 1 > /proc/sys/net/ipv4/ip_forward`);
    for (const [place, site] of ["london", "london", "london", "paris", "paris", "paris"].entries()) {
      const relay = Object.assign(await Host.start(test), { site, name: `${site}/${place % 3}`, ip: `${SUBNET}.${11 + place}` });
      assert.notEqual(readlinkSync(`/proc/${relay.pid}/ns/net`), readlinkSync("/proc/self/ns/net"));
      shell(`ip link set ${relay.plug("eth0", relay.ip, `${SUBNET}.1`)} master lan`);
      fleet.relays.push(Object.assign(relay, { folder: `${fleet.folder}/fleet/${relay.name.replace("/", "-")}` }));
    }
    writeFileSync(`${fleet.folder}/hosts`, fleet.relays.map(({ ip, site }) => `${ip} ${site} tcp=443 web=wss://${ip}\n`).join(""));
    await fleet.#run("fleet", "hosts", "--turn", "--open-admin", "--lanes", "1");
    shell(`cd ${fleet.folder}; openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=example.com \\
      -keyout privkey.pem -out fullchain.pem 2>/dev/null`);
    for (const { folder } of fleet.relays) ["privkey.pem", "fullchain.pem"].forEach((it) => copyFileSync(`${fleet.folder}/${it}`, `${folder}/${it}`));
    await fleet.recover();
    const sidecar = spawn(MESHLINE, ["sidecar", "--dir", `${fleet.folder}/sidecar`, "--listen", "127.0.0.1:0", "--server-side", `${SUBNET}.1`]);
    test.after(async () => {
      await Promise.all([sidecar, ...fleet.relays.map((it) => it.process)].map(kill));
      rmSync(fleet.folder, { recursive: true, force: true, maxRetries: 10 });
    });
    fleet.sidecar = `http://${JSON.parse(await once(sidecar.stdout, "data")).listen}`;
    return fleet;
  }

  /** Starts the relays that do not run, and waits until all are ready. */
  async recover() {
    for (const relay of this.relays) {
      relay.process ??= relay.spawn([MESHLINE, "relay", "--config", `${relay.folder}/relay.toml`], { stdio: ["ignore", "ignore", process.env.LOGS ? "inherit" : "ignore"] });
    }
    const isReady = ({ ip }) => fetch(`http://${ip}:9400/readyz`).then((it) => it.ok, () => false);
    await until("every relay", async () => (await Promise.all(this.relays.map(isReady))).every(Boolean));
  }

  async kill(ip) {
    const relay = this.relays.find((it) => it.ip === ip);
    await kill(relay.process);
    relay.process = undefined;
  }

  /** Takes the relay at `ip` out of use, or puts it back. */
  drain(ip, isDrained = true) {
    return this.#run("drain", "--relay", this.relays.find((it) => it.ip === ip).name, ...(isDrained ? [] : ["--undo"]));
  }

  /** The credentials of a new call. They are the same, whoever will use them. */
  async call(...flags) {
    const files = ["a", "b"].map((party) => `${this.folder}/${this.#calls++}${party}.json`);
    await this.#run("mint", "--pages", "--from", "london", "--to", "paris", ...flags, ...files);
    return files.map((file) => JSON.parse(readFileSync(file)));
  }

  #run(...words) {
    return promisify(execFile)(MESHLINE, words, { cwd: this.folder });
  }
}

async function kill(child) {
  if (child?.kill("SIGKILL")) await once(child, "exit");
}
