// A NAT in front of one party, which notes when its packets pass. It may have a last mile before it.

import { createSocket } from "node:dgram";
import { LastMile } from "./last-mile.mjs";

/** libwebrtc's payload type for Opus. */
const OPUS = 111;

const USE_CANDIDATE = 0x25;

/** Whether a STUN message has an attribute of this type. */
function has(message, type, at = 20) {
  return at < message.length && (message.readUInt16BE(at) === type || has(message, type, at + 4 + ((message.readUInt16BE(at + 2) + 3) & ~3)));
}

const endsFrame = ([first, second]) => first >> 6 === 2 && second >= 224 && (second & 127) !== OPUS;

/** The longest time between two moments with none of `times` in it. */
export function longestGap(times, from, to) {
  const all = [times.findLast((at) => at < from) ?? from, ...times.filter((at) => at >= from && at < to), to];
  return Math.round(all.slice(1).reduce((most, at, index) => Math.max(most, at - all[index]), 0));
}

export class Tap {
  /** When each new packet of audio reached the party, by `performance.now()`. */
  audio = [];
  /** How many candidates the party has. */
  candidates = 0;
  /** When the party checked, with the index of the candidate. */
  checks = [];
  /** The index of the candidate to which the party last sent SRTP, and how often that has changed. */
  edge;
  moves = -1;
  /** When a packet of video came after a later one of its stream, and by how many ms. */
  overtaken = [];
  /** When the last packet of each frame of video left the party, and when that of the other's reached it. */
  frames = { sent: [], heard: [] };
  /** How many packets of SRTP have reached the party for a second time. */
  repeats = 0;
  #tags = new Set();
  #seen = new Map();
  #newest = new Map();
  #lastMile;
  /** @type {Map<string, import("node:dgram").Socket>} The outside socket for each of the party's. */
  #outers = new Map();

  /** @type {number[]} By how many ms the way back from each candidate is longer. */
  detours = [];

  /** @param {string} [profile] That of its last mile. */
  constructor(profile) {
    this.#lastMile = new LastMile(profile);
  }

  /** Gives the party new ports. What is on its way to the old ones is lost. */
  rebind() {
    this.#outers.forEach((socket) => socket.close());
    this.#outers.clear();
  }

  /** Returns the credential's `ice` part, with candidates that lead through here. */
  async front(ice) {
    this.candidates = ice.candidates.length;
    const candidates = ice.candidates.map(async (line, index) => {
      const fields = line.split(" ");
      const inner = await this.#open(index, fields[4], Number(fields[5]));
      return fields.with(4, "127.0.0.1").with(5, inner.address().port).join(" ");
    });
    return { ...ice, candidates: await Promise.all(candidates) };
  }

  async #open(index, host, port) {
    const inner = createSocket("udp4");
    inner.on("message", (packet, party) => {
      const source = `${party.address}:${party.port}`;
      const deliver = (packet) => this.#lastMile.carry("down", () => (this.#noteDown(packet), inner.send(packet, party.port, party.address)));
      const answer = (packet) => (this.detours[index] ? setTimeout(deliver, this.detours[index], packet) : deliver(packet));
      this.#noteUp(packet, index, source);
      this.#lastMile.carry("up", () => {
        const key = `${index} ${source}`;
        if (!this.#outers.has(key)) this.#outers.set(key, createSocket("udp4", answer));
        this.#outers.get(key).send(packet, port, host);
      });
    });
    await new Promise((resolve) => inner.bind(0, "127.0.0.1", resolve));
    return inner;
  }

  #noteUp(packet, index, source) {
    if (endsFrame(packet)) this.frames.sent.push(performance.now());
    if (packet.readUInt16BE() === 1) this.checks.push({ at: performance.now(), index, source, nominates: has(packet, USE_CANDIDATE) });
    if (packet[0] >> 6 === 2 && this.edge !== index) [this.edge, this.moves] = [index, this.moves + 1];
  }

  #noteDown(packet) {
    if (endsFrame(packet)) this.frames.heard.push(performance.now());
    const isRtcp = packet[1] >= 192 && packet[1] < 224;
    if (packet[0] >> 6 !== 2 || isRtcp) return;
    const tag = packet.subarray(-10).toString("hex");
    if (this.#tags.has(tag)) this.repeats++;
    this.#tags.add(tag);
    const [sequence, timestamp] = [packet.readUInt16BE(2), packet.readUInt32BE(4)];
    if ((packet[1] & 127) !== OPUS) return this.#noteVideo(packet.readUInt32BE(8), sequence, performance.now());
    if (this.#seen.get(sequence) !== timestamp) this.audio.push(performance.now());
    this.#seen.set(sequence, timestamp);
  }

  #noteVideo(ssrc, sequence, at) {
    const newest = this.#newest.get(ssrc);
    if (newest && (sequence - newest.sequence) & 0x8000) this.overtaken.push({ at, by: at - newest.at });
    else this.#newest.set(ssrc, { sequence, at });
  }
}
