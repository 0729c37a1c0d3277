// What the app is told of gaps in the other party's audio.

/** A gap is reported if it is this much longer than usual: two lost packets. */
const HEARD_MS = 40;

/** The connection of an admitted call is up well within this time, even by TURN. */
const DOWN_MS = 8000;

/** @typedef {["gap" | "restored", {gapMs: number}] | ["interrupted", {}]} Interruption */

export class Interruptions {
  #isInterrupted = false;
  #downSince = Infinity;

  /**
   * @param {import("./arrivals.js").Arrivals} arrivals The latest reading.
   * @param {boolean} [isDown] The call is admitted, and its connection is not up. That counts if no audio has ever come.
   * @returns {Generator<Interruption>}
   */
  *eventsOf({ gapMs: exactMs, usualMs, hasStopped: isSilent, hasBegun }, isDown = false) {
    const [downMs, wasInterrupted] = [Math.max(performance.now() - this.#downSince, 0), this.#isInterrupted];
    this.#downSince = isDown && !hasBegun ? Math.min(this.#downSince, performance.now()) : Infinity;
    const [gapMs, hasStopped] = [Math.round(exactMs), isSilent || (isDown && !hasBegun && downMs > DOWN_MS)];
    this.#isInterrupted = hasStopped;
    if (gapMs > usualMs + HEARD_MS) yield ["gap", { gapMs }];
    if (hasStopped && !wasInterrupted) yield ["interrupted", {}];
    if (wasInterrupted && !hasStopped) yield ["restored", { gapMs: gapMs || Math.round(downMs) }];
  }
}
