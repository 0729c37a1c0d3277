// Pages in Chromium or Firefox that run the README's example, with tracks that can change.
import { execFileSync } from "node:child_process";
import { PACKAGE, Tab, chromium, require, until } from "../../../rig/pages.mjs";

export async function browser(name) {
  const first = await chromium(); // This also starts the web server.
  if (name[0] === "c") return first;
  await first.close();
  const it = await require("puppeteer-core").launch({
    browser: "firefox", timeout: 90_000,
    executablePath: execFileSync("sh", ["-c", "command -v firefox-esr"], { encoding: "utf8" }).trim(),
    extraPrefsFirefox: { "media.navigator.streams.fake": true, "media.navigator.permission.disabled": true, "media.peerconnection.ice.loopback": true,
      "media.autoplay.default": 0, "network.dns.disabled": true, "network.proxy.type": 0 },
  });
  process.on("exit", () => { try { process.kill(-it.process().pid, "SIGKILL"); execFileSync("rm", ["-rf", it.process().spawnargs.find((it) => it.includes("puppeteer_dev_firefox_profile"))]); } catch {} });
  return it;
}

export const start = (tab, kinds = tab.kinds ?? ["audio"], more = { trace: process.env.TRACE }) =>
  tab.page.evaluate(async (credential, kinds, more) => {
    const { join } = await import("/src/index.js");
    const { statsOf } = await import("/src/arrivals.js");
    window.media = (kinds) => navigator.mediaDevices.getUserMedia({
      audio: kinds.includes("audio") && { echoCancellation: false, noiseSuppression: false, autoGainControl: false },
      video: kinds.includes("video") && { width: 160, height: 120, frameRate: 10 } });
    window.stream = kinds.length ? await media(kinds) : new MediaStream();
    window.add = async (kind) => { const [track] = (await media([kind])).getTracks(); stream.addTrack(track); peer.addTrack(track, stream); };
    window.remove = (kind) => { for (const sender of peer.getSenders()) if (sender.track?.kind === kind) { stream.removeTrack(sender.track); sender.track.stop(); peer.removeTrack(sender); } };
    window.got = async (kind) => peer.signalingState === "closed" ? 0 : ((await statsOf(peer)) ?? [])
      .filter((it) => it.type === "inbound-rtp" && it.kind === kind).reduce((sum, it) => sum + (kind === "video" ? it.framesDecoded ?? 0 : it.packetsReceived), 0);
    window.players = [];
    window.newConnection = () => {
      const peer = (window.peer = new RTCPeerConnection({ bundlePolicy: "max-bundle" }));
      stream.getTracks().forEach((track) => peer.addTrack(track, stream));
      peer.ontrack = ({ track }) => players.push(Object.assign(document.createElement("video"), { srcObject: new MediaStream([track]), autoplay: true }));
      return peer;
    };
    window.again = () => {
      window.call = join(credential, newConnection(), { newConnection });
      for (const name of ["admitted", "refused", "message", "acked", "error", "ended"]) call.on(name, (fields) => report({ name, ...fields }));
    };
    again();
    if (more.trace) (async () => { for (let last; ; await new Promise((it) => setTimeout(it, 60))) {
      const stats = await peer.getStats(), all = [...stats.values()], transport = all.find((it) => it.type === "transport");
      const pairs = all.filter((it) => it.type === "candidate-pair" && it.state === "succeeded").map((it) => `${it.id === transport.selectedCandidatePairId ? "*" : ""}${stats.get(it.localCandidateId).port % 100}>${stats.get(it.remoteCandidateId).address.slice(8)}${it.writable ? "" : "x"}${Date.now() - it.lastPacketReceivedTimestamp < 90 ? "<" : ""}`).filter(it => !/^\d+>\dx$/.test(it)).sort();
      const now = `${transport?.iceRole} ${pairs.join(" ")}`;
      if (now !== last) report({ name: "pairs", now: (last = now) });
    } })();
  }, tab.credential, (tab.kinds = kinds), more);

export async function gets(tab, kind = "audio", ms = 15_000) {
  let least = Infinity;
  return until(async () => { const n = await tab.page.evaluate((kind) => got(kind), kind); least = Math.min(least, n); return n > least + (kind === "audio" ? 10 : 3); }, ms);
}
export const reload = async (tab, ...rest) => (await tab.page.reload(), start(tab, ...rest));
export const describe = (tab) => tab.page.evaluate(() => JSON.stringify([peer.signalingState, peer.iceConnectionState, peer.connectionState, call.late,
  peer.getTransceivers().map((it) => `${it.mid}:${it.receiver.track.kind}:${it.direction}/${it.currentDirection}:${!!it.sender.track}`)]));
/** Firefox sends nothing to 127/8, so its credential names a port forwarder. */
export async function open(browser, name, credential) {
  if (/firefox/i.test(await browser.version())) credential = await new (await import(`${PACKAGE}/test/nat.mjs`)).Nat().front(credential);
  return Tab.open(browser, name, credential);
}
