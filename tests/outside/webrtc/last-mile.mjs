// A radio link, with the delay, loss and stalls of the fault table's. It keeps packets in order, and has no limit of rate.

const PROFILES = {
  wifi: { delayMs: 5, jitterMs: 10, loss: 0.003, burstMs: 10 },
  lte: { delayMs: 20, jitterMs: 20, loss: 0.001, burstMs: 0 },
};

const [STALL_MS, STALL_EVERY_MS] = [50, 10_000];

export class LastMile {
  #profile;
  #phaseMs = Math.random() * STALL_EVERY_MS;
  #ways = { up: { queue: [], isLosing: false, until: 0 }, down: { queue: [], isLosing: false, until: 0 } };

  /** @param {string} [profile] With none, packets pass at once. */
  constructor(profile) {
    this.#profile = PROFILES[profile];
    if (profile && !this.#profile) throw new Error(`a last mile is one of ${Object.keys(PROFILES)}, not ${profile}`);
  }

  /** @param {"up" | "down"} direction @param {() => void} deliver Called when a packet has crossed, unless it is lost. */
  carry(direction, deliver) {
    if (!this.#profile) return deliver();
    const [{ delayMs, jitterMs, loss, burstMs }, way, now] = [this.#profile, this.#ways[direction], performance.now()];
    if (now >= way.until) [way.isLosing, way.until] = [Math.random() < loss, now + burstMs];
    if (way.isLosing) return;
    const [packet, stallMs] = [{ deliver, isDue: false }, Math.max(0, STALL_MS - ((now + this.#phaseMs) % STALL_EVERY_MS))];
    way.queue.push(packet);
    setTimeout(() => {
      packet.isDue = true;
      while (way.queue[0]?.isDue) way.queue.shift().deliver();
    }, stallMs + delayMs + jitterMs * Math.random());
  }
}
