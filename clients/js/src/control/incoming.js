// The other party's fragments, put in order and joined into messages, whichever way they came.
//
// Only one state of a party can store fragments, and any of those may have been acknowledged. What another state had
// acknowledged went directly, and so was delivered already. So if the two differ, the one in the mailbox takes over.

import { Kind } from "./format.js";
import { numberOf, slotOf, writerOf } from "./slot.js";

/** @typedef {import("../seal.js").Bytes} Bytes */

/** Fragments farther ahead than this are dropped, and come again. */
const WINDOW = 1024;

export class Incoming {
  /** The last fragment that the other party says it has written. */
  offered = 0;
  /** The highest slot that it is known to have filled in the mailbox. */
  stored = 0;
  /** @type {Map<number, Bytes>} Those after the cursor. */
  #fragments = new Map();
  #state;
  #deliver;

  /** @param {import("../state.js").State} state @param {(kind: number, text: string) => void} deliver */
  constructor(state, deliver) {
    this.#state = state;
    this.#deliver = deliver;
  }

  /** The slot of the first fragment that has not come. */
  get next() {
    const { peerId, cursor } = this.#state.saved;
    if (this.stored && writerOf(this.stored) !== peerId) return slotOf(writerOf(this.stored), 1);
    let next = cursor + 1;
    while (this.#fragments.has(next)) next++;
    return slotOf(peerId, next);
  }

  /** Whether a fragment that is known to exist has not come. */
  get isBehind() {
    return this.stored >= this.next || this.offered >= numberOf(this.next);
  }

  /** Takes a fragment that has been authenticated. @param {number} slot @param {Bytes} plain */
  take(slot, plain) {
    if (writerOf(slot) !== this.#state.saved.peerId && !this.#follow(writerOf(slot))) return;
    const [{ cursor }, number] = [this.#state.saved, numberOf(slot)];
    if (number > cursor && number <= cursor + WINDOW) this.#fragments.set(number, plain);
    this.deliver();
  }

  /** Turns to the state `id`, from its start. It never turns back, which would repeat messages. @param {number} id */
  #follow(id) {
    const { peerId, hasPeerLostState } = this.#state.saved;
    if (hasPeerLostState) return false;
    this.#state.save({ peerId: id, cursor: 0, hasPeerLostState: peerId !== 0 });
    this.#fragments.clear();
    this.offered = 0;
    return true;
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
      const hasPeerHungUp = this.#state.saved.hasPeerHungUp || kind === Kind.GOODBYE;
      this.#state.save({ cursor: number, received, hasPeerHungUp });
      pieces.forEach((_, back) => this.#fragments.delete(number - back));
      const bytes = Uint8Array.from(pieces.flatMap((piece) => [...piece]));
      pieces = [];
      this.#deliver(kind, new TextDecoder("utf-8", { ignoreBOM: true }).decode(bytes));
    }
  }
}
