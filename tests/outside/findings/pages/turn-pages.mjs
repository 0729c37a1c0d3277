// `failOverTurn` in Chromium, with `iceServers` as docs/use/turn.md writes them. Usage: node turn-pages.mjs CASE [--control]
import { createHmac } from "node:crypto";
import fs from "node:fs";
import { CASE, Fleet, Tab, chromium, isControl, log, main, need, sleep } from "../../../rig/pages.mjs";

function servers(fleet, site, user, { port = "", validS = 3600 } = {}) {
  const username = `${Math.floor(Date.now() / 1000) + validS}:${user}`;
  const credential = createHmac("sha1", fs.readFileSync(`${fleet.folder}/turn.secret`, "utf8").trim()).update(username).digest("base64");
  return [0, 1].map((n) => ({ urls: [`turn:${fleet.hosts.get(`${site}/${n}`)}${port}`], username, credential }));
}

/** Both parties in one page, whose offers and answers each take 300 ms. */
const place = (page, lists, hasVideo = false) =>
  page.evaluate(async (lists, hasVideo) => {
    const { failOverTurn, lateFilter } = await import("/src/index.js");
    const all = (window.all = []);
    window.RTCPeerConnection = class extends RTCPeerConnection { place = all.push(this); restartIce() { window.restarts = (window.restarts ?? 0) + 1; super.restartIce(); } };
    const filters = [await lateFilter(), await lateFilter()];
    const audio = { echoCancellation: false, noiseSuppression: false, autoGainControl: false };
    const mics = (window.mics = [await navigator.mediaDevices.getUserMedia({ audio }), await navigator.mediaDevices.getUserMedia({ audio })]);
    const peers = (window.peers = lists.map((iceServers) => new RTCPeerConnection({ bundlePolicy: "max-bundle", iceServers, iceTransportPolicy: "relay" })));
    let work = Promise.resolve();
    const offer = async (from, to) => {
      const signalling = () => new Promise((it) => setTimeout(it, 300));
      await from.setLocalDescription(); await signalling(); await to.setRemoteDescription(from.localDescription);
      await to.setLocalDescription(); await signalling(); await from.setRemoteDescription(to.localDescription);
    };
    window.heard = [[], []];
    for (const [n, from] of peers.entries()) {
      const to = peers[1 - n], speaker = new Audio();
      const play = ([track]) => Object.assign(speaker, { srcObject: new MediaStream([track]) }).play().catch(() => {});
      from.addTrack(mics[n].getTracks()[0], mics[n]);
      if (hasVideo && n === 0) from.addTrack((await navigator.mediaDevices.getUserMedia({ video: { width: 640, height: 360, frameRate: 15 } })).getTracks()[0]);
      from.ontrack = ({ track }) => track.kind === "audio" && play([track]);
      from.onicecandidate = ({ candidate }) => (work = work.then(() => to.addIceCandidate(candidate)).catch(() => {}));
      from.onnegotiationneeded = () => from.remoteDescription && (work = work.then(() => offer(from, to)).catch(() => {}));
      failOverTurn(from, { play: hasVideo ? undefined : play, late: filters[n] });
      (async () => { // When packets came for the track that is being played.
        for (;; await new Promise((it) => setTimeout(it, 25))) {
          const receiver = all.flatMap((it) => it.getReceivers()).find((it) => it.track === speaker.srcObject?.getTracks()[0]);
          const stats = [...((await receiver?.getStats().catch(() => {}))?.values() ?? [])];
          const at = stats.find((it) => it.type === "inbound-rtp")?.lastPacketReceivedTimestamp;
          if (at > (heard[n].at(-1) ?? 0)) heard[n].push(at);
        }
      })();
    }
    window.serverOf = async (peer) => {
      const stats = await peer.getStats(), pair = stats.get([...stats.values()].find((it) => it.type === "transport")?.selectedCandidatePairId);
      return stats.get(pair?.localCandidateId)?.url;
    };
    await (work = offer(...peers));
  }, lists, hasVideo);
const inUse = (page) => page.evaluate(() => Promise.all(all.filter((it) => it.connectionState === "connected").map(serverOf)));
const gapSince = async (page, since) => Math.round(Math.max(...(await page.evaluate(() => heard)).map((list) => {
  const times = [since, ...list.filter((at) => at > since), Date.now() - 100];
  return Math.max(...times.slice(1).map((at, n) => at - times[n]));
})));
const mute = (page, n, is = true) => page.evaluate((n, is) => peers[n].getSenders()[0].replaceTrack(is ? null : mics[n].getTracks()[0]), n, is);
const hostOf = (fleet, url) => fleet.relays.find((it) => url.includes(`:${fleet.hosts.get(it)}:`));

const cases = {
  // london/0 is down as the call begins, and comes back. A minute later A's server, london/1, is killed. Control: the URLs have their port.
  async "no-port"(fleet, page) {
    const port = isControl ? ":3478" : "";
    await fleet.kill("london/0");
    await sleep(1500);
    await place(page, [servers(fleet, "london", "alice", { port }), servers(fleet, "paris", "bob", { port })]);
    await need("audio", () => page.evaluate(() => heard.every((it) => it.length > 10)));
    fleet.start("london/0");
    await sleep(1000 * Number(process.env.AFTER_S ?? 62));
    const before = await inUse(page), since = Date.now();
    log("connections of A and B, then spares:", before.join(" "));
    await fleet.kill(hostOf(fleet, before[0]));
    await sleep(15_000);
    const gap = await gapSince(page, since);
    return [gap > 1000, `gap of ${gap} ms; afterwards ${await inUse(page)}`];
  },
  // B mutes, and half a second later A does, as when a call is put on hold. Control: A mutes first and alone.
  async "hot-mic"(fleet, page) {
    await place(page, [servers(fleet, "london", "alice", { port: ":3478" }), servers(fleet, "paris", "bob", { port: ":3478" })]);
    await need("spares", async () => (await inUse(page)).length === 4);
    await sleep(2000);
    if (!isControl) { await mute(page, 1); await sleep(600); }
    await mute(page, 0);
    const since = Date.now();
    await sleep(12_000);
    const last = Math.round((await page.evaluate(() => heard[1].at(-1))) - since);
    return [last > 1000, `B played A's microphone until ${last} ms after A had muted it`];
  },
  // A's server dies, and both parties mute 0.7 s later, while the spare is in use. Control: they mute 12 s later.
  async "hot-mics-for-good"(fleet, page) {
    await place(page, [servers(fleet, "london", "alice", { port: ":3478" }), servers(fleet, "paris", "bob", { port: ":3478" })]);
    await need("spares", async () => (await inUse(page)).length === 4);
    await sleep(2000);
    fleet.signal(hostOf(fleet, (await inUse(page))[0]), "SIGKILL");
    await sleep(isControl ? 12_000 : 700);
    await Promise.all([mute(page, 0), mute(page, 1)]);
    const since = Date.now();
    await sleep(30_000);
    const last = (await page.evaluate(() => heard.map((it) => it.at(-1)))).map((it) => Math.round(it - since));
    return [last.some((it) => it > 5000), `the muted microphones were played until ${last} ms, of 30,000 that were watched`];
  },
  // The link has room for the audio of the 16 pairs that ICE tries, and for the video of one. B mutes its microphone for a second. No fault. Control: it does not.
  async "mute-costs-video"(fleet, page) {
    await place(page, [servers(fleet, "london", "alice", { port: ":3478" }), servers(fleet, "paris", "bob", { port: ":3478" })], true);
    const frames = () => page.evaluate(async () => [...(await peers[1].getStats()).values()].find((it) => it.type === "inbound-rtp" && it.kind === "video")?.framesDecoded ?? 0);
    await need("video", async () => (await frames()) > 150, 120_000);
    for (const name of fleet.relays)
      if (/turn_calls_refused_total [1-9]/.test(await (await fetch(`http://${fleet.hosts.get(name)}:9400/metrics`)).text())) throw new Error("the video was refused before the mute");
    if (!isControl) { await mute(page, 1); await sleep(1000); await mute(page, 1, false); }
    const counts = [];
    for (let last = await frames(); counts.length < 30; last += counts.at(-1)) { await sleep(1000); counts.push((await frames()) - last); }
    const restarts = await page.evaluate(() => window.restarts ?? 0);
    return [restarts > 0 || counts.filter((it) => it === 0).length > 1, `${restarts} restarts of ICE; frames decoded in each second: ${counts.join(" ")}`];
  },
};

main(async () => {
  const fleet = await Fleet.start({ stores: 0, relays: 3, flags: ["--turn", "--unsigned-names", ...(CASE === "mute-costs-video" ? ["--link-mbps", process.env.LINK ?? "5.5"] : [])] });
  const tab = await Tab.open(await chromium(), "page");
  return cases[CASE](fleet, tab.page);
});
