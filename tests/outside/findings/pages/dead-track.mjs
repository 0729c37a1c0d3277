// `failOverTurn` with `play`, in Chromium. Each party adds its microphone by `addTransceiver(track)`, and plays what it is told to.
// A's TURN server is killed. CASE is kill. In the control they use `addTrack`.
/* global all, heard, serverOf -- of the page */
import { createHmac } from "node:crypto";
import fs from "node:fs";
import { Fleet, Tab, chromium, isControl, log, main, need, sleep } from "../../../rig/pages.mjs";

function servers(fleet, site, user, { port = "", validS = 3600 } = {}) {
  const username = `${Math.floor(Date.now() / 1000) + validS}:${user}`;
  const credential = createHmac("sha1", fs.readFileSync(`${fleet.folder}/turn.secret`, "utf8").trim()).update(username).digest("base64");
  return [0, 1].map((n) => ({ urls: [`turn:${fleet.hosts.get(`${site}/${n}`)}${port}`], username, credential }));
}

/** Both parties in one page, whose offers and answers each take 300 ms. */
const place = (page, lists) =>
  page.evaluate(async (lists, isControl) => {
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
      if (isControl) from.addTrack(mics[n].getTracks()[0], mics[n]);
      else from.addTransceiver(mics[n].getTracks()[0], { streams: [mics[n]] });
      from.ontrack = ({ track }) => track.kind === "audio" && play([track]);
      from.onicecandidate = ({ candidate }) => (work = work.then(() => to.addIceCandidate(candidate)).catch(() => {}));
      from.onnegotiationneeded = () => from.remoteDescription && (work = work.then(() => offer(from, to)).catch(() => {}));
      failOverTurn(from, { play, late: filters[n] });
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
  }, lists, isControl);
const inUse = (page) => page.evaluate(() => Promise.all(all.filter((it) => it.connectionState === "connected").map(serverOf)));
const gapSince = async (page, since) => Math.round(Math.max(...(await page.evaluate(() => heard)).map((list) => {
  const times = [since, ...list.filter((at) => at > since), Date.now() - 100];
  return Math.max(...times.slice(1).map((at, n) => at - times[n]));
})));

main(async () => {
  const fleet = await Fleet.start({ stores: 0, relays: 3, flags: ["--turn", "--unsigned-names"] });
  const { page } = await Tab.open(await chromium(), "page");
  await place(page, [servers(fleet, "london", "alice", { port: ":3478" }), servers(fleet, "paris", "bob", { port: ":3478" })]);
  await need("spares", async () => (await inUse(page)).length === 4);
  await sleep(3000);
  await need("audio both ways", async () => (await gapSince(page, Date.now() - 1500)) < 500);
  const [[url], since] = [await inUse(page), Date.now()];
  log("killing", url);
  await fleet.kill(fleet.relays.find((it) => url.includes(`:${fleet.hosts.get(it)}:`)));
  await sleep(25_000);
  const [gap, last] = [await gapSince(page, since), await page.evaluate(() => heard.map((it) => it.at(-1)))];
  const states = await page.evaluate(() => all.slice(0, 2).map((it) => `${it.connectionState} ${it.getTransceivers().map((it) => it.currentDirection).join("+")}`));
  return [gap > 5000, `a gap of ${gap} ms in 25,000; the played tracks last had audio ${last.map((it) => Math.round(it - since))} ms after the kill; ${states.join(", ")}`];
});
