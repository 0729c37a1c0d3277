// Real relays, in a lab.

import { execFile, spawn } from "node:child_process";
import { createHmac } from "node:crypto";
import { existsSync, mkdtempSync, readFileSync, writeFileSync } from "node:fs";
import { rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

export const MESHLINE = process.env.MESHLINE ?? fileURLToPath(new URL("../../../target/debug/meshline", import.meta.url));

/** Returns the first truthy result of `attempt`. The patience is for a small, busy machine. */
export async function until(what, attempt, patienceMs = 45_000) {
  for (const began = performance.now(); performance.now() - began < patienceMs; await sleep(50)) {
    const found = await attempt();
    if (found) return found;
  }
  throw new Error(`gave up waiting for ${what}`);
}

export class Lab {
  #folder = mkdtempSync(`${tmpdir()}/meshline-pages-`);
  #process;
  #calls = 0;

  /** The mailbox is at `store`. The lab ends with `test`. */
  static async start(
    test,
    { sites = ["london", "new-york", "paris"], relays = 2, linkMbps = 100, store = sites.at(-1), rttMs } = {},
  ) {
    const lab = new Lab();
    const world = {
      sites,
      relays_per_site: relays,
      relay_mbps: 1000,
      link_mbps: linkMbps,
      stores: [[store, store, store]],
    };
    const keys = Object.entries(world).map(([key, value]) => `${key} = ${JSON.stringify(value)}\n`);
    if (rttMs) keys.push(`[[world.link]]\nbetween = ${JSON.stringify(sites)}\nrtt_ms = ${rttMs}\n`);
    writeFileSync(`${lab.#folder}/world.toml`, `seed = 1\nduration_s = 1\n[world]\n${keys.join("")}`);
    const flags = ["lab", "up", `${lab.#folder}/world.toml`, "--dir", lab.dir];
    lab.#process = spawn(MESHLINE, flags, { stdio: ["ignore", "ignore", "inherit"] });
    test.after(() => lab.#stop());
    await until("the lab", () => existsSync(`${lab.dir}/cluster.json`));
    return lab;
  }

  get dir() {
    return `${this.#folder}/lab`;
  }

  get cluster() {
    return JSON.parse(readFileSync(`${this.dir}/cluster.json`));
  }

  /** The credentials of a new call. */
  async call(from = "london", to = "new-york", ...flags) {
    const files = ["a", "b"].map((party) => `${this.#folder}/${this.#calls++}${party}.json`);
    await this.#run("call", "--pages", "--from", from, "--to", to, ...flags, ...files);
    return files.map((file) => JSON.parse(readFileSync(file)));
  }

  deny(call) {
    return this.operate("deny", "--call", call);
  }

  /** Runs an operator's command on the lab's directory. */
  operate(command, ...flags) {
    return promisify(execFile)(MESHLINE, [command, "--directory", `${this.dir}/directory.toml`, ...flags]);
  }

  /** Writes a new issuer's key to a `file`, and gives the directory's line that lists it. */
  async keygen(file) {
    return (await promisify(execFile)(MESHLINE, ["keygen", "--kind", "issuer", file])).stdout.trim();
  }

  fault(kind, target, seconds) {
    return this.#run("fault", `kind = "${kind}", target = ${JSON.stringify(target)}, for_s = ${seconds}`);
  }

  /** Waits until every relay runs and is ready. */
  recovery() {
    const isReady = ({ admin }) =>
      fetch(`${admin}/readyz`).then(
        (answer) => answer.ok,
        () => false,
      );
    return until("every relay", async () => (await Promise.all(this.cluster.relays.map(isReady))).every(Boolean));
  }

  /** The `iceServers` of a site. The `terms` follow the expiry in the user name. */
  turnServers(site, terms = "") {
    const [{ relays, turn_secret }, username] = [this.cluster, `${Math.floor(Date.now() / 1000) + 3600}${terms}:someone`];
    const credential = createHmac("sha1", turn_secret).update(username).digest("base64");
    return relays
      .filter((relay) => relay.site === site)
      .map(({ turn }) => ({ urls: `turn:${turn}`, username, credential }));
  }

  #run(verb, ...flags) {
    return promisify(execFile)(MESHLINE, ["lab", verb, "--dir", this.dir, ...flags]);
  }

  /** Relays outlive the lab by a moment, and may still make a file. Unlike `rmSync`, `rm` lists a folder again when it retries. */
  async #stop() {
    this.#process.kill("SIGKILL");
    await rm(this.#folder, { recursive: true, force: true, maxRetries: 10 });
  }
}
