// Times the silence of a page in Chromium whose Wi-Fi goes down, and which has cellular too. It has a network namespace of
// its own, with a veth for each.
//
//     test/isolated node test/roaming.mjs [--trials 3] [always|earlier|then|fades]...
//
// Cellular is up from before the call, comes up five seconds before Wi-Fi goes down, or comes up only then. With `fades`
// it is always up, and so is Wi-Fi, which only falls silent.

import assert from "node:assert";
import { execSync, spawn } from "node:child_process";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { connect, createServer } from "node:net";
import { tmpdir } from "node:os";
import { pipeline } from "node:stream";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { Browser } from "./browser.mjs";
import { Lab } from "./lab.mjs";
import { OWN_IP } from "./nat.mjs";

const { values, positionals } = parseArgs({ options: { trials: { type: "string", default: "3" } }, allowPositionals: true });

/** Of two interfaces whose kind it can't tell, Chromium prefers the first by name. */
const WIFI = { name: "wlan0", subnet: "198.51.100", delayMs: 5, metric: 1 };
const CELLULAR = { name: "wwan0", subnet: "203.0.113", delayMs: 25, metric: 2 };

/** Runs `act` with a scope like a test's. */
async function scoped(act) {
  const cleanups = [];
  try {
    return await act({ after: (cleanup) => cleanups.unshift(cleanup) });
  } finally {
    for (const cleanup of cleanups) await cleanup();
  }
}

/** The `url` of a server on loopback, as the phone can reach it. */
async function expose(url) {
  const { hostname, port } = new URL(url);
  const server = createServer({ noDelay: true }, (near) => pipeline(near, connect({ host: hostname, port, noDelay: true }), near, () => {}));
  await new Promise((resolve) => server.listen(0, OWN_IP, resolve).unref());
  return Object.assign(new URL(url), { host: `${OWN_IP}:${server.address().port}` }).href;
}

async function startPhone(scope) {
  const holder = spawn("unshare", ["--net", "sh", "-c", "ip link set lo up; echo; exec cat"]);
  await new Promise((resolve) => holder.stdout.once("data", resolve));
  const [inside, folder] = [`nsenter -t ${holder.pid} -n`, mkdtempSync(`${tmpdir()}/meshline-phone-`)];
  scope.after(() => (holder.kill(), rmSync(folder, { recursive: true })));
  writeFileSync(`${folder}/chromium`, `#!/bin/sh\nexec ${inside} chromium "$@"`, { mode: 0o755 });
  return {
    executablePath: `${folder}/chromium`,
    up({ name, subnet, metric }) {
      execSync(`ip link add to-${name} type veth peer name ${name} netns ${holder.pid} &&
        ip address add ${subnet}.1/24 dev to-${name} && ip link set to-${name} up &&
        ${inside} sh -c 'ip link set ${name} addrgenmode none; ip address add ${subnet}.2/24 dev ${name} &&
          ip link set ${name} up && ip route add default via ${subnet}.1 metric ${metric}'`);
      scope.after(() => execSync(`ip link delete to-${name}`));
    },
    fade: ({ name }) => execSync(`ip address flush to-${name}`),
    down: ({ name }) => execSync(`${inside} ip address flush ${name} && ${inside} ip link set ${name} down`),
  };
}

async function trial(scope, lab, desk, when) {
  const [phone, url] = [await startPhone(scope), await expose(desk.url)];
  phone.up(WIFI);
  if (["always", "fades"].includes(when)) phone.up(CELLULAR);
  const args = [`--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE ${OWN_IP}`, `--unsafely-treat-insecure-origin-as-secure=${url}`];
  const mobile = await Browser.start(scope, "chromium", { executablePath: phone.executablePath, pipe: true, args });
  mobile.url = url;
  // Chromium ends its requests when it notices a change of network.
  await sleep(2500);
  const credentials = await lab.call();
  for (const edge of credentials[0].edges) edge.web = await expose(edge.web);
  const [a, b] = await mobile.connect(credentials, desk);
  a.nat.delayMs = WIFI.delayMs;
  await sleep(6000 + 1000 * Math.random());
  if (when === "earlier") phone.up(CELLULAR);
  await sleep(5000);
  if (when === "then") phone.up(CELLULAR);
  assert.ok(a.nat.sender.startsWith(WIFI.subnet), "the call is on Wi-Fi");
  const [edge, began] = [await a.edge(), performance.now()];
  a.nat.changeNetwork(WIFI.subnet);
  a.nat.delayMs = CELLULAR.delayMs;
  phone[when === "fades" ? "fade" : "down"](WIFI);
  await sleep(4000);
  await Promise.all([a.hears(), b.hears()]);
  console.log(JSON.stringify({ when, gapMs: [a, b].map(({ nat }) => nat.gapSince(began)), keptItsEdge: edge === (await a.edge()) }));
  await b.page.close();
}

await scoped(async (scope) => {
  const [desk, lab] = [await Browser.start(scope), await Lab.start(scope, { relays: 3 })];
  for (const when of positionals.length > 0 ? positionals : ["always", "earlier", "then", "fades"]) {
    for (let count = 0; count < values.trials; count++) await scoped((scope) => trial(scope, lab, desk, when));
  }
});
