// Reads what earlier packages have stored: mail, summaries and a page's storage.
//
// The mail of the *former* package, of `84367a9`, comes before any other message. That package numbered a fragment by the
// state that wrote it, and then by its place. No log can follow such numbers, so a call that has any goes on without one, and
// never ends settled.

import { Kind } from "./format.js";
import { OVERDUE_MS, POLL_MS } from "./log.js";

/** @typedef {import("../seal.js").Bytes} Bytes */

/** The numbers that each state had. A log never reaches this. */
const NUMBERS = 2 ** 26;

/** A fragment's first byte is the kind of the message that it ends, or this. */
const MORE = 0;

/** Answers without the next fragment before the rest is given up: each of a cell's copies twice. */
const MOST_MISSES = 6;

/** Fragments farther ahead than this are fetched again. */
const WINDOW = 1024;

/** Whether one of the mailbox's answers shows such mail, of either party. @param {any} message */
export const showsFormer = ({ type, number, highest, own_highest }) =>
  type === "letter" ? number >= NUMBERS : type === "fetched" && Math.max(highest, own_highest) >= NUMBERS;

export class Former {
  /** @type {number | undefined} The other party's highest number. */
  #highest;
  /** @type {Map<number, Bytes>} */
  #fragments = new Map();
  #fetch = { dueAt: 0, attempt: 0 };
  #misses = 0;
  #isDelivering = false;
  #state;
  #seal;
  #hooks;

  /**
   * @param {import("../state.js").State} state
   * @param {import("../seal.js").Seal} seal
   * @param {Pick<import("./control.js").Hooks, "send" | "deliver" | "peerHungUp" | "trouble">} hooks
   */
  constructor(state, seal, hooks) {
    this.#state = state;
    this.#seal = seal;
    this.#hooks = hooks;
  }

  /** Whether the app has all of it that can be had. */
  get isRead() {
    if (this.#highest === undefined || this.#whole) return false;
    return this.#highest < NUMBERS || this.#next > this.#highest || this.#misses >= MOST_MISSES;
  }

  /** @param {number} now */
  tick(now) {
    if (this.isRead || this.#whole || now < this.#fetch.dueAt) return;
    const [attempt, copy] = [this.#fetch.attempt++ % 256, this.#misses];
    this.#fetch.dueAt = now + (attempt < 2 ? OVERDUE_MS : POLL_MS);
    this.#hooks.send({ type: "fetch", attempt, copy, from: this.#next });
  }

  /** @param {any} message One of the mailbox's answers. */
  async handle({ type, number, body, from, highest, found }) {
    if (this.#misses >= MOST_MISSES) return;
    if (type === "fetched") {
      this.#highest = Math.max(this.#highest ?? 0, highest);
      if (from === this.#next && from <= highest && highest >= NUMBERS && !found) this.#miss();
    } else if (type === "letter" && number >= this.#next && number < this.#next + WINDOW) {
      const plain = await this.#seal.open(number, body);
      if (number === this.#next) plain ? ([this.#misses, this.#fetch.dueAt] = [0, 0]) : this.#miss();
      if (plain) this.#fragments.set(number, plain);
    }
  }

  /** It may be called from within a listener, as that of `Inbox` may. */
  deliver() {
    if (this.#isDelivering) return;
    this.#isDelivering = true;
    try {
      this.#deliverAll();
    } finally {
      this.#isDelivering = false;
    }
  }

  #deliverAll() {
    for (let pieces; (pieces = this.#whole); ) {
      const [first, kind] = [this.#cursor + 1, pieces[pieces.length - 1][0]];
      const last = first + pieces.length - 1;
      const bytes = Uint8Array.from(pieces.flatMap((piece) => [...piece.subarray(1)]));
      const text = new TextDecoder("utf-8", { ignoreBOM: true }).decode(bytes);
      const message = { from: Math.floor(last / NUMBERS).toString(36), number: last % NUMBERS, kind, text };
      const received = this.#state.saved.received + Number(kind === Kind.APP);
      if (kind === Kind.APP && !(this.#state.flush() && this.#hooks.deliver(message, true))) return;
      // A goodbye is read again by each load.
      if (kind === Kind.GOODBYE) return (this.#highest = 0), this.#fragments.clear(), this.#hooks.peerHungUp(text);
      this.#state.update({ former: last, received });
      pieces.forEach((_, place) => this.#fragments.delete(first + place));
    }
  }

  /** The last fragment that has been dealt with, of the one state that can have stored any. */
  get #cursor() {
    const [highest, { former }] = [this.#highest ?? 0, this.#state.saved];
    const start = highest - (highest % NUMBERS);
    return former >= start && former < start + NUMBERS ? former : start;
  }

  get #next() {
    let next = this.#cursor + 1;
    while (this.#fragments.has(next)) next++;
    return next;
  }

  /** The fragments of the next message, if all have come. */
  get #whole() {
    const pieces = [];
    for (let piece; (piece = this.#fragments.get(this.#cursor + 1 + pieces.length)); ) {
      pieces.push(piece);
      if (piece[0] !== MORE) return pieces;
    }
    return undefined;
  }

  #miss() {
    if (++this.#misses === MOST_MISSES) this.#hooks.trouble("mail of an earlier version, or of the library, can't be read");
  }
}

/**
 * What a page that had the former package has kept, as far as it is of use.
 * @param {{peerId?: number, cursor?: number, received?: number, wasAdmitted?: boolean, ending?: import("../call.js").Ending | null}} saved
 */
export const inherit = ({ peerId, cursor = 0, received = 0, wasAdmitted = false, ending = null }) =>
  peerId === undefined ? {} : { former: peerId * NUMBERS + cursor, received, wasAdmitted, ending, wasLetIn: true };

/**
 * Completes a summary that `61ee3f41` kept in one file, which has only a receipt and an ending.
 * @param {any} header Of any record.
 */
export const asRecord = (header) =>
  "by" in header
    ? header
    : { by: "", isFirst: true, isLast: true, isClosed: Boolean(header.ending), logged: 0, progress: [0, false], lastReceipt: header.lastSafe, ...header };
