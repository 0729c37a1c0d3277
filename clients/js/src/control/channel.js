// The direct way: a reliable, ordered stream of messages between one incarnation of each page.
//
// It is never saved. When either page is loaded again both begin a new one, and send what has had no receipt.

import { Batches, cut } from "./format.js";
import { OVERDUE_MS, POLL_MS } from "./log.js";

/** @typedef {import("./format.js").Message} Message */
/** @typedef {import("./format.js").Piece & {number: number, after: number, writtenAt?: number}} Fragment */

/** Most fragments that wait to arrive. */
const WINDOW = 64;

/** Most of them in flight: a round trip of the longest path at a page's full rate. On a thin line, all else waits behind them. */
const IN_FLIGHT = 16;

/** Most that are sent again at the first two timeouts, and one at each later. The sockets are TCP, so they are more often queued than lost. */
const RESENT = 4;

/** The least time between probes. */
const PROBE_MS = 250;

const PROBE = cut([]).pieces[0];

/** @param {import("./format.js").Piece} piece */
export const isProbe = ({ isFirst, bytes }) => isFirst && bytes.length === PROBE.bytes.length;

export class Channel {
  /** The last of the unbroken run of fragments that has come. It is no receipt: the app may not have them yet. */
  arrived = 0;
  /** @type {(Fragment & {isSent: boolean, probedAt?: number})[]} Those that have not arrived at the other page. */
  unarrived = [];
  /** The retransmission timer. It starts again whenever a fragment arrives (RFC 6298, 5.3). */
  #timer = { dueAt: Infinity, timeouts: 0 };
  #written = 0;
  #probedAt = -Infinity;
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
   * @param {import("./lease.js").Lease} lease
   */
  write(messages, after, lease) {
    for (const rest = messages.filter((it) => !this.has(it)); rest[0] && this.unarrived.length < WINDOW; ) {
      const { last = rest[0], pieces } = cut(rest);
      const writtenAt = lease.dateOf(rest[0]);
      rest.splice(0, rest.indexOf(last) + 1).forEach((message) => this.#taken.add(message));
      this.unarrived.push(...pieces.map((piece) => ({ ...piece, number: ++this.#written, after, writtenAt, isSent: false })));
    }
  }

  /**
   * Writes an empty batch, if one is due. Any page confirms that, even one that echoes no question because it is storing.
   * @param {number} probedAt The lease's time.
   */
  probe(probedAt) {
    if (probedAt < this.#probedAt + PROBE_MS || this.unarrived.length >= IN_FLIGHT) return;
    this.#probedAt = probedAt;
    this.unarrived.push({ ...PROBE, number: ++this.#written, after: 0, probedAt, isSent: false });
  }

  /** The next fragment to send, if one is due. @param {number} now */
  poll(now) {
    const timer = this.#timer;
    if (now >= timer.dueAt) {
      this.unarrived.slice(0, timer.timeouts < 2 ? RESENT : 1).forEach((it) => (it.isSent = false));
      [timer.dueAt, timer.timeouts] = [Infinity, timer.timeouts + 1];
    }
    const fragment = this.unarrived.slice(0, IN_FLIGHT).find(({ isSent }) => !isSent);
    if (!fragment) return undefined;
    if (timer.dueAt === Infinity) timer.dueAt = now + (timer.timeouts < 2 ? OVERDUE_MS : POLL_MS);
    fragment.isSent = true;
    return fragment;
  }

  /** Takes all that are in flight for lost. */
  retry() {
    this.unarrived.forEach((it) => (it.isSent = false));
    this.#timer = { dueAt: Infinity, timeouts: 0 };
  }

  /** Gives the times of the probes that this answers. @param {number} arrived The other page's. @param {number} now */
  confirm(arrived, now) {
    const answered = this.unarrived.flatMap(({ number, probedAt }) => (number <= arrived ? (probedAt ?? []) : []));
    const rest = this.unarrived.filter(({ number }) => number > arrived);
    if (rest.length < this.unarrived.length) this.#timer = { dueAt: rest[0]?.isSent ? now + OVERDUE_MS : Infinity, timeouts: 0 };
    this.unarrived = rest;
    return answered;
  }

  /** @param {Fragment} fragment @returns {(Message & {after: number})[]} The messages that it completes. */
  take(fragment) {
    const { number } = fragment;
    if (number > this.arrived && number <= this.arrived + 2 * WINDOW) this.#early.set(number, fragment);
    const messages = [];
    for (let next; (next = this.#early.get(this.arrived + 1)); this.#early.delete(++this.arrived)) {
      const { after, writtenAt } = next;
      messages.push(...this.#batches.take(next).map((message) => ({ ...message, after, writtenAt })));
    }
    return messages;
  }
}
