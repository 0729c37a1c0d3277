// Calls between two pages in Chromium, each with one story, on a seed. Each record is compared with what the pages had.
// Usage: random_records.mjs FIRST..END. It fails if a record is wrongly usable, or blames another part than the story harmed.
// A busy machine harms calls too, so what it says of a call that was harmed outside its story is only counted.
/* global camera, peer, had -- of the page */
import { CASE, Fleet, Tab, chromium, drop, main, need, sleep } from "../../../rig/pages.mjs";

/** @typedef {{a: Tab, b: Tab, fleet: Fleet, draw: (least: number, most: number) => number}} Stage */

/** Keeps the longest gap in the audio, and the share that was lost. */
function watch() {
  window.had = { gapMs: 0, last: 0, loss: 0 };
  setInterval(async () => {
    const stats = await peer.getStats().catch(() => new Map());
    const audio = [...stats.values()].filter((it) => it.type === "inbound-rtp" && it.kind === "audio" && it.packetsReceived);
    had.last = Math.max(had.last, ...audio.map((it) => it.lastPacketReceivedTimestamp));
    const now = Math.max(0, ...[...stats.values()].map((it) => it.timestamp));
    if (had.last) had.gapMs = Math.max(had.gapMs, now - had.last);
    had.loss = Math.max(0, ...audio.map((it) => (it.packetsLost > 12 ? it.packetsLost / it.packetsReceived : 0)));
  }, 40);
}

async function addCamera() {
  const stream = await navigator.mediaDevices.getUserMedia({ video: { width: 160, height: 120, frameRate: 15 } });
  window.camera = stream.getVideoTracks()[0];
  peer.addTrack(camera, stream);
}

/** @param {boolean} isOn @param {string} way */
function switchCamera(isOn, way) {
  const video = peer.getTransceivers().findLast((it) => it.receiver.track.kind === "video" && it.sender.track === camera) ?? window.video;
  window.video = video;
  if (way === "enabled") camera.enabled = isOn;
  if (way === "direction") video.direction = isOn ? "sendrecv" : "recvonly";
  if (way === "replaceTrack") return video.sender.replaceTrack(isOn ? camera : null);
  if (way === "removeTrack") isOn ? peer.addTrack(camera) : peer.removeTrack(video.sender);
}

/** @type {(way: string) => (stage: Stage) => Promise<void>} */
const cameraOff = (way) => async ({ b, draw }) => {
  await b.page.evaluate(addCamera);
  await sleep(3000);
  for (let turn = 0; turn < 6; turn++) await b.page.evaluate(switchCamera, turn % 2 === 1, way), await sleep(draw(500, 3000));
};

/** @type {(ends: string[], percent: number) => (stage: Stage) => Promise<object>} Loses packets at B's own ports. */
const lastMile = (ends, percent) => async ({ b, draw }) => {
  const ports = await b.page.evaluate(async () => [...(await peer.getStats()).values()].filter((it) => it.type === "local-candidate").map((it) => it.port));
  const heal = drop(...ends.map((end) => `udp ${end} { ${[...new Set(ports)]} } ${percent < 100 ? `numgen random mod 100 < ${percent}` : ""}`));
  await sleep(percent < 100 ? 8000 : draw(500, 3000));
  heal();
  return { "last-mile": "b" };
};

/** @type {(most: number) => (stage: Stage) => Promise<object>} */
const absence = (most) => async ({ b, draw }) => {
  await b.page.goto(`${b.page.url()}elsewhere`);
  await sleep(draw(most / 60, most));
  await b.reload();
  await b.page.evaluate(watch);
  return { "last-mile": "b" };
};

/** @type {Record<string, (stage: Stage) => Promise<unknown>>} Each returns the part that it harms, if any. */
const STORIES = {
  nothing: async () => {},
  ...Object.fromEntries(["enabled", "direction", "replaceTrack", "removeTrack"].map((way) => [way, cameraOff(way)])),
  reload: absence(0),
  shortAbsence: absence(10_000),
  longAbsence: absence(55_000),
  offline: lastMile(["sport", "dport"], 100),
  uplinkCut: lastMile(["sport"], 100),
  downlinkCut: lastMile(["dport"], 100),
  uplinkLossy: lastMile(["sport"], 15),
  downlinkLossy: lastMile(["dport"], 15),
  async edgeKilled({ b, fleet }) {
    const { edge } = b.last("route") ?? b.last("admitted");
    await fleet.kill(edge);
    await sleep(3000);
    fleet.start(edge);
    await fleet.serving([edge]);
    return "overlay";
  },
  async linkCut({ fleet, draw }) {
    const [near, far] = ["london", "paris"].map((site) => fleet.relays.filter((it) => it.startsWith(site)).map((it) => fleet.hosts.get(it)));
    const heal = drop(`ip saddr { ${near} } ip daddr { ${far} }`, `ip saddr { ${far} } ip daddr { ${near} }`);
    await sleep(draw(400, 1500));
    heal();
    return "overlay";
  },
};

/** Plays the call of a `seed`, and returns how its record compares. @param {Fleet} fleet @param {any} browser @param {number} seed */
async function play(fleet, browser, seed) {
  const [story, name] = [Object.keys(STORIES)[seed % Object.keys(STORIES).length], `call-${seed}`];
  let turn = 0;
  const draw = (/** @type {number} */ least, /** @type {number} */ most) => least + (most - least) * (Math.abs(Math.sin(seed * 99 + ++turn) * 1e4) % 1);
  const credentials = fleet.mint("--call", name, "--video");
  const tabs = [await Tab.open(browser, "A", credentials[0]), await Tab.open(browser, "B", credentials[1])];
  const [a, b] = tabs;
  const talk = async () => {
    for (const tab of tabs) await need(`${tab.name}'s audio in ${story}`, () => tab.hears());
    await sleep(draw(4000, 7000));
    return Promise.all(tabs.map((tab) => tab.page.evaluate(() => had)));
  };
  for (const tab of tabs) await Object.assign(tab, { isQuiet: true }).join(), await tab.page.evaluate(watch);
  const before = await talk();
  const culprit = await STORIES[story]({ a, b, fleet, draw });
  const truths = await talk();
  await a.hangUp();
  let record;
  await need("the record", async () => (await sleep(1000), (record = JSON.parse(fleet.run("trace", name, "--json"))).is_complete), 60_000);
  for (const tab of tabs) await tab.page.close();

  const isHarmed = (/** @type {any[]} */ all, /** @type {number} */ ms) => all.some((it) => it.gapMs >= ms || it.loss > 0.02);
  const isNoisy = isHarmed(before, 150) || (!culprit && isHarmed(truths, 150));
  const blames = record.parties.map((/** @type {any} */ it) => JSON.stringify(it.blame));
  const isMisplaced = blames.some((/** @type {string} */ it) => !["null", '"unknown"', JSON.stringify(culprit)].includes(it));
  const isWrong = (record.blame === null && isHarmed(truths, 280)) || isMisplaced;
  const outcome = isNoisy ? "noisy" : isWrong ? "WRONG" : record.blame === "unknown" ? "unknown" : "right";
  const gaps = record.parties.map((/** @type {any} */ it) => it.at_edge.audio.worst_gap_ms);
  console.log(`${seed} ${story}: ${outcome}; blames ${blames}; gaps ${gaps} ms, and by the pages ${truths.map((it) => Math.round(it.gapMs))}`);
  if (outcome !== "right") console.log(JSON.stringify(record));
  return outcome;
}

await main(async () => {
  const [fleet, browser] = await Promise.all([Fleet.start({ stores: 0, flags: ["--open-admin"] }), chromium()]);
  const [first, end] = CASE.split("..").map(Number);
  const tally = { right: 0, unknown: 0, noisy: 0, WRONG: 0 };
  for (let seed = first; seed < end; seed++) tally[await play(fleet, browser, seed)]++;
  return [tally.WRONG > 0, JSON.stringify(tally)];
});
