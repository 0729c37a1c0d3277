// Whether the other party's receipts may acknowledge messages.
//
// A receipt may be from a tab that was replaced, and whose successor has ended settled without the message. So the other
// party's log is read after each receipt, while this page stores its own summary of it.

import { covers } from "./format.js";

/** @typedef {import("./format.js").Cursor} Cursor */

export class Receipts {
  /** The load that gave the last one. It is empty if that is only known from the storage. */
  giver = "";
  /** A check was sent after the receipts for the app's messages up to this one, and has been answered. */
  checked = 0;
  /** The other party's last record by then. */
  #fence = 0;
  /** @type {{by: string, isClosed: boolean, cursors: Cursor[], number: number}} The latest record of its latest load. */
  #latest = { by: "", isClosed: false, cursors: [], number: 0 };

  /** The other party's latest load of which a record has been read. */
  get writer() {
    return this.#latest.by;
  }

  /** @param {number} number @param {{by?: string, isClosed: boolean, cursors?: Cursor[]}} header Of one of its records. */
  noteRecord(number, { by = "", isClosed, cursors = [] }) {
    const isLater = by > this.#latest.by || (by === this.#latest.by && number > this.#latest.number);
    if (isLater) this.#latest = { by, isClosed, cursors, number };
  }

  /** @param {number} seq See `checked`. @param {number} highest */
  noteCheck(seq, highest) {
    if (seq > this.checked) [this.checked, this.#fence] = [seq, highest];
  }

  /**
   * The last message that may be acknowledged.
   * @param {Cursor | null} receipt The last.
   * @param {number} read How far the other party's log has been read.
   */
  trusted(receipt, read) {
    const mayHaveEnded = this.#latest.isClosed || Math.max(read, this.#latest.number) < this.#fence;
    return mayHaveEnded && this.#isFromReplaced(receipt) ? 0 : this.checked;
  }

  /** Whether `receipt` may be from after its party's end. @param {Cursor | null} receipt */
  mayBeTooLate(receipt) {
    return this.#latest.isClosed && this.#isFromReplaced(receipt);
  }

  /** @param {Cursor | null} receipt */
  #isFromReplaced(receipt) {
    const { by, cursors } = this.#latest;
    return receipt !== null && by > this.giver && !cursors.some((it) => covers(it, receipt));
  }
}
