// The receive window: how many messages may be handed over that only this load knows of.
//
// The storage may go with its tab. A later load then goes on after the last message that the sender or the mailbox knows
// of, so the window is also the most that it can be handed again.

import { MOST_PENDING_MESSAGES } from "./format.js";

/** @typedef {import("./format.js").Cursor} Cursor */

export class ReceiveWindow {
  /** The largest window that an earlier load may have had, or 0 if there was none. */
  #earlierSize = 0;
  /** @type {Cursor | undefined} See `noteMeeting`. */
  #lastMeeting;
  /** @type {Map<string, number>} The same of each load that this one has met. */
  #metAfter = new Map();
  /** A load of the other page, before which none has sent anything. */
  firstSender = "";
  size;
  /** @type {Cursor[]} The last messages that were handed over, all of one incarnation. */
  #latest = [];
  #handed = 0;
  #mayBeUnrecorded = false;

  constructor(size = 1) {
    if (!Number.isInteger(size) || size < 1 || size > MOST_PENDING_MESSAGES) {
      throw new RangeError(`the window must be from 1 to ${MOST_PENDING_MESSAGES} messages`);
    }
    this.size = size;
  }

  /** The largest window of this load and those before it. */
  get widest() {
    return Math.max(this.size, this.#earlierSize);
  }

  /** Whether the next message is within the window that an earlier load may still hold. */
  get isFirst() {
    return this.#handed < this.#earlierSize;
  }

  /** Notes that an earlier load has run, or may have. @param {number} [size] Its window, if its record says. */
  noteEarlier(size = 1) {
    this.#earlierSize = Math.max(this.widest, size);
  }

  /** The mailbox may have lost the record of any number of messages. */
  noteLoss() {
    this.#mayBeUnrecorded = true;
  }

  /**
   * The message that a later load must know of before the next is handed over, if any.
   * @param {string} from The writer of the next. Receipts for its messages will say nothing of another's.
   */
  waitsFor(from) {
    return this.#latest.at(this.#latest[0]?.[0] === from ? -this.size : -1);
  }

  /** Whether an earlier load may have been handed the next message. @param {Cursor} message */
  mayBeRepeat([from, number]) {
    const isOnlyForUs = this.#lastMeeting?.[0] === from && number > this.#lastMeeting[1];
    return (this.#mayBeUnrecorded || this.isFirst) && !isOnlyForUs;
  }

  /**
   * The same by the sender's word alone, for a store that may have lost the records of earlier loads without saying so.
   * @param {Cursor} message
   * @param {string} sender The load that it came from, which may have carried it over.
   */
  mayHaveGoneToOthers([from, number], sender) {
    const last = this.#metAfter.get(from);
    return last === undefined ? (from !== sender && sender !== this.firstSender) || this.#earlierSize > 0 : number <= last;
  }

  /** @param {Cursor} last The last message of the other page's load that an earlier load of this one may have. */
  noteMeeting(last) {
    this.#metAfter.set(...(this.#lastMeeting = last));
  }

  /** @param {Cursor} message It has been handed over. */
  add(message) {
    this.#latest = [...this.#latest.filter(([from]) => from === message[0]), message].slice(-this.size);
    this.#handed++;
  }
}
