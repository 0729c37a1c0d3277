// Whether the edge misses media that the page sends. That shows a failure while the other party sends nothing.

/** An edge says that it hears a party for 60 ms after a packet. So its word counts only for audio, or video of 15 frames a second. */
const PERIOD_MS = 70;

/** The edge must miss the party for this long: three answers. */
const UNHEARD_MS = 140;

/** @typedef {{from: number, to: number}} Interval */

export class Uplink {
  /** @type {Interval | undefined} The page has sent steadily. */
  #sending;
  /** @type {Interval | undefined} Each of the edge's answers has said that it hears nothing. */
  #missed;
  /** @type {{at: number, counts: Map<string, number>}[]} Each stream's packets of audio or frames of video, back to two periods ago. */
  #readings = [];

  get hasFailed() {
    const [sending, missed] = [this.#sending, this.#missed];
    return !!sending && !!missed && Math.min(sending.to, missed.to) - Math.max(sending.from, missed.from) > UNHEARD_MS;
  }

  /** @param {any[]} stats */
  read(stats) {
    const now = performance.now();
    const counts = new Map(stats.filter((it) => it.type === "outbound-rtp").map((it) => [it.id, it.framesSent ?? it.packetsSent]));
    const start = this.#readings.findLast(({ at }) => now - at >= 2 * PERIOD_MS);
    this.#readings = [...this.#readings.filter(({ at }) => at >= (start?.at ?? 0)), { at: now, counts }];
    if (!start) return;
    const periods = Math.floor((now - start.at) / PERIOD_MS);
    const isSteady = [...counts].some(([id, count]) => count - (start.counts.get(id) ?? count) >= periods);
    this.#sending = isSteady ? { from: this.#sending?.from ?? now, to: now } : undefined;
  }

  /** The edge has said that it does not hear the party. */
  noteMissed() {
    const now = performance.now();
    this.#missed = { from: this.#missed?.from ?? now, to: now };
  }

  /** The edge hears the party, or its earlier answers were about another path. */
  clear() {
    this.#missed = undefined;
  }
}
