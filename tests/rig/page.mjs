// The unchanged package under Node, with messages alone, and with connect's lines. node page.mjs PACKAGE CREDENTIAL [STORAGE_FILE]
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
const items = file && fs.existsSync(file) ? JSON.parse(fs.readFileSync(file)) : {};
const keep = () => file && (fs.writeFileSync(file + ".new", JSON.stringify(items)), fs.renameSync(file + ".new", file));
const storage = { getItem: (key) => items[key] ?? null, setItem: (key, value) => ((items[key] = value), keep()), removeItem: (key) => (delete items[key], keep()) };
const print = (event, fields) => fs.writeSync(1, JSON.stringify({ event, ...fields }) + "\n");
const { join } = await import(folder + "/src/index.js");
const call = join(JSON.parse(fs.readFileSync(credential)), new Connection(), { storage });
print("resumed", { sent: call.counts.sent });
let acked = call.counts.acked;
call.on("message", (it) => print("control", it));
call.on("acked", ({ seq }) => { while (acked < seq) print("acked", { seq: ++acked }); });
call.on("error", (it) => print("error", it));
call.on("refused", (it) => print("refused", it));
call.on("ended", ({ reason, isSettled }) => (print("ended", { reason, settled: isSettled }), setTimeout(() => process.exit(), 300)));
for await (const line of readline.createInterface({ input: process.stdin })) {
  const order = JSON.parse(line);
  try { order.hangup ? call.hangUp() : call.send(order.send); } catch (error) { print("error", { message: error.message }); }
}
