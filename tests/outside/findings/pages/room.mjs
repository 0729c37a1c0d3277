// What the cases with `joinServer` share: the SFU of examples/sfu behind a sidecar, that example's backend, and its page.
// The SFU is at $SFU or target/tools/sfu (`go build` in examples/sfu).
/* global longest:writable, microphone, post, report -- of the page */
import { spawn } from "node:child_process";
import { once } from "node:events";
import path from "node:path";
import * as rig from "../../../rig/pages.mjs";
export { rig };
const { throughEdges } = await import(path.resolve("clients/js/src/description.js"));

export function start(program, words, options) {
  const child = spawn(program, words, { stdio: ["ignore", "pipe", "ignore"], ...options });
  process.on("exit", () => child.kill("SIGKILL"));
  return child;
}

export class Room {
  static async start(fleet) {
    const room = Object.assign(new Room(), { fleet, answers: [] });
    await room.startSfu();
    await room.startSidecar();
    return room;
  }
  async startSfu() {
    this.sfu = start(path.resolve(process.env.SFU ?? "target/tools/sfu"), ["-seats", "2"]);
    this.sfuUrl = String(await once(this.sfu.stdout, "data")).trim();
  }
  async startSidecar() {
    this.sidecar = start(rig.PROGRAM, ["sidecar", "--dir", `${this.fleet.folder}/sidecar`, "--listen", "127.0.0.1:0"]);
    this.api = JSON.parse(await once(this.sidecar.stdout, "data")).listen;
  }
  async party(method, seat, body) {
    const answer = await fetch(`http://${this.api}/v1/parties/seat-${seat}`, { method, body: JSON.stringify(body) });
    if (!answer.ok) throw new Error(`${method}: ${answer.status} ${await answer.text()}`);
    return answer.status === 204 ? undefined : answer.json();
  }
  /** As examples/sfu/backend.py. With `deletesFirst`, each connection gets a new party, and so a new port. */
  async answer(seat, credential, offer) {
    if (this.deletesFirst && this.answers[seat]) await this.party("DELETE", seat);
    const { ice } = await this.party("PUT", seat, { credential });
    const sdp = await (await fetch(`${this.sfuUrl}/seats/${seat}`, { method: "POST", body: throughEdges(offer, ice) })).text();
    await this.party("PUT", seat, { description: sdp });
    return (this.answers[seat] = { type: "answer", sdp });
  }
  /** A tab in a seat. */
  async open(browser, name, seat, [own, servers]) {
    const tab = await rig.Tab.open(browser, name, own);
    await tab.page.exposeFunction("post", (offer) => this.answer(seat, servers, offer.sdp));
    tab.join = () =>
      tab.page.evaluate(async (credential) => {
        const { joinServer } = await import("/src/index.js");
        window.microphone ??= await navigator.mediaDevices.getUserMedia({ audio: { echoCancellation: false, noiseSuppression: false } });
        const peer = (window.peer = new RTCPeerConnection({ bundlePolicy: "max-bundle" }));
        peer.addTrack(microphone.getAudioTracks()[0]);
        const call = (window.call = joinServer(credential, peer, async (offer) => call.handle(await post(offer))));
        for (const name of ["admitted", "route", "refused", "error", "ended"]) call.on(name, (fields) => report({ name, ...fields }));
        peer.onconnectionstatechange = () => report({ name: "state", state: peer.connectionState });
        // The longest time without a new packet of audio, and the longest between two looks.
        window.longest = { gap: 0, look: 0 };
        (async () => {
          for (let count = 0, cameAt, lookedAt; peer.signalingState !== "closed"; await new Promise((resolve) => setTimeout(resolve, 55))) {
            const packets = [...(await peer.getStats()).values()].reduce((sum, it) => sum + (it.type === "inbound-rtp" ? it.packetsReceived : 0), 0);
            const now = Math.round(performance.now());
            longest = { gap: Math.max(longest.gap, now - (cameAt ?? now)), look: Math.max(longest.look, now - (lookedAt ?? now)) };
            if (packets && packets !== count) [count, cameAt] = [packets, now];
            lookedAt = now;
          }
        })();
      }, tab.credential).then(() => tab);
    /** The longest gap since the last time that this was asked. */
    tab.gap = () => tab.page.evaluate(() => [longest, (longest = { gap: 0, look: 0 })][0]);
    return tab;
  }
}

/** How many packets each tab hears in each second. */
export async function perSecond(tabs, seconds) {
  const rows = tabs.map(() => []);
  let before = await Promise.all(tabs.map((it) => it.heard()));
  for (let n = 0; n < seconds; n++) {
    await rig.sleep(1000);
    const now = await Promise.all(tabs.map((it) => it.heard()));
    now.forEach((it, place) => rows[place].push(Math.max(0, it - before[place])));
    before = now;
  }
  tabs.forEach((it, place) => rig.log(it.name, "heard each second:", rows[place].join(" ")));
  return rows;
}
