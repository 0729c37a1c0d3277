// Keeps a party's last receipt in a mailbox of one file, as a summary. Old storage then does not send its message again.
//
// A denied page can send no note, so its summary also says that, and a page looks there while the other is away.
// It also says why the call has ended, or a new tab would ring for a party that has gone.
//
// The file may be down for good, or go back. So nothing is stored there that must last, and no wait for it is long.

import { stampOf } from "../seal.js";
import { decode, encode, isAfter, latest } from "./format.js";
import { OVERDUE_MS, POLL_MS } from "./log.js";

/** @typedef {import("./format.js").Cursor} Cursor */
/** @typedef {import("../call.js").Ending} Ending */

/** After this long without progress nothing waits for the file, until it is back. */
const PATIENCE_MS = 2000;

export class Receipts {
  /** This party is denied. */
  isDenied = false;
  /** The file says so. */
  #isFinal = false;
  /** @type {Ending | undefined} Why it says that the call has ended. */
  #ending;
  #poll = { dueAt: 0, attempt: 0 };
  /** The file has the receipts of the app's messages up to this one. */
  #kept = 0;
  /** @type {number | undefined} The number of the file's summary, as the file has said. */
  #reported;
  /** @type {{number: number, lastSafe: Cursor | null}} The last summary that was read or stored. */
  #known = { number: 0, lastSafe: null };
  /** @type {{number: number, lastSafe: Cursor | null, safe: number, isFinal: boolean, ending?: Ending, claim: number, body: Promise<string>} | undefined} */
  #record;
  #hasRead = false;
  #waitsSince = Infinity;
  #request = { dueAt: 0, attempt: 0 };
  #state;
  #seal;
  #hooks;

  /**
   * @param {import("../state.js").State} state
   * @param {import("../seal.js").Seal} seal
   * @param {Pick<import("./log.js").Hooks, "send" | "wereSafe" | "denied"> & {hasHungUp: (ending: Ending) => void}} hooks
   */
  constructor(state, seal, hooks) {
    this.#state = state;
    this.#seal = seal;
    this.#hooks = hooks;
  }

  /** Whether what a reload carried over need wait no longer for the file's word on it. */
  get isCurrent() {
    const { id, saved } = this.#state;
    return this.#hasRead || this.#isDown || !saved.pending.some(({ seq, from }) => seq && from !== id);
  }

  /** The last of the app's messages that it may be told is safe. */
  get mayAck() {
    return this.#isDown ? Infinity : this.#kept;
  }

  /** Whether the other page has yet to be given a way to learn of this party's denial. */
  get owesDenial() {
    return this.isDenied && !this.#isFinal && !this.#isDown;
  }

  /** Whether a new tab of this party has yet to be given a way to learn that the call has ended. */
  get owesEnding() {
    return Boolean(this.#state.saved.ending) && !this.#ending && !this.#isDown;
  }

  /** @param {number} now @param {boolean} isAway Whether the other page is. */
  tick(now, isAway) {
    if (isAway && now >= this.#poll.dueAt) {
      this.#poll.dueAt = now + POLL_MS;
      this.#hooks.send({ type: "fetch", attempt: this.#poll.attempt++ % 256, copy: 0, from: 1 });
    }
    const { lastSafe, safe } = this.#state.saved;
    const isRead = this.#reported === this.#known.number;
    const isFinal = this.isDenied;
    const ending = this.#ending ?? this.#state.saved.ending ?? undefined;
    const isSame = isFinal === this.#isFinal && ending === this.#ending;
    if (isRead && !isAfter(lastSafe, this.#known.lastSafe) && isSame) return void (this.#kept = safe);
    this.#waitsSince = Math.min(this.#waitsSince, now);
    if (now < this.#request.dueAt) return;
    const attempt = this.#request.attempt++ % 256;
    this.#request.dueAt = now + (attempt < 2 ? OVERDUE_MS : POLL_MS);
    if (this.#reported === undefined) return this.#hooks.send({ type: "fetch", attempt, copy: 0, from: 1 });
    if (!isRead) return this.#hooks.send({ type: "recall", attempt, copy: 0, number: this.#reported });
    const number = this.#known.number + 1;
    const [claim] = crypto.getRandomValues(new Uint32Array(1));
    const news = { lastSafe: latest(lastSafe, this.#known.lastSafe), isFinal, ending };
    this.#record ??= { number, ...news, safe, claim, body: this.#seal.close(number, encode(news)) };
    const put = { type: "put", attempt, state: this.#record.claim, number, is_summary: true };
    this.#record.body.then((body) => this.#hooks.send({ ...put, body }));
  }

  /** @param {any} message One of the mailbox's answers. */
  async handle({ type, own_highest, summary, stamp, is_taken }) {
    const theirs = type === "fetched" && summary && (await this.#seal.open(summary.number, summary.body));
    if (theirs && decode(theirs)[0].isFinal) this.#hooks.denied();
    const record = this.#record;
    if (type === "fetched" && this.#reported === undefined) {
      [this.#reported, this.#known, this.#request.dueAt] = [own_highest, { number: 0, lastSafe: null }, 0];
      if (own_highest === 0) this.#note(0, null);
    } else if (type === "recalled" && summary && this.#reported !== this.#known.number) {
      const plain = await this.#seal.openOwn(summary.number, summary.body);
      if (!plain) return;
      const { lastSafe, ending } = decode(plain)[0];
      this.#ending = ending;
      this.#note(summary.number, lastSafe);
      if (lastSafe) this.#hooks.wereSafe(lastSafe, lastSafe);
      if (ending) this.#hooks.hasHungUp(ending);
    } else if (type === "carried" && record && stampOf(await record.body) === stamp) {
      [this.#kept, this.#isFinal, this.#ending] = [record.safe, record.isFinal, record.ending];
      this.#note(record.number, record.lastSafe);
    } else if (type === "rejected" && record && is_taken) {
      // Another incarnation has stored one, or the file has gone back.
      [this.#reported, this.#record, this.#request.dueAt] = [undefined, undefined, 0];
    }
  }

  get #isDown() {
    return performance.now() - this.#waitsSince > PATIENCE_MS;
  }

  /** @param {number} number @param {Cursor | null} lastSafe */
  #note(number, lastSafe) {
    [this.#reported, this.#known, this.#record] = [number, { number, lastSafe }, undefined];
    [this.#hasRead, this.#waitsSince, this.#request] = [true, Infinity, { dueAt: 0, attempt: 0 }];
  }
}
