// What this load has received, which its edge puts in the call's record. See docs/operate/records.md.

/** @typedef {{received: number, lost: number}} Packets */
/** @typedef {{load: number, packets: {audio: Packets, video: Packets}}} Report */

/** A relay closes the socket of a page that sends any other number than a whole one up to this. */
const MOST = 2 ** 32 - 1;

/** A browser drops the first video that comes after a description has turned it on, counts it as lost, and has it sent again. */
const SETTLING_MS = 1000;

const whole = (/** @type {number} */ count) => Math.min(Math.max(Math.round(count) || 0, 0), MOST);

export class Received {
  #load = Math.floor(Math.random() * MOST);
  #totals = { audio: { received: 0, lost: 0 }, video: { received: 0, lost: 0 } };
  /** @type {Map<string, Packets>} Each stream's last counts. A report may leave a stream out while a description is set. */
  #streams = new Map();
  #describedAt = -Infinity;
  /** How many of the packets of audio the page has dropped as late. They are reported as lost, since nobody heard them. */
  lateAudio = 0;
  /** How many were lost in outages that the statistics leave out. */
  uncountedAudio = 0;

  /** @returns {Report | undefined} Nothing, until media has come. */
  get report() {
    const { audio: came, video: seen } = this.#totals;
    const heard = { received: came.received - this.lateAudio, lost: came.lost + this.lateAudio + this.uncountedAudio };
    const [audio, video] = [heard, seen].map((it) => ({ received: whole(it.received), lost: whole(it.lost) }));
    return this.#streams.size > 0 ? { load: this.#load, packets: { audio, video } } : undefined;
  }

  /** The next statistics are those of another connection. */
  noteConnection() {
    this.#streams.forEach((counts) => Object.assign(counts, { received: 0, lost: 0 }));
  }

  /** A description has been set. */
  noteDescription(now = performance.now()) {
    this.#describedAt = now;
  }

  /** @param {any[]} stats */
  read(stats, now = performance.now()) {
    for (const { type, id, kind, packetsReceived: received, packetsLost } of stats) {
      if (type !== "inbound-rtp" || !(received > 0) || (kind !== "audio" && kind !== "video")) continue;
      const [last, total, lost] = [this.#streams.get(id), this.#totals[/** @type {"audio" | "video"} */ (kind)], packetsLost || 0];
      // The counts start again when the other page is reloaded. That of losses also falls when a late packet comes.
      const before = last && last.received <= received ? last : { received: 0, lost: 0 };
      total.received += received - before.received;
      if (kind === "audio" || now >= this.#describedAt + SETTLING_MS) total.lost += lost - before.lost;
      this.#streams.set(id, { received, lost });
    }
  }
}
