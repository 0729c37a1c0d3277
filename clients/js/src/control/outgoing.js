// The fragments that this party has written, until they are acknowledged.

import { newNonce, toBase64, utf8 } from "../seal.js";
import { Kind, PIECE_BYTES } from "./format.js";

/** @typedef {import("../state.js").MessageFragment} MessageFragment */

/** As in the library. The pending fragments are kept in Base64, which makes 128 KiB of these. */
const MOST_MESSAGE_BYTES = 16 * 1024;
const MOST_PENDING_CHARACTERS = 170 * 1024;
const MOST_PENDING_FRAGMENTS = 1024;

export class Outgoing {
  /** @type {Set<number>} Pending fragments that the mailbox has confirmed. */
  #stored = new Set();
  #state;
  #onAcked;

  /** @param {import("../state.js").State} state @param {(seq: number) => void} onAcked */
  constructor(state, onAcked) {
    this.#state = state;
    this.#onAcked = onAcked;
  }

  get pending() {
    return this.#state.saved.pending;
  }

  /** Whether the app must wait for acknowledgements before it sends more. */
  get isFull() {
    const characters = this.pending.reduce((sum, fragment) => sum + fragment.plain.length, 0);
    return characters >= MOST_PENDING_CHARACTERS || this.pending.length >= MOST_PENDING_FRAGMENTS;
  }

  /**
   * Cuts a message into fragments, and saves them.
   * @param {number} kind
   * @param {string} text
   */
  write(kind, text) {
    const [bytes, { written, sent }, isApps] = [utf8(text), this.#state.saved, kind === Kind.APP];
    if (isApps && bytes.length > MOST_MESSAGE_BYTES) throw new RangeError("a message holds at most 16 KiB");
    if (isApps && this.isFull) throw new RangeError("too many messages are unacknowledged; wait for `acked`");
    const count = Math.ceil(bytes.length / PIECE_BYTES) || 1;
    const fragments = Array.from({ length: count }, (_, place) => {
      const [piece, isLast] = [bytes.subarray(place * PIECE_BYTES, (place + 1) * PIECE_BYTES), place === count - 1];
      const [plain, nonce] = [Uint8Array.of(isLast ? kind : Kind.MORE, ...piece), newNonce()].map(toBase64);
      return { number: written + place + 1, plain, nonce, seq: isLast && isApps ? sent + 1 : undefined };
    });
    const [pending, hasHungUp] = [[...this.pending, ...fragments], kind === Kind.GOODBYE];
    this.#state.save({ pending, hasHungUp, written: written + count, sent: sent + Number(isApps) });
  }

  /** @param {number} number */
  noteStored(number) {
    if (this.pending.some((fragment) => fragment.number === number)) this.#stored.add(number);
  }

  /** The last fragment of the unbroken run of pending fragments that are in the mailbox, or 0. */
  get storedThrough() {
    const missing = this.pending.findIndex((fragment) => !this.#stored.has(fragment.number));
    return this.pending[(missing < 0 ? this.pending.length : missing) - 1]?.number ?? 0;
  }

  /**
   * The goodbye is stored last, so that whoever finds the next fragment missing knows that there is none.
   * @param {MessageFragment} fragment
   */
  needsStoring(fragment) {
    const isGoodbye = this.#state.saved.hasHungUp && fragment.number === this.#state.saved.written;
    const isEarly = isGoodbye && fragment !== this.pending[0] && this.storedThrough < fragment.number - 1;
    return !this.#stored.has(fragment.number) && !isEarly;
  }

  /** @param {number} through The last fragment that is safe. */
  acknowledge(through) {
    const safe = this.pending.filter((fragment) => fragment.number <= through);
    if (safe.length === 0) return;
    const before = this.#state.saved.acked;
    const acked = safe.findLast((fragment) => fragment.seq)?.seq ?? before;
    this.#state.save({ pending: this.pending.slice(safe.length), acked });
    safe.forEach((fragment) => this.#stored.delete(fragment.number));
    if (acked > before) this.#onAcked(acked);
  }
}
