// The media gap in the browser's call at its worst reroute and at its last, as its two parties report it.

import { h } from "../dom.js";
import { millis } from "../metrics.js";

/** A gap this close to a reroute is attributed to it. A party learns its new route just after its audio is back. */
const NEAR_MS = 2000;

/** The shortest gap that people notice. */
const NOTICED_MS = 200;

/** The package reports no shorter gap. */
const LEAST_MS = 60;

export class Felt {
  #gaps = [];
  #moves = [];
  #silent = new Set();

  constructor(calls, sites) {
    calls.forEach((call, party) => {
      let before;
      call.on("admitted", (route) => (before = route));
      call.on("route", (route) => {
        const what = change(sites[party], before, route);
        if (what) this.#note({ at: performance.now(), what, isOfEdge: route.edge !== before.edge });
        before = route;
      });
      call.on("gap", ({ gapMs }) => this.#gaps.push({ at: performance.now(), gapMs }));
      call.on("interrupted", () => this.#silent.add(call));
      call.on("restored", () => this.#silent.delete(call));
    });
  }

  /** One failure moves both parties, and perhaps twice. It is told by its last change of edge, or else of path. */
  #note(move) {
    const last = this.#moves.at(-1);
    if (!last || move.at >= last.at + NEAR_MS) this.#moves.push(move);
    else if (move.isOfEdge || !last.isOfEdge) Object.assign(last, move, { at: last.at });
  }

  story() {
    if (this.#silent.size > 0) return h("b.bad", "The audio has stopped.");
    if (!this.#moves.length) return ["Turn the sound on, and ", h("b", "kill an edge"), " of this call."];
    const moves = this.#moves.map((move) => {
      const gaps = this.#gaps.filter(({ at }) => Math.abs(at - move.at) < NEAR_MS);
      return { ...move, longest: Math.max(0, ...gaps.map(({ gapMs }) => gapMs)) };
    });
    const worst = moves.reduce((worst, move) => (move.longest > worst.longest ? move : worst));
    const later = moves.filter(({ at }) => at > worst.at);
    const last = later.findLast(({ isOfEdge }) => isOfEdge) ?? later.at(-1);
    return [
      [worst.what, " The longest gap in its audio was ", figure(worst.longest), "."],
      last && [" Later: ", last.what, " That gap was ", figure(last.longest), "."],
    ];
  }
}

/** @type {(gapMs: number) => Element} */
const figure = (gapMs) =>
  h(gapMs < NOTICED_MS ? "b.good" : "b.warn", gapMs ? millis(gapMs) : `under ${LEAST_MS} ms`);

function change(site, before, { edge, path }) {
  if (edge !== before.edge) return ["The call left ", h("b", before.edge), " for ", h("b", edge), "."];
  if (String(path) !== String(before.path)) return `The call from ${site} moved to ${path.join(" › ")}.`;
}
