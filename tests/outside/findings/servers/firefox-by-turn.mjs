// Usage, from a checkout's root: node firefox-by-turn.mjs CASE [--control]
//
// Two pages in Firefox reach only TURN's port, and `join` turns to their `iceServers`.
//
//   mute   The credentials last 25 s, which stands for the usual hour. After that, B mutes for 4 s. With --control they last an hour.
//   edge   The same, but A's edge is killed.
//   worn   They last an hour. B mutes eight times, and then A's edge is killed. With --control B never mutes.

/* global meshline, peer, track, events -- of the page */
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { CASE, PACKAGE, PROGRAM, isControl, main, need, sleep, until } from "../../../rig/pages.mjs";

process.env.MESHLINE = PROGRAM;
const { Browser } = await import(`${PACKAGE}/test/browser.mjs`);
const { Fleet, SUBNET, shell } = await import(`${PACKAGE}/test/fleet.mjs`);

/** ICE on TCP is known by STUN's cookie, after two bytes of length. */
const WALL = `ip daddr != ${SUBNET}.0/24 accept; tcp dport 443 @ih,48,32 0x2112a442 drop; tcp dport { 443, 9400 } accept; udp dport 3478 accept; drop`;

async function join(credential) {
  const stream = await navigator.mediaDevices.getUserMedia({ audio: true });
  [window.track, window.events] = [stream.getTracks()[0], []];
  const newConnection = () => ((window.peer = new RTCPeerConnection({ bundlePolicy: "max-bundle" })).addTrack(track, stream), peer);
  const call = meshline.join(credential, newConnection(), { newConnection });
  for (const name of ["refused", "error", "ending"]) call.on(name, (it) => events.push(`${name} ${it.message ?? it.reason}`));
  call.on("gap", ({ gapMs }) => window.gaps?.push(gapMs));
}

async function look() {
  const stats = [...(await peer.getStats()).values()];
  const pair = stats.find((it) => it.selected);
  const [own, edge] = [pair?.localCandidateId, pair?.remoteCandidateId].map((id) => stats.find((it) => it.id === id));
  return { audio: stats.find((it) => it.type === "inbound-rtp")?.packetsReceived ?? 0, own, edge: edge?.address, state: peer.connectionState, events };
}

async function hears(page) {
  const before = (await page.evaluate(look)).audio;
  await sleep(1000);
  return (await page.evaluate(look)).audio > before + 25;
}

async function mute(page, ms) {
  await page.evaluate(() => peer.getSenders()[0].replaceTrack(null));
  await sleep(ms);
  await page.evaluate(() => peer.getSenders()[0].replaceTrack(track));
}

async function worn(fleet, [a, b]) {
  for (let count = 0; count < 8; count++) {
    await (isControl ? sleep(2000) : mute(b, 2000));
    await sleep(5000);
  }
  await need("audio after the mutes", () => hears(a));
  await sleep(5000);
  await a.evaluate(() => (window.gaps = []));
  const { own, edge } = await a.evaluate(look);
  await fleet.kill(edge);
  await sleep(10_000);
  const gapMs = (await hears(a)) ? Math.max(0, ...(await a.evaluate(() => window.gaps))) : Infinity;
  return [gapMs > 1000, `the longest gap was ${gapMs} ms; A's edge was ${edge} and its TURN server ${own.address}`];
}

async function story(test) {
  const [fleet, browser] = await Promise.all([Fleet.start(test), Browser.start(test, "firefox")]);
  shell(`nft 'table inet wall { chain out { type filter hook output priority 0; ${WALL}; }; }'`);
  const pages = [await browser.open(), await browser.open()];
  const [expiry, words] = [Date.now() + 25_000, ["--from", "london", "--to", "paris", "--valid-s", isControl || CASE === "worn" ? "3600" : "25"]];
  execFileSync(PROGRAM, ["mint", "--pages", ...words, "a.json", "b.json"], { cwd: fleet.folder, stdio: "ignore" });
  const credentials = ["a", "b"].map((party) => JSON.parse(readFileSync(`${fleet.folder}/${party}.json`)));
  await Promise.all(pages.map((page, side) => page.evaluate(join, credentials[side])));
  const bothHear = async () => (await Promise.all(pages.map(hears))).every(Boolean);
  await need("audio", bothHear);
  if (CASE === "worn") return worn(fleet, pages);
  await sleep(expiry + 4000 - Date.now());
  await need("audio after the expiry", bothHear, 3000);
  const { own, edge } = await pages[0].evaluate(look);
  await need("a call by TURN", () => own.candidateType === "relay", 0);

  if (CASE === "edge") await fleet.kill(edge);
  else await mute(pages[1], 4000);
  // Firefox keeps its old pair until a restart has failed.
  await sleep(20_000);
  const [isHeard, { state, events }] = [await until(bothHear, 20_000), await pages[0].evaluate(look)];
  return [!isHeard, `${isHeard ? "the call goes on" : "no audio from 20 to 40 s later"}; A's edge was ${edge} and its TURN server ${own.address}, its connection is ${state}, and it was told ${JSON.stringify(events)}`];
}

await main(async () => {
  const ends = [];
  try {
    await need("a case", () => ["mute", "edge", "worn"].includes(CASE), 0);
    return await story({ after: (end) => ends.push(end) });
  } finally {
    for (const end of ends.reverse()) await Promise.race([Promise.resolve().then(end).catch(() => {}), sleep(8000)]);
  }
});
