#!/usr/bin/env node
// Holds real WebRTC calls in a lab, makes their edges fail, and reports what the calls felt. See README.md.

import { execFile, spawn } from "node:child_process";
import { existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { availableParallelism, loadavg, tmpdir } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs, promisify } from "node:util";
import { STACKS } from "./stacks.mjs";
import { longestGap, Tap } from "./tap.mjs";

const DEFAULTS = {
  meshline: "target/release/meshline",
  stack: "chromium",
  from: "london",
  to: "new-york",
  world: "", // a folder, as for `meshline lab up`
  calls: "4",
  video: "180", // the picture's height, or 0
  picture: "test", // or "noise", of which Chromium sends as much as it may
  "video-kbps": "1500", // the tokens' limit
  "last-miles": "", // A's and B's, as in "lte,wifi"
  "loss-percent": "10", // of a lossy edge
  "detour-ms": "0", // by which the site that the backend has guessed is farther from party A than it should be
  "age-s": "60",
  trials: "20",
  "down-s": "3",
  "steady-s": "60",
};
const options = Object.fromEntries(Object.entries(DEFAULTS).map(([name, value]) => [name, { type: "string", default: value }]));
const { values: given, positionals: wanted } = parseArgs({ options, allowPositionals: true });
const downS = Number(given["down-s"]);

const folder = mkdtempSync(`${tmpdir()}/meshline-trials-`);
const lab = (verb, ...rest) => promisify(execFile)(given.meshline, ["lab", verb, "--dir", `${folder}/lab`, ...rest]);
const cluster = () => JSON.parse(readFileSync(`${folder}/lab/cluster.json`));
const KEYS = { lossy: `, loss_percent = ${given["loss-percent"]}` };
const fault = (kind, target) => lab("fault", `kind = "${kind}", target = "${target}", for_s = ${downS}${KEYS[kind] ?? ""}`);
const report = (line) => console.log(JSON.stringify(line));
const load = () => `${loadavg()[0].toFixed(1)} on ${availableParallelism()} cores`;

async function until(what, isSo) {
  for (const began = performance.now(); !(await isSo()); await sleep(100)) {
    if (performance.now() - began > 60_000) throw new Error(`gave up waiting for ${what}`);
  }
}

async function startLab() {
  const sites = JSON.stringify([...new Set([given.from, given.to, "paris", "toronto"])]);
  const world = `sites = ${sites}\nrelays_per_site = 3\nrelay_mbps = 1000\nlink_mbps = 1000\n`;
  writeFileSync(`${folder}/world.toml`, `seed = 1\nduration_s = 1\n[world]\n${world}`);
  const flags = ["--dir", `${folder}/lab`, "--redb", ...(given.world ? ["--world", given.world] : [])];
  return spawn(given.meshline, ["lab", "up", `${folder}/world.toml`, ...flags], { stdio: ["ignore", "ignore", "inherit"] });
}

/** Party A, whose edge is the one that fails, offers in even calls and answers in odd ones. */
async function place(stack, number) {
  const [files, video] = [["a", "b"].map((party) => `${folder}/${number}${party}.json`), Number(given.video)];
  await lab("call", "--from", given.from, "--to", given.to, ...(video ? ["--video-kbps", given["video-kbps"]] : []), ...files);
  const credentials = files.map((file) => JSON.parse(readFileSync(file)));
  const taps = [0, 1].map((party) => new Tap(given["last-miles"].split(",")[party]));
  taps[0].detours = credentials[0].edges.map(({ name }) => (name.startsWith(given.from) ? Number(given["detour-ms"]) : 0));
  const began = performance.now();
  const ice = await Promise.all(taps.map((tap, party) => tap.front(credentials[party].ice)));
  const read = await stack.connect({ ice, offerer: number % 2, video, isGuided: given["last-miles"] !== "" });
  return { taps, read, began, role: number % 2 ? "answerer" : "offerer", edge: () => credentials[0].edges[taps[0].edge]?.name };
}

/** One of the ICE agents' counters, summed over the relays that answer. */
async function counted(name) {
  const read = ({ admin }) => fetch(`${admin}/metrics`).then((page) => page.text(), () => "");
  const pages = await Promise.all(cluster().relays.map(read));
  return pages.reduce((sum, page) => sum + Number(page.match(`\nmeshline_ice_${name}_total (\\d+)`)?.[1] ?? 0), 0);
}

/** What the parties of some calls felt while `act` ran: the worst of each figure, for A and for B. */
async function observe(calls, act) {
  const read = () => Promise.all(calls.map((call) => call.read()));
  const [before, began] = [await read(), performance.now()];
  await act();
  const [ended, after] = [performance.now(), await read()];
  const worst = (figure) => [0, 1].map((party) => Math.max(...calls.map((_, call) => figure(call, party))));
  const grew = (stream, key) => (call, party) => (after[call][party][stream]?.[key] ?? 0) - (before[call][party][stream]?.[key] ?? 0);
  const ratio = (above, below, scale) => (call, party) => Number(((scale * above(call, party)) / (below(call, party) || 1)).toFixed(2));
  return {
    gap_ms: worst((call, party) => longestGap(calls[call].taps[party].audio, began, ended)),
    audio_lost: worst(grew("audio", "packetsLost")),
    jitter_buffer_ms: worst(ratio(grew("audio", "jitterBufferDelay"), grew("audio", "jitterBufferEmittedCount"), 1000)),
    video_kbps: worst(ratio(grew("video", "bytesReceived"), () => ended - began, 8)),
    video_lost: worst(grew("video", "packetsLost")),
    // Resends make up for losses, so what the receiver asked for is counted too.
    video_resent_percent: worst(ratio(grew("sending", "retransmittedPacketsSent"), grew("sending", "packetsSent"), 100)),
    video_limited_by: after.flat().map((party) => party.sending?.qualityLimitationReason).filter(Boolean).join(),
    video_reordered: worst((call, party) => calls[call].taps[party].overtaken.filter(({ at }) => at >= began).length),
    // A freeze is the sender's own if the gap between frames was there when they left it.
    frame_gap_ms: worst((call, party) => longestGap(calls[call].taps[party].frames.heard, began, ended)),
    frame_gap_at_sender_ms: worst((call, party) => longestGap(calls[call].taps[1 - party].frames.sent, began, ended)),
    nacks: worst(grew("video", "nackCount")),
    freezes: worst(grew("video", "freezeCount")),
    frozen_ms: worst(grew("video", "totalFreezesDuration")).map((seconds) => Math.round(1000 * seconds)),
    is_connected: after.flat().every((party) => party.state === "connected"),
  };
}

/** Every relay is up, and every party A is at home and has checked each candidate since. */
async function recovery(calls) {
  await until("the relays", () => cluster().relays.every((relay) => relay.running));
  const since = performance.now() + 500;
  const hasChecked = ({ checks }) => new Set(checks.filter(({ at }) => at > since).map(({ index }) => index)).size;
  const isReady = ({ taps: [tap], edge }) => edge().startsWith(given.from) && hasChecked(tap) === tap.candidates;
  await until("the parties to be at home", () => calls.every(isReady));
  await sleep(500);
}

async function strike(calls, kind) {
  const [gaps, lost, frameGaps, freezes] = [[], [], [], []];
  for (let trial = 0; trial < Number(given.trials); trial++) {
    const { edge, role } = calls[trial % calls.length];
    const target = kind === "outage" ? given.from : edge();
    const hit = calls.filter((call) => call.edge().startsWith(target));
    const act = async () => (kind === "rebind" ? hit.forEach(({ taps }) => taps[0].rebind()) : fault(kind, target));
    const felt = await observe(hit, () => act().then(() => sleep(downS * 1000 + 1500)));
    report({ kind, target, role, calls_hit: hit.length, ...felt });
    gaps.push(Math.max(...felt.gap_ms));
    lost.push(...felt.audio_lost);
    frameGaps.push(Math.max(...felt.frame_gap_ms));
    freezes.push(Math.max(...felt.frozen_ms));
    await recovery(calls);
  }
  const [gaps_ms, frame_gaps_ms, frozen_ms] = [gaps, frameGaps, freezes].map((all) => all.sort((a, b) => a - b));
  const repeats = calls.flatMap(({ taps }) => taps).reduce((sum, tap) => sum + tap.repeats, 0);
  report({ summary: kind, gaps_ms, frame_gaps_ms, frozen_ms, most_audio_lost: Math.max(...lost), repeats, load: load() });
}

const TRIALS = {
  ...Object.fromEntries(["crash", "pause", "isolate", "drain", "outage", "lossy", "rebind"].map((kind) => [kind, (calls) => strike(calls, kind)])),
  async steady(calls) {
    const before = await counted("shaped");
    const felt = await observe(calls, () => sleep(given["steady-s"] * 1000));
    report({ kind: "steady", ...felt, held_back: (await counted("shaped")) - before, load: load() });
  },
  /** How the first party's estimator and encoder move, twice a second. */
  async rates([call]) {
    for (let [before] = await call.read(), step = 0; step < 2 * given["steady-s"]; step++) {
      const [now, far] = await sleep(500).then(call.read);
      const sent = (8 * (now.sending.bytesSent - before.sending.bytesSent)) / (now.sending.timestamp - before.sending.timestamp);
      const kbps = [now.estimate / 1000, now.sending.targetBitrate / 1000, sent].map(Math.round);
      report({ estimate_target_sent_kbps: kbps, resent: now.sending.retransmittedPacketsSent, held_back: await counted("shaped"), freezes: far.video.freezeCount });
      before = now;
    }
  },
  async restarts(calls) {
    for (const { name } of cluster().relays) {
      const felt = await observe(calls, () => fault("drain", name).then(() => sleep(downS * 1000 + 1000)).then(() => recovery(calls)));
      report({ kind: "restart", target: name, ...felt });
    }
  },
  /** Where each party A has got to since its call began, and what that has cost. */
  async placement(calls) {
    for (const { taps, read, began, edge } of calls) {
      const [{ checks, moves }, parties] = [taps[0], await read()];
      const since = (at) => Math.round(at - checks[0].at);
      report({
        kind: "placement",
        edge: edge(),
        moves,
        first_checks_ms: Array.from({ length: taps[0].candidates }, (_, at) => since(checks.find(({ index }) => index === at)?.at)),
        first_audio_ms: taps.map(({ audio }) => Math.round(audio[0] - began)),
        gap_ms: taps.map(({ audio }) => longestGap(audio, audio[0], performance.now())),
        audio_lost: parties.map((party) => party.audio?.packetsLost),
        repeats: taps.map((tap) => tap.repeats),
      });
    }
  },
  /** How often the stack checks, for comparison with the simulator's model of it. */
  async checks([{ taps: [tap] }]) {
    const recent = tap.checks.filter(({ at }) => at > performance.now() - 8000);
    const steps = recent.slice(1).map(({ at }, index) => at - recent[index].at).sort((a, b) => a - b);
    report({
      kind: "checks",
      candidates: tap.candidates,
      candidates_checked: new Set(recent.map(({ index }) => index)).size,
      pairs: new Set(tap.checks.map(({ index, source }) => `${index} ${source}`)).size,
      between_ms: Math.round(steps[steps.length >> 1]),
      nominations: recent.filter(({ nominates }) => nominates).length,
    });
  },
};

if (wanted.length === 0 || !wanted.every((name) => name in TRIALS)) {
  console.error(`usage: trials.mjs [--${Object.keys(DEFAULTS).join("|")} VALUE]... ${Object.keys(TRIALS).join("|")}...`);
  process.exit(2);
}
const world = await startLab();
let stack;
process.on("SIGINT", () => process.exit(1)).on("SIGTERM", () => process.exit(1));
process.on("exit", () => {
  world.kill("SIGKILL");
  stack?.stop();
  if (process.env.KEEP_LOGS) console.error(`the logs are in ${folder}/lab/logs`);
  else rmSync(folder, { recursive: true, force: true, maxRetries: 5 });
});
stack = await STACKS[given.stack](given);
await until("the lab", () => existsSync(`${folder}/lab/cluster.json`));
const calls = [];
while (calls.length < Number(given.calls)) calls.push(await place(stack, calls.length));
await until("audio in every call", () => calls.every(({ taps }) => taps.every((tap) => tap.audio.length > 50)));
await sleep(given["age-s"] * 1000);
for (const name of wanted) await TRIALS[name](calls);
process.exit(0);
