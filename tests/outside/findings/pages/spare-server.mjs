// `failOverTurn` with `play`, in two browsers. Each page's first TURN server is down as the call begins, and comes back.
// 20 s later the callee's server is killed. CASE is firefox or chromium. In the control no server is down at first.
/* global peer, post, report, take, heardAt, serverInUse, conns -- of the page */
import { createHmac } from "node:crypto";
import fs from "node:fs";
import { CASE, Fleet, PACKAGE, Tab, isControl, log, main, need, sleep } from "../../../rig/pages.mjs";
import { browser } from "./web.mjs";

/** It runs in the page. */
async function app(iceServers, { isPolite, isFirstToOffer, hasVideo, hasSpare }) {
  const [{ failOverTurn, lateFilter }, { selectedCandidate, statsOf }] = [await import("/src/index.js"), await import("/src/arrivals.js")];
  const audio = { echoCancellation: false, noiseSuppression: false, autoGainControl: false };
  const stream = await navigator.mediaDevices.getUserMedia({ audio, video: hasVideo && { width: 160, height: 120, frameRate: 10 } });
  const [late, all, speaker] = [await lateFilter(), [], new Audio()];
  window.RTCPeerConnection = class extends RTCPeerConnection { place = all.push(this); };
  window.peer = new RTCPeerConnection({ bundlePolicy: "max-bundle", iceServers, iceTransportPolicy: "relay" });
  const play = ([track]) => Object.assign(speaker, { srcObject: new MediaStream([track]) }).play().catch(() => {});
  failOverTurn(peer, { late, play: hasSpare ? play : undefined });
  const complain = (error) => report({ name: "error", message: String(error) });
  let [isOffering, isIgnoring, isTakingAnswer] = [false, false, false];
  window.dial = () => stream.getTracks().forEach((track) => peer.addTrack(track, stream));
  peer.ontrack = ({ track }) => track.kind === "audio" && play([track]);
  peer.onicecandidate = ({ candidate }) => candidate && post({ candidate: candidate.toJSON() });
  peer.onnegotiationneeded = async () => {
    if (!isFirstToOffer && !peer.remoteDescription) return;
    isOffering = true;
    await peer.setLocalDescription().then(() => void post({ description: peer.localDescription.toJSON() }), complain);
    isOffering = false;
  };
  const handle = async ({ description, candidate }) => {
    if (candidate) return peer.addIceCandidate(candidate).catch(() => {});
    const isReady = !isOffering && (peer.signalingState === "stable" || isTakingAnswer);
    isIgnoring = !isPolite && description.type === "offer" && !isReady;
    report({ name: description.type, crosses: description.type === "offer" && !isReady });
    if (isIgnoring) return;
    const isFirst = !peer.localDescription;
    isTakingAnswer = description.type === "answer";
    await peer.setRemoteDescription(description).finally(() => (isTakingAnswer = false));
    if (description.type === "answer") return;
    if (isFirst) window.dial();
    await peer.setLocalDescription();
    post({ description: peer.localDescription.toJSON() });
  };
  window.take = (signal) => void handle(signal).catch(complain);
  window.serverInUse = async () => selectedCandidate(await statsOf(peer), "localCandidateId")?.address;
  window.heardAt = [];
  window.conns = () => Promise.all(all.filter((it) => it.signalingState !== "closed").map(async (it) => { const c = selectedCandidate(await statsOf(it), "localCandidateId"); return [it.connectionState, c?.address, c?.url]; }));
  (async () => {
    for (let last; ; await new Promise((it) => setTimeout(it, 50))) {
      const owner = all.find((it) => it.signalingState !== "closed" && it.getReceivers().some(({ track }) => track === speaker.srcObject?.getTracks()[0]));
      const count = ((owner && (await statsOf(owner))) ?? []).find((it) => it.type === "inbound-rtp" && it.kind === "audio")?.packetsReceived;
      if (count && count !== last) heardAt.push(Date.now());
      last = count ?? last;
    }
  })();
}

main(async () => {
  const words = [CASE, CASE, "caller", "play"];
  const [{ Nat }, fleet] = [await import(`${PACKAGE}/test/nat.mjs`), await Fleet.start({ stores: 0, relays: 3, flags: ["--turn", "--unsigned-names"] })];
  let begin;
  const [tabs, begun] = [[], new Promise((resolve) => (begin = resolve))];
  for (const [n, site] of ["london", "paris"].entries()) {
    const username = `${Math.floor(Date.now() / 1000) + 3600}:${site}`;
    const credential = createHmac("sha1", fs.readFileSync(`${fleet.folder}/turn.secret`, "utf8").trim()).update(username).digest("base64");
    const servers = await Promise.all([0, 1].map((it) => new Nat().frontTurn({ urls: `turn:${fleet.hosts.get(`${site}/${it}`)}:3478`, username, credential })));
    const name = ["caller", "callee"][n];
    const { page } = (tabs[n] = await Tab.open(await browser(words[n]), name));
    let line = begun;
    await page.exposeFunction("post", (signal) => {
      if (process.env.TRACE) log(name, "sends", signal.description?.sdp ?? JSON.stringify(signal));
      line = Promise.all([line, sleep(100)]).then(() => tabs[1 - n].page.evaluate((it) => take(it), signal)).catch(() => {});
    });
    const isPolite = words[2] === name;
    await page.evaluate(app, servers, { isPolite, isFirstToOffer: n === 0, hasVideo: words.includes("video"), hasSpare: words.includes("play") });
  }
  const heard = () => Promise.all(tabs.map(({ page }) => page.evaluate(() => heardAt)));
  if (!isControl) await fleet.kill("london/0"), await fleet.kill("paris/0"), await sleep(2000);
  await tabs[0].page.evaluate(() => window.dial());
  begin();
  await need("audio", async () => (await heard()).every((it) => it.length > 20));
  if (!isControl) fleet.start("london/0"), fleet.start("paris/0");
  await sleep(20_000);
  const servers = (await tabs[1].page.evaluate(() => conns())).map((it) => it[1]);
  const gaps = [];
  for (let n = 0; n < 1; n++) {
    const [address, since] = [await tabs[Number(!words.includes("near"))].page.evaluate(() => serverInUse()), Date.now()];
    const relay = fleet.relays.find((it) => fleet.hosts.get(it) === address);
    log("killing", relay);
    await fleet.kill(relay), await sleep(8000), fleet.start(relay), await sleep(2000);
    const end = Date.now();
    gaps.push((await heard()).map((list) => Math.max(...[...list.filter((at) => at > since), end].map((at, n, times) => at - (times[n - 1] ?? since)))));
  }
  return [servers[0] === servers[1], `the callee's connection and its spare were at ${servers.join(" and ")}; gaps of ${gaps} ms`];
});
