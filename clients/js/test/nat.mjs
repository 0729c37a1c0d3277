// A NAT in front of one party. It notes when audio passes, so that gaps are measured outside the package.

import { createSocket } from "node:dgram";
import { networkInterfaces } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";

/** Firefox sends nothing to 127/8, so this is one of the machine's own other addresses. */
export const OWN_IP = Object.values(networkInterfaces())
  .flat()
  .find((it) => it.family === "IPv4" && !it.internal).address;

/** The payload types that Firefox and libwebrtc offer for Opus, and for Opus in RED. */
const OPUS = [109, 111, 63];

/** The first two bits of each. */
const [CHANNEL_DATA, RTP] = [1, 2];

const DTLS_HANDSHAKE = 22;
const FATAL_ALERT = Buffer.from([21, 0xfe, 0xfd, 0, 0, 0, 0, 0, 0, 0, 9, 0, 2, 2, 40]);

export class Nat {
  /** When each packet of audio reached the party, by `performance.now()`. */
  audio = [];
  /** How many more of the handshakes that reach the party are replaced by a fatal alert. */
  handshakesToSpoil = 0;
  /** How long each packet takes, either way. */
  delayMs = 0;
  /** The share of the packets for the party that are lost. */
  downlinkLoss = 0;
  /** The IP address from which the party last sent media. */
  sender = "";
  /** If it is a list, the party is offline, and its ports' next owner rejects every check. It has when she got media. */
  strays = undefined;
  /** @type {(() => void)[] | undefined} */
  #held;
  #sources = new Set();
  #dead = new Set();

  /** The credential, with UDP addresses that lead through here. */
  async front(credential) {
    const ports = await Promise.all(credential.edges.map((edge) => this.#open(...edge.address.split(":"))));
    const edges = credential.edges.map((edge, place) => ({ ...edge, address: `${OWN_IP}:${ports[place]}` }));
    const candidates = credential.ice.candidates.flatMap((line) => {
      const place = credential.edges.findIndex((edge) => line.includes(` ${edge.address.replace(":", " ")} `));
      return place < 0 ? [] : [line.replace(/\S+ \d+ typ/, `${OWN_IP} ${ports[place]} typ`)];
    });
    return { ...credential, edges, ice: { ...credential.ice, candidates } };
  }

  /** The same for one of a connection's `iceServers`. */
  async frontTurn(server) {
    return { ...server, urls: `turn:${OWN_IP}:${await this.#open(...server.urls.split(":").slice(1))}` };
  }

  /** Nothing more passes for the sockets that the party has now in this `subnet`, as if it had left it. */
  changeNetwork(subnet = "") {
    this.#dead = new Set([...this.#sources].filter((source) => source.startsWith(subnet)));
  }

  /** Holds up the media that comes for the party, as a sudden queue after the last edge would. */
  async holdMedia(ms) {
    this.#held = [];
    await sleep(ms);
    // Firefox would drop most of a burst.
    for (; this.#held.length > 0; await sleep(2)) this.#held.shift()();
    this.#held = undefined;
  }

  /** The longest time without audio since a moment. */
  gapSince(from) {
    const times = [
      this.audio.findLast((at) => at < from) ?? from,
      ...this.audio.filter((at) => at >= from),
      performance.now(),
    ];
    return Math.round(times.reduce((most, at, place) => Math.max(most, at - (times[place - 1] ?? at)), 0));
  }

  #toNextOwner(packet, answer) {
    if (packet[0] >> 6 === RTP) this.strays.push(performance.now());
    if (packet.readUInt16BE() === 1) answer(Buffer.concat([Buffer.from([1, 0x11, 0, 0]), packet.subarray(4, 20)]));
  }

  async #open(host, port) {
    const [inner, outers] = [createSocket("udp4").unref(), new Map()];
    const delayed = (send) => (this.delayMs ? setTimeout(send, this.delayMs).unref() : send());
    inner.on("message", (packet, party) => {
      const source = `${party.address}:${party.port}`;
      const answer = (packet) => {
        if ([CHANNEL_DATA, RTP].includes(packet[0] >> 6) && this.#held) this.#held.push(() => pass(packet));
        else pass(packet);
      };
      const pass = (packet) => {
        if (Math.random() < this.downlinkLoss) return;
        if (this.#dead.has(source)) return this.strays && this.#toNextOwner(packet, (it) => outers.get(source).send(it, Number(port), host));
        if (packet[0] >> 6 === 2 && OPUS.includes(packet[1] & 127)) this.audio.push(performance.now());
        if (packet[0] === DTLS_HANDSHAKE && this.handshakesToSpoil-- > 0) packet = FATAL_ALERT;
        inner.send(packet, party.port, party.address);
      };
      this.#sources.add(source);
      if (packet[0] >> 6 === RTP) this.sender = party.address;
      if (!outers.has(source)) outers.set(source, createSocket("udp4", (it) => delayed(() => answer(it))).unref());
      if (!this.#dead.has(source) && !this.strays) delayed(() => outers.get(source).send(packet, Number(port), host));
    });
    await new Promise((resolve) => inner.bind(0, OWN_IP, resolve));
    return inner.address().port;
  }
}
