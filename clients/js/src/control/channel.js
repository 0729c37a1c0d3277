// The direct way: a reliable, ordered stream of messages between one incarnation of each page.
//
// It is never saved. When either page is loaded again both begin a new one, and send what has had no receipt.

import { Batches, cut } from "./format.js";

/** @typedef {import("./format.js").Message} Message */
/** @typedef {import("./format.js").Piece & {number: number, after: number}} Fragment */

/** Most fragments in flight. */
const WINDOW = 64;

export class Channel {
  /** The last of the unbroken run of fragments that has come. It is no receipt: the app may not have them yet. */
  arrived = 0;
  /** @type {(Fragment & {dueAt: number})[]} Those that have not arrived at the other page. */
  unarrived = [];
  #written = 0;
  /** @type {WeakSet<Message>} */
  #taken = new WeakSet();
  /** @type {Map<number, Fragment>} */
  #early = new Map();
  #batches = new Batches();

  /** @param {Message} message */
  has(message) {
    return this.#taken.has(message);
  }

  /**
   * Takes those of `messages` that are new to it, in order, while there is space.
   * @param {Message[]} messages
   * @param {number} after They follow the messages in this party's log up to this record.
   */
  write(messages, after) {
    for (const rest = messages.filter((it) => !this.has(it)); rest[0] && this.unarrived.length < WINDOW; ) {
      const { last = rest[0], pieces } = cut(rest);
      rest.splice(0, rest.indexOf(last) + 1).forEach((message) => this.#taken.add(message));
      this.unarrived.push(...pieces.map((piece) => ({ ...piece, number: ++this.#written, after, dueAt: 0 })));
    }
  }

  /**
   * While fragments keep arriving, those behind them are only queued, and are not sent again (RFC 6298, 5.3).
   * @param {number} arrived The other page's.
   * @param {number} dueAt
   */
  confirm(arrived, dueAt) {
    if (this.unarrived[0]?.number <= arrived) this.unarrived.forEach((it) => (it.dueAt &&= dueAt));
    this.unarrived = this.unarrived.filter(({ number }) => number > arrived);
  }

  /** @param {Fragment} fragment @returns {(Message & {after: number})[]} The messages that it completes. */
  take(fragment) {
    const { number } = fragment;
    if (number > this.arrived && number <= this.arrived + 2 * WINDOW) this.#early.set(number, fragment);
    const messages = [];
    for (let next; (next = this.#early.get(this.arrived + 1)); this.#early.delete(++this.arrived)) {
      const { after } = next;
      messages.push(...this.#batches.take(next).map((message) => ({ ...message, after })));
    }
    return messages;
  }
}
