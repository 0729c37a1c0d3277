// Watches the other party's audio, which is the only quick sign that a page has of a failure.

/** A browser keeps its statistics for 50 ms, and gathering them is not free. */
const POLL_MS = 60;

/** Audio has stopped after this long: the overlay repairs a link or a transit relay sooner. */
const SILENCE_MS = 250;

/** With discontinuous transmission (RFC 7587), Opus sends a packet only every 400 ms. */
const DTX_MS = 400;

/** Browsers send a packet of audio this often. */
const PACKET_MS = 20;

/** Two readings of one packet's time differ by less than this. */
const ROUNDING_MS = 5;

/** @type {Record<string, string>} What counts the other party's packets of media, data and RTCP, by the type of the statistics. */
const COUNTERS = { "inbound-rtp": "packetsReceived", "data-channel": "messagesReceived", "remote-inbound-rtp": "roundTripTimeMeasurements" };

const isAudio = (/** @type {any} */ it) => it.type === "inbound-rtp" && it.kind === "audio" && it.packetsReceived > 0;

export class Arrivals {
  /** How long it is since audio last came, or 0 if none ever has. */
  silenceMs = 0;
  /** The gap that has ended since the last reading, or 0. It is an estimate, from the number of packets. */
  gapMs = 0;
  /** The longest gap that is no sign of trouble. */
  usualMs = PACKET_MS;
  /** A packet of any kind has decrypted since the last reading. */
  isPeerAlive = false;
  /** @type {number | undefined} When audio last came, by the clock of the statistics. */
  #cameAt;
  /** Packets of audio that have been counted since. A browser may count a packet one reading before it dates it. */
  #undated = 0;
  /** @type {Map<string, number>} Each stream's count. A report may leave a stream out while a description is set. */
  #counts = new Map();

  get hasBegun() {
    return this.#cameAt !== undefined;
  }

  get hasStopped() {
    return this.silenceMs > this.usualMs + SILENCE_MS;
  }

  /** @param {RTCPeerConnection} peer @param {any[]} stats */
  read(peer, stats) {
    const [last, now] = [this.#cameAt, stats[0]?.timestamp ?? Date.now()];
    this.#count(stats);
    // The sender follows what the receiver's description asks for.
    this.usualMs = (peer.currentLocalDescription ?? peer.localDescription)?.sdp.includes("usedtx=1") ? DTX_MS : PACKET_MS;
    this.gapMs = 0;
    const at = Math.max(...stats.filter(isAudio).map((it) => it.lastPacketReceivedTimestamp ?? now));
    if (this.#undated > 0 && at > (last ?? -Infinity) + ROUNDING_MS) {
      if (last !== undefined) this.gapMs = Math.max(this.silenceMs, at - last - PACKET_MS * (this.#undated - 1));
      [this.#cameAt, this.#undated] = [at, 0];
    }
    this.silenceMs = Math.max(now - (this.#cameAt ?? now), 0);
    return this;
  }

  /** @param {any[]} stats */
  #count(stats) {
    this.isPeerAlive = false;
    for (const it of stats) {
      const [count, before] = [it[COUNTERS[it.type]], this.#counts.get(it.id) ?? 0];
      if (!count || count === before) continue;
      this.#counts.set(it.id, count);
      this.isPeerAlive = true;
      // The count starts again when the other page is reloaded.
      if (isAudio(it)) this.#undated += count > before ? count - before : count;
    }
  }
}

/**
 * Calls `step` at each poll, until the connection is closed or the signal is aborted.
 * @param {() => RTCPeerConnection} peer
 * @param {AbortSignal | undefined} signal
 * @param {(arrivals: Arrivals, stats: any[]) => unknown} step
 */
export async function watchArrivals(peer, signal, step) {
  const arrivals = new Arrivals();
  const isOpen = () => peer().signalingState !== "closed" && !signal?.aborted;
  while (isOpen()) {
    const stats = await statsOf(peer()).catch(() => undefined);
    if (stats && isOpen()) step(arrivals.read(peer(), stats), stats);
    await pause();
  }
}

const pause = () => new Promise((resolve) => setTimeout(resolve, POLL_MS));

/**
 * All of a connection's statistics, or nothing if it is closed meanwhile: Firefox then never answers.
 * @param {RTCPeerConnection} peer
 * @returns {Promise<any[] | undefined>}
 */
export async function statsOf(peer) {
  const asked = peer.getStats();
  for (;;) {
    const report = await Promise.race([asked, pause()]);
    if (peer.signalingState === "closed") return undefined;
    if (report) return [...report.values()];
  }
}

/**
 * The statistics of one end of the pair that carries the media. Firefox marks the pair, and others name it.
 * @param {any[]} stats
 * @param {"localCandidateId" | "remoteCandidateId"} end
 */
export function selectedCandidate(stats, end) {
  const id = stats.find((it) => it.type === "transport")?.selectedCandidatePairId;
  const pair = stats.find((it) => it.type === "candidate-pair" && (id ? it.id === id : it.selected));
  return stats.find((it) => it.id === pair?.[end]);
}
