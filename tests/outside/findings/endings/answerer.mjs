import fs from "node:fs";
import { createRequire } from "node:module";
import readline from "node:readline";
const [folder, credential, file] = process.argv.slice(2);
const WS = createRequire(process.cwd() + "/clients/js/")("ws");
globalThis.WebSocket = class extends WS { constructor(url) { super(url); this.on("error", () => {}); } };
class Connection extends EventTarget {
  signalingState = "stable"; localDescription = { type: "offer", sdp: "v=0\r\n" };
  getConfiguration = () => ({}); getTransceivers = () => []; getSenders = () => []; getStats = async () => new Map(); createOffer = async () => this.localDescription;
  addTrack() {} addTransceiver() {} async setLocalDescription() {} async setRemoteDescription() {} close() { this.signalingState = "closed"; }
}
const items = new Map(), storage = { getItem: (k) => items.get(k) ?? null, setItem: (k, v) => void items.set(k, v) };
const { join } = await import(folder + "/src/index.js");
const call = join(JSON.parse(fs.readFileSync(credential)), new Connection(), { storage }), seen = { asked: 0, answers: 0, errors: 0 };
call.on("message", ({ body }) => (body[0] === "?" ? call.send("!") : seen.answers++)), call.on("error", () => seen.errors++);
while (!call.isFull && seen.asked < Number(file)) call.send("?".repeat(9000)), seen.asked++;
setTimeout(() => (console.log(JSON.stringify({ ...seen, ...call.counts })), process.exit()), 45_000);
