// The other party's fragments, put in order and joined into messages, whichever way they came.

import { Kind } from "./format.js";

/** @typedef {import("../seal.js").Bytes} Bytes */

/** Fragments farther ahead than this are dropped, and come again. */
const WINDOW = 1024;

export class Incoming {
  /** The last fragment that the other party is known to have written. */
  highest = 0;
  /** @type {Map<number, Bytes>} Those after the cursor. */
  #fragments = new Map();
  #state;
  #deliver;

  /** @param {import("../state.js").State} state @param {(kind: number, text: string) => void} deliver */
  constructor(state, deliver) {
    this.#state = state;
    this.#deliver = deliver;
  }

  /** The first fragment that has not come. */
  get next() {
    let next = this.#state.saved.cursor + 1;
    while (this.#fragments.has(next)) next++;
    return next;
  }

  /** @param {number} number @param {Bytes} plain */
  take(number, plain) {
    const { cursor } = this.#state.saved;
    if (number > cursor && number <= cursor + WINDOW) this.#fragments.set(number, plain);
    this.deliver();
  }

  /** The cursor is saved and the message handed over in one task, so no reload can come between them. */
  deliver() {
    /** @type {Bytes[]} */
    let pieces = [];
    for (let number = this.#state.saved.cursor + 1, plain; (plain = this.#fragments.get(number)); number++) {
      const kind = plain[0];
      pieces.push(plain.subarray(1));
      if (kind === Kind.MORE) continue;
      const received = this.#state.saved.received + Number(kind === Kind.APP);
      this.#state.save({ cursor: number, received, hasPeerHungUp: kind === Kind.GOODBYE });
      pieces.forEach((_, back) => this.#fragments.delete(number - back));
      const bytes = Uint8Array.from(pieces.flatMap((piece) => [...piece]));
      pieces = [];
      this.#deliver(kind, new TextDecoder("utf-8", { ignoreBOM: true }).decode(bytes));
    }
  }
}
