// A second connection, through the TURN servers that the first does not use. It carries media while the first is mended.

import { watchArrivals } from "./arrivals.js";

/** The channel of the first connection on which the two pages describe the second. */
const CHANNEL = { negotiated: true, id: 254 };

/** A spare that is not connected after this long is made again. */
const RETRY_MS = 5000;

/** The first connection can be back in one direction seconds before the other. */
const SEND_MS = 4000;

const KINDS = ["audio", "video"];

const fingerprint = (/** @type {RTCSessionDescription | null} */ it) => it?.sdp.match(/^a=fingerprint:.*/m)?.[0] ?? "";

/**
 * Whether the app has stopped a sender by `setParameters`. The statistics come first, since in Chromium `getParameters` makes
 * those that the app holds stale.
 * @param {RTCRtpTransceiver} transceiver
 * @param {any[]} stats
 */
function isSwitchedOff({ mid, sender }, stats) {
  const streams = stats.filter((it) => it.type === "outbound-rtp" && it.mid === mid && it.active !== undefined);
  const encodings = streams.length > 0 ? streams : (sender.getParameters().encodings ?? []);
  return encodings.length > 0 && encodings.every(({ active }) => active === false);
}

export class Spare {
  #peer;
  #play;
  #late;
  #channel;
  /** @type {RTCPeerConnection | undefined} */
  #spare;
  /** @type {RTCIceServer[]} Those that the first connection does not use. */
  #servers = [];
  /** Which those were when the spare was made. */
  #madeFor = "";
  #madeAt = -Infinity;
  #neededAt = -Infinity;
  #hasStopped = false;
  #isHeard = false;
  #isPlayed = false;
  #isSending = false;
  /** @type {WeakMap<RTCRtpSender, MediaStreamTrack | null>} What each of the spare's senders was last given. */
  #tracks = new WeakMap();
  #work = Promise.resolve();

  /**
   * @param {RTCPeerConnection} peer
   * @param {(tracks: MediaStreamTrack[]) => void} play
   * @param {import("./late.js").LateFilter} [late]
   */
  constructor(peer, play, late) {
    this.#late = late;
    this.#peer = peer;
    this.#play = play;
    this.#channel = peer.createDataChannel("meshline", CHANNEL);
    this.#channel.onmessage = ({ data }) => this.#queue(() => this.#handle(JSON.parse(data)));
  }

  /** @param {boolean} hasStopped Whether the first connection's audio has. @param {RTCIceServer[]} servers @param {any[]} stats Its own. */
  review(hasStopped, servers, stats = []) {
    const [now, spare] = [performance.now(), this.#spare];
    const isConnected = spare?.connectionState === "connected";
    this.#servers = servers;
    const isPlayed = hasStopped && this.#isHeard;
    if (isPlayed !== this.#isPlayed) this.#playFrom(isPlayed && spare ? spare : this.#peer);
    // A silence that lasts on both, with the first connection well, only means that the other party sends no audio.
    const isNeeded = hasStopped && (!this.#hasStopped || isPlayed || this.#peer.connectionState !== "connected");
    if (isNeeded) this.#neededAt = now;
    [this.#hasStopped, this.#isPlayed] = [hasStopped, isPlayed];
    this.#send(now - this.#neededAt < SEND_MS, stats);
    const isFit = isConnected && this.#madeFor === JSON.stringify(servers);
    if (isFit || this.#isSending || now - this.#madeAt < RETRY_MS || this.#channel.readyState !== "open") return;
    this.#madeAt = now;
    this.#queue(async () => (this.#isOfferer ? this.#make() : this.#tell({ isWanted: true })));
  }

  close() {
    this.#spare?.close();
  }

  /** @param {RTCPeerConnection} from */
  #playFrom(from) {
    const receiving = this.#peer.getTransceivers().filter((it) => it.currentDirection?.includes("recv"));
    const receivers = from === this.#peer ? receiving.map(({ receiver }) => receiver) : from.getReceivers();
    const tracks = receivers.map(({ track }) => track);
    const kinds = KINDS.filter((kind) => receiving.some(({ receiver }) => receiver.track.kind === kind));
    this.#play(kinds.flatMap((kind) => tracks.filter((track) => track.kind === kind)));
  }

  /** The app may mute or replace a track at any time, so the spare follows at each review. @param {boolean} isSending @param {any[]} stats */
  #send(isSending, stats = []) {
    this.#isSending = isSending;
    const sent = this.#peer.getTransceivers().filter((it) => isSending && it.currentDirection?.includes("send") && !isSwitchedOff(it, stats));
    for (const { sender, receiver } of this.#spare?.getTransceivers() ?? []) {
      const track = sent.find((it) => it.sender.track?.kind === receiver.track.kind)?.sender.track ?? null;
      if (track === (this.#tracks.get(sender) ?? null)) continue;
      this.#tracks.set(sender, track);
      sender.replaceTrack(track).catch(() => {});
    }
  }

  /** @param {{isWanted?: boolean, description?: RTCSessionDescriptionInit, candidate?: RTCIceCandidateInit}} message */
  async #handle({ isWanted, description, candidate }) {
    if (candidate) return this.#spare?.addIceCandidate(candidate);
    if (description?.type === "answer") return this.#spare?.setRemoteDescription(description);
    // A request that crossed an offer is met by it.
    if (isWanted && (this.#isSending || performance.now() - this.#madeAt < RETRY_MS)) return;
    return this.#make(description);
  }

  get #isOfferer() {
    return fingerprint(this.#peer.localDescription) < fingerprint(this.#peer.remoteDescription);
  }

  /** @param {RTCSessionDescriptionInit} [offer] */
  async #make(offer) {
    this.#send(false);
    this.close();
    const spare = new RTCPeerConnection({ ...this.#peer.getConfiguration(), iceServers: this.#servers });
    [this.#spare, this.#madeFor, this.#madeAt] = [spare, JSON.stringify(this.#servers), performance.now()];
    this.#isHeard = false;
    this.#late?.watch(spare);
    watchArrivals(
      () => spare,
      undefined,
      ({ hasBegun, hasStopped }) => (this.#isHeard = hasBegun && !hasStopped),
    );
    spare.onicecandidate = ({ candidate }) => this.#queue(async () => this.#tell({ candidate }, spare));
    if (offer) await spare.setRemoteDescription(offer);
    else KINDS.forEach((kind) => spare.addTransceiver(kind));
    spare.getTransceivers().forEach((it) => (it.direction = "sendrecv"));
    await spare.setLocalDescription();
    this.#tell({ description: spare.localDescription });
  }

  /** @param {object} message */
  #tell(message, about = this.#spare) {
    if (about === this.#spare && Object.values(message)[0]) this.#channel.send(JSON.stringify(message));
  }

  /** What fails is tried again with the next spare. @param {() => Promise<unknown>} step */
  #queue(step) {
    this.#work = this.#work.then(step).then(
      () => {},
      () => {},
    );
  }
}
