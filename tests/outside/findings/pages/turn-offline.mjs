// Both ends of a TURN call in Firefox use `failOverTurn`, and for 40 s reach no server, while their signalling works. In the control it is 3 s.
// With `one`, only the first end is cut off, and from the signalling too.
// With `expired`, only its own server is, for good, after its credential has expired. In the control that is still valid.
import { createHmac } from "node:crypto";
import dgram from "node:dgram";
import fs from "node:fs";
import { CASE, Fleet, PACKAGE, Tab, isControl, main, need, sleep, until } from "../../../rig/pages.mjs";
import { browser } from "./web.mjs";
main(async () => {
  const { OWN_IP } = await import(`${PACKAGE}/test/nat.mjs`), fleet = await Fleet.start({ stores: 0, flags: ["--turn", "--unsigned-names"] });
  const validS = CASE === "expired" && !isControl ? 20 : 3600, expiry = Math.floor(Date.now() / 1000) + validS;
  let cut = [];
  /** Firefox sends nothing to 127/8, so each server is behind a port forwarder. */
  async function server(relay, user) {
    const [front, backs] = [dgram.createSocket("udp4"), new Map()], username = `${expiry}:${user}`;
    const isCut = () => cut.includes(user) || cut.includes(fleet.hosts.get(relay));
    front.on("message", (bytes, { address, port }) => {
      if (!backs.has(port)) backs.set(port, dgram.createSocket("udp4").on("message", (it) => isCut() || front.send(it, port, address)));
      if (!isCut()) backs.get(port).send(bytes, 3478, fleet.hosts.get(relay));
    });
    await new Promise((it) => front.bind(0, OWN_IP, it));
    const credential = createHmac("sha1", fs.readFileSync(`${fleet.folder}/turn.secret`, "utf8").trim()).update(username).digest("base64");
    return { urls: [`turn:${OWN_IP}:${front.address().port}`], username, credential };
  }
  const lists = await Promise.all(["london", "paris"].map((site) => Promise.all([0, 1].map((n) => server(`${site}/${n}`, site)))));
  const { page } = await Tab.open(await browser("firefox"), "page");
  await page.evaluate(async (lists) => {
    const { failOverTurn } = await import("/src/index.js"), stream = await navigator.mediaDevices.getUserMedia({ audio: true }), began = Date.now();
    window.peers = lists.map((iceServers) => new RTCPeerConnection({ bundlePolicy: "max-bundle", iceServers, iceTransportPolicy: "relay" }));
    window.states = [];
    let work = Promise.resolve();
    const offer = async (from, to) => { await from.setLocalDescription(); await window.online; await to.setRemoteDescription(from.localDescription); await to.setLocalDescription(); await from.setRemoteDescription(to.localDescription); };
    for (const [n, from] of peers.entries()) {
      from.addTrack(stream.getTracks()[0], stream);
      from.oniceconnectionstatechange = () => states.push(`${n}:${from.iceConnectionState}@${Math.round((Date.now() - began) / 1000)}`);
      from.onicecandidate = ({ candidate }) => (work = work.then(() => peers[1 - n].addIceCandidate(candidate)).catch(() => {}));
      from.onnegotiationneeded = () => from.remoteDescription && (work = work.then(() => offer(from, peers[1 - n])).catch((it) => states.push(`${it}`)));
      failOverTurn(from);
    }
    addEventListener("unhandledrejection", ({ reason }) => states.push(`${reason}`));
    await (work = offer(...peers));
  }, lists);
  const counts = () => page.evaluate(() => Promise.all(peers.map(async (it) => [...(await it.getStats()).values()].find((it) => it.type === "inbound-rtp")?.packetsReceived ?? 0)));
  const flows = async () => { const before = await counts(); await sleep(1000); return (await counts()).every((it, n) => it > before[n] + 10); };
  await need("audio", flows), await sleep(3000);
  const ms = isControl ? 3000 : 40_000;
  if (CASE === "one") await page.evaluate((ms) => void (window.online = new Promise((it) => setTimeout(it, ms))), ms);
  if (CASE === "expired") {
    await sleep(20_000);
    cut = [await page.evaluate(async () => { const { selectedCandidate, statsOf } = await import("/src/arrivals.js"); return selectedCandidate(await statsOf(peers[0]), "localCandidateId").address; })];
    await need("its server", () => [...fleet.hosts.values()].includes(cut[0])), await sleep(1000);
  } else cut = CASE === "one" ? ["london"] : ["london", "paris"], await sleep(ms), cut = [];
  const isBack = await until(flows, 30_000);
  return [!isBack, `audio is ${isBack ? "" : "not "}back; ${await page.evaluate(() => states.join(" "))}`];
});
