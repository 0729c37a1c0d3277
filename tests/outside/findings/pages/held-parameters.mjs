// `failOverTurn` with `play`, in Chromium. A's app reads its sender's parameters, awaits something for 200 ms, and sets them, as
// Chromium allows. It does so ten times, just after B has muted by `replaceTrack(null)`. In the control B does not mute.
/* global all, heard, peers, serverOf -- of the page */
import { createHmac } from "node:crypto";
import fs from "node:fs";
import { Fleet, Tab, chromium, isControl, main, need, sleep } from "../../../rig/pages.mjs";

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

main(async () => {
  const fleet = await Fleet.start({ stores: 0, relays: 3, flags: ["--turn", "--unsigned-names"] });
  const { page } = await Tab.open(await chromium(), "page");
  await place(page, [servers(fleet, "london", "alice", { port: ":3478" }), servers(fleet, "paris", "bob", { port: ":3478" })]);
  await need("spares", async () => (await inUse(page)).length === 4);
  await sleep(6000);
  const errors = await page.evaluate(async (isControl) => {
    const [[sender], errors] = [peers[0].getSenders(), []];
    if (!isControl) await peers[1].getSenders()[0].replaceTrack(null);
    for (let n = 0; n < 10; n++) {
      const parameters = sender.getParameters();
      await new Promise((it) => setTimeout(it, 200));
      parameters.encodings[0].maxBitrate = 30_000 + n;
      await sender.setParameters(parameters).catch((error) => errors.push(String(error)));
    }
    return errors;
  }, isControl);
  return [errors.length > 0, `${errors.length} of 10 calls of setParameters failed ${errors[0] ?? ""}`];
});
