// Hands the other party's messages to the app, once and in order, whichever way they came.
//
// Each way has them in order, and leaves out only those that had a receipt. The direct way also leaves out those
// that the mailbox acknowledged, so each of its messages names the record of the log that it must wait for.

import { SPARE } from "../state.js";
import { Kind, MOST_PENDING_CHARACTERS, MOST_PENDING_MESSAGES, covers } from "./format.js";
import { Lease } from "./lease.js";

/** @typedef {import("./format.js").Message} Message */
/** @typedef {import("./format.js").Cursor} Cursor */
/** @typedef {[collected: number, hasPeerClosed: boolean]} Progress How far a party has come in the other's log. */

/** The storage has a cursor for this many of the other party's incarnations. A message's heirs stand in for the rest. */
const MOST_CURSORS = 64;

/** Whether `messages` are well over what a sender can have unacknowledged. @param {Message[]} messages */
function areTooMany(messages) {
  let [characters, names] = [0, 0];
  for (const { text, heirs = [] } of messages) [characters, names] = [characters + text.length, names + heirs.length];
  return messages.length > 2 * MOST_PENDING_MESSAGES || characters > 2 * MOST_PENDING_CHARACTERS || names > MOST_PENDING_MESSAGES ** 2;
}

export class Inbox {
  /** @type {(Message & {after: number})[]} */
  direct = [];
  /** @type {{number: number, logged: number, messages: Message[], isClosed: boolean}[]} Each batch of the log, with its last record. */
  logged = [];
  /** Records after this one wait for the word that closes their answer, which may show a later incarnation. */
  checked = 0;
  /** A store that may have lost mail has shown that it has no more records up to here. */
  passed = 0;
  /** @type {Cursor | undefined} The last message of the direct way that has been handled, here or before. */
  receipt;
  /** Messages of the log have been handled, and this party's own log does not say so yet. */
  hasNews = false;
  /** The other party's goodbye has had its turn, so no message is left that came before it. */
  hasEnded = false;
  /** @type {Cursor | undefined} The last of the app's messages that this incarnation has handed over. */
  last;
  lease = new Lease();
  #isDelivering = false;
  #state;
  #deliver;
  #isRemembered;

  /**
   * @param {import("../state.js").State} state
   * @param {import("./window.js").ReceiveWindow} window
   * @param {import("./control.js").Hooks["deliver"]} deliver
   * @param {(last: Cursor, mayEcho: boolean) => boolean} isRemembered Says whether a later incarnation would skip it.
   */
  constructor(state, window, deliver, isRemembered) {
    this.window = window;
    this.#isRemembered = isRemembered;
    this.#state = state;
    this.#deliver = deliver;
  }

  /** @returns {Progress} */
  get progress() {
    return [this.#state.saved.collected, this.#state.saved.hasPeerClosed];
  }

  /** Nothing more will be handed over from the other's log up to this record. */
  get reached() {
    return Math.max(this.#state.saved.collected, this.logged.length === 0 ? this.passed : 0);
  }

  /** Whether no more of the log should be read, until some of this has been handed over. */
  get isFull() {
    return this.logged.length > 2 * MOST_PENDING_MESSAGES || areTooMany(this.logged.flatMap(({ messages }) => messages));
  }

  /**
   * If too many wait, the mailbox has acknowledged the oldest. They are left to the log, which the rest then wait for.
   * @param {Message & {after: number}} message One of the direct way.
   */
  add(message) {
    this.direct.push(message);
    while (areTooMany(this.direct)) {
      this.direct.shift();
      this.direct[0].after = message.after;
    }
  }

  /** @param {number} number See `passed`. */
  pass(number) {
    this.passed = Math.max(this.passed, number);
  }

  /** Learns how far another incarnation had come. @param {Progress} progress @param {Cursor[]} cursors */
  merge([collected, hasPeerClosed], cursors = []) {
    cursors.filter((cursor) => !this.#isHandled(cursor)).forEach((cursor) => this.#advance(cursor));
    if (collected > this.#state.saved.collected) this.#state.update({ collected, hasPeerClosed });
  }

  /** Firefox runs promises' callbacks while a listener shows a dialog. So this, or any other method, may be called from within one. */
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
    for (let batch; (batch = this.logged[0]); this.logged.shift()) {
      if (batch.number <= this.#state.saved.collected) continue;
      if (batch.number > this.checked) break;
      const { hasPassedEnd, cursors } = this.#state.saved;
      // A backup may bring back what was passed over as lost. It must not follow a later incarnation's messages.
      const isTooLate = (/** @type {Message} */ { from }) => hasPassedEnd && cursors.some(([it]) => it > from);
      if (!batch.messages.every((message) => isTooLate(message) || this.#hand(message, false))) return;
      // The pieces of a batch that was given up expire too, and then no later incarnation could pass them.
      this.hasNews ||= batch.messages.length > 0 || batch.logged > this.#state.saved.collected;
      this.#state.update({ collected: batch.number, hasPeerClosed: this.#state.saved.hasPeerClosed || batch.isClosed });
    }
    if (this.passed > 0 && this.logged.length === 0 && !this.#state.saved.hasPassedEnd) this.#state.update({ hasPassedEnd: true });
    for (let next; (next = this.direct[0]) && next.after <= this.reached && this.#hand(next, true); ) {
      this.receipt = [next.from, next.number];
      if (this.direct[0] === next) this.direct.shift();
    }
  }

  /**
   * The cursor is saved after the app has had the message, so a crash between the two repeats it and can't lose it.
   * @param {Message} message
   * @param {boolean} isDirect
   */
  #hand(message, isDirect) {
    const { from, number, kind, heirs = [] } = message;
    this.hasEnded ||= kind === Kind.GOODBYE;
    // A record has space for only the latest cursors, so the message's own may be forgotten.
    if (this.#isHandled([from, number]) || heirs.some((heir) => this.#isHandled([heir, 0]))) return true;
    const received = this.#state.saved.received + Number(kind === Kind.APP);
    if (kind === Kind.APP) {
      const awaited = this.window.waitsFor(from);
      if (awaited && !this.#isRemembered(awaited, isDirect && covers(this.receipt, awaited))) return false;
      if (!this.#state.saved.spare) this.#state.update({ spare: SPARE });
      if (!(this.#state.flush() && this.#deliver(message, this.window.mayBeRepeat([from, number])))) return false;
      this.window.add((this.last = [from, number]));
    }
    this.#advance([from, number], received, kind === Kind.APP ? { spare: "" } : {});
    return true;
  }

  /** @param {Cursor} cursor */
  #isHandled(cursor) {
    return this.#state.saved.cursors.some((it) => covers(it, cursor));
  }

  /** @param {Cursor} cursor */
  #advance(cursor, received = this.#state.saved.received, more = {}) {
    const others = this.#state.saved.cursors.filter(([from]) => from !== cursor[0]);
    const furthest = this.#state.saved.cursors.find((it) => covers(it, cursor)) ?? cursor;
    this.#state.update({ cursors: [...others, furthest].slice(-MOST_CURSORS), received, ...more });
  }
}
