// What the app is told of gaps in the other party's audio.

/** A gap is reported if it is this much longer than usual: two lost packets. */
const HEARD_MS = 40;

export class Interruptions {
  #isInterrupted = false;

  /**
   * @param {import("./arrivals.js").Arrivals} arrivals The latest reading.
   * @returns {Generator<["gap" | "restored", {gapMs: number}] | ["interrupted", {}]>}
   */
  *eventsOf({ gapMs: exactMs, usualMs, hasStopped }) {
    const [gapMs, wasInterrupted] = [Math.round(exactMs), this.#isInterrupted];
    this.#isInterrupted = hasStopped;
    if (gapMs > usualMs + HEARD_MS) yield ["gap", { gapMs }];
    if (hasStopped && !wasInterrupted) yield ["interrupted", {}];
    if (wasInterrupted && !hasStopped) yield ["restored", { gapMs }];
  }
}
