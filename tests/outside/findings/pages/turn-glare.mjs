// Two pages use `failOverTurn` as docs/use/turn.md says, and the W3C's "perfect negotiation", with signalling that takes 100 ms.
// The callee's TURN server is killed, and started again. 25 s later its next server is killed.
// CASE is CALLER-CALLEE-POLITE, such as firefox-chromium-caller. Add -video for cameras, -play for spares, and -near to strike the caller's servers.
// In the control the other page is the polite one.
/* global peer, post, report, take, heardAt, serverInUse -- of the page */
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
  const words = CASE.split("-");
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
    const isPolite = (words[2] === name) !== isControl;
    await page.evaluate(app, servers, { isPolite, isFirstToOffer: n === 0, hasVideo: words.includes("video"), hasSpare: words.includes("play") });
  }
  const heard = () => Promise.all(tabs.map(({ page }) => page.evaluate(() => heardAt)));
  await tabs[0].page.evaluate(() => window.dial());
  begin();
  await need("audio", async () => (await heard()).every((it) => it.length > 20));
  await sleep(8000);
  const gaps = [];
  for (let n = 0; n < 2 && gaps.flat().every((it) => it <= 8000); n++) {
    const [address, since] = [await tabs[Number(!words.includes("near"))].page.evaluate(() => serverInUse()), Date.now()];
    const relay = fleet.relays.find((it) => fleet.hosts.get(it) === address);
    log("killing", relay);
    await fleet.kill(relay), await sleep(8000), fleet.start(relay), await sleep(17_000);
    const end = Date.now();
    gaps.push((await heard()).map((list) => Math.max(...[...list.filter((at) => at > since), end].map((at, n, times) => at - (times[n - 1] ?? since)))));
  }
  const states = await Promise.all(tabs.map(({ page }) => page.evaluate(() => `${peer.signalingState}/${peer.connectionState}`)));
  const errors = new Set(tabs.flatMap((tab) => tab.all("error").map((it) => `${tab.name}: ${it.message.split(": ").at(-1)}`)));
  return [Math.max(...gaps.flat()) > 8000, `gaps of ${gaps.join(" and then ")} ms in 25,000; at last ${states}; errors: ${[...errors].join(" | ") || "none"}`];
});
