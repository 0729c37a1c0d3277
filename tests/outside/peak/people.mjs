// The people of rooms, on the unchanged package under Node. It takes orders from rooms.py, and tells it every event, as lines of JSON.
// Their connections only negotiate. The checker's own ICE clients carry the media, and say what the statistics are.
import { createRequire } from "node:module";
import readline from "node:readline";

const PACKAGE = new URL("../../../clients/js/", import.meta.url);
globalThis.WebSocket = class extends createRequire(PACKAGE)("ws") {
  constructor(url) {
    super(url);
    this.on("error", () => {});
  }
};
const { join, joinRoom } = await import(new URL("src/index.js", PACKAGE));

const SDP = "v=0\r\n";
const [BEAT_MS, STALL_MS] = [20, 100];
const tell = (event, person, peer, fields) => console.log(JSON.stringify({ ...fields, event, person, peer }));
const [rooms, options] = [new Map(), new Map()];
/** By "PERSON PEER": what that connection has heard. */
let readings = {};

class Connection extends EventTarget {
  signalingState = "stable";
  localDescription = { type: "offer", sdp: SDP };

  constructor(person, peer) {
    super();
    Object.assign(this, { person, peer });
  }

  getConfiguration = () => ({});
  setConfiguration() {}
  getTransceivers = () => [];
  getSenders = () => [];
  createOffer = async () => ({ type: "offer", sdp: SDP });
  addTransceiver() {}
  async addIceCandidate() {}

  async setLocalDescription({ type } = { type: "answer" }) {
    this.localDescription = { type, sdp: SDP };
    if (this.signalingState !== "closed") this.signalingState = type === "offer" ? "have-local-offer" : "stable";
  }

  async setRemoteDescription(description) {
    if (this.signalingState === "closed") return;
    if (!this.remoteDescription) tell("connect", this.person, this.peer);
    [this.remoteDescription, this.signalingState] = [description, "stable"];
  }

  get iceConnectionState() {
    return readings[`${this.person} ${this.peer}`] ? "connected" : "checking";
  }

  async getStats() {
    const reading = readings[`${this.person} ${this.peer}`];
    if (!reading) return new Map();
    const { address, port, count, at } = reading;
    const stats = [
      { id: "transport", type: "transport", selectedCandidatePairId: "pair", timestamp: Date.now() },
      { id: "pair", type: "candidate-pair", remoteCandidateId: "remote", localCandidateId: "local" },
      { id: "remote", address, port },
      { id: "local", port: 1 },
      { id: "audio", type: "inbound-rtp", kind: "audio", packetsReceived: count, lastPacketReceivedTimestamp: at * 1000 },
    ];
    return new Map(stats.map((it) => [it.id, it]));
  }

  close() {
    this.signalingState = "closed";
  }
}

function watch(call, person, peer, life) {
  const on = (name, event, fields) => call.on(name, (it) => tell(event, person, peer, { ...fields(it), life }));
  const reasonOf = (it) => it.reason.replaceAll("-", "_");
  for (const name of ["admitted", "route", "acked", "error"]) on(name, name, (it) => it);
  on("message", "control", ({ stream, seq, body, mayBeRepeat }) => ({ stream, seq, body, may_be_repeat: mayBeRepeat }));
  on("refused", "refused", (it) => ({ reason: it.reason, retry_after_ms: it.retryAfterMs }));
  on("ending", "ending", (it) => ({ reason: reasonOf(it) }));
  on("ended", "ended", (it) => ({ reason: reasonOf(it), settled: it.isSettled }));
}

/** Joins a call that has ended again, with the same storage, for the rest of its messages. */
function collect(person, { peer, credential, life }) {
  const call = join(credential, new Connection(person, peer), options.get(person));
  watch(call, person, peer, life);
  call.hangUp();
}

function enter(person, window) {
  const items = new Map();
  const storage = { getItem: (key) => items.get(key) ?? null, setItem: (key, value) => void items.set(key, value) };
  const room = joinRoom({ newConnection: (peer) => new Connection(person, peer), storage, window });
  options.set(person, { storage, window });
  room.on("refused", (it) => tell("turned_away", person, it.peer, it));
  room.on("error", (it) => tell("error", person, it.peer, it));
  room.on("ended", () => rooms.delete(person));
  room.on("call", ({ peer, call }) => watch(call, person, peer, 0));
  rooms.set(person, room);
}

/** The message is named after its sender and its number, which only the call knows. */
function say(person, peer, name, size) {
  const call = rooms.get(person)?.calls.get(peer);
  if (!call || call.isFull) return;
  const body = `${name} ${call.counts.sent + 1} `.padEnd(size, "x");
  call.send(body);
  tell("said", person, peer, { body });
}

let beat = Date.now();
setInterval(() => {
  if (Date.now() > beat + BEAT_MS + STALL_MS) tell("stall", "", "", { span: [(beat + BEAT_MS) / 1000, Date.now() / 1000] });
  beat = Date.now();
}, BEAT_MS);

for await (const line of readline.createInterface({ input: process.stdin })) {
  const { order, person, ...it } = JSON.parse(line);
  if (order === "readings") readings = it.readings;
  else if (order === "enter") enter(person, it.window);
  else if (order === "update") rooms.get(person)?.update(it.entries);
  else if (order === "collect") collect(person, it);
  else if (order === "say") say(person, it.peer, it.name, it.size);
  else rooms.get(person)?.hangUp();
}
process.exit();
