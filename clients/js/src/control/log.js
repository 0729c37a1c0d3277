// The way through the mailbox, where each party has a log of records. All its incarnations append to the same one.
//
// A record is put only when the one before is stored, and the store takes it only if no other has its number. So a
// log has no holes. Each record also says how far its writer has come, for an incarnation that has no state.

import { fromBase64 } from "../seal.js";
import { Batches, cut, decode, encode } from "./format.js";

/** @typedef {import("./format.js").Message} Message */

/** An answer is overdue after a round trip of the longest path. */
export const OVERDUE_MS = 400;

/** Between fetches that nothing is waiting for, while the other page is away. */
const POLL_MS = 1000;

/** Copies of a record that fail authentication before the app is told. */
const MOST_DAMAGED = 3;

/** A record names the last message handled of this many of the other party's incarnations. */
const CURSORS = 3;

/** A party that is denied may store one more record, with this added to its number. The store takes none after it. */
const FINAL = 2 ** 40;

/**
 * @typedef {object} Hooks
 * @property {(message: object) => void} send
 * @property {(message: string) => void} trouble
 * @property {(last: Message) => void} acknowledge
 * @property {(message: Message) => void} arrived A message of the other party has been read.
 * @property {() => void} denied The log of one of the parties has ended with a denial.
 * @property {() => void} acknowledgesNothing The mailbox is a single copy, so it is not worth using.
 * @property {(by: string, isClosed: boolean) => void} found Another incarnation of this party wrote its last record.
 */

export class Log {
  /** This party's last record. */
  highest = 0;
  /** Its log up to here may hold acknowledged messages, which later ones must not overtake. */
  follows = 0;
  /** The other party's last record, as far as is known. */
  peerHighest = 0;
  /** This party is denied, so all that it may still store is its hang-up. */
  isDenied = false;
  /** This incarnation may have been replaced, so its messages wait for the next answer. */
  isInDoubt = false;
  /** The other page has been loaded again, and may not know of records that the store has lost. A fetch would say so. */
  owesFetch = false;
  #state;
  #seal;
  #inbox;
  #hooks;
  /** @type {number | undefined} The mailbox's word for `highest`. */
  #reported;
  #wasClosed = false;
  #isFinal = false;
  /** The store may have lost records of this call. What it has is still read, but it is given and vouches for no more. */
  #isLossy = false;
  /** The store has taken a record without vouching for it, so only receipts acknowledge. */
  #hasCarried = false;
  #claim = crypto.getRandomValues(new Uint32Array(1))[0];
  /** @type {WeakSet<Message>} */
  #appended = new WeakSet();
  /** @type {ReturnType<typeof cut> & {isClosing: boolean} | undefined} The batch that is being stored. */
  #batch;
  /** @type {{number: number, isFinal: boolean, body: Promise<string>} | undefined} The record that is being stored. */
  #record;
  /** @type {{number: number, last?: Message, isClosing: boolean, fence?: number}[]} Batches that await their fence. */
  #stored = [];
  #hasClosed = false;
  #hasCollected = false;
  #read = 0;
  /** @type {Map<number, import("../seal.js").Bytes>} */
  #early = new Map();
  #batches = new Batches();
  #put = { dueAt: 0, attempt: 0 };
  #fetch = { at: -Infinity, attempt: 0, copy: 0, from: 0 };
  #damaged = 0;

  /**
   * @param {import("../state.js").State} state
   * @param {import("../seal.js").Seal} seal
   * @param {import("./inbox.js").Inbox} inbox
   * @param {Hooks} hooks
   */
  constructor(state, seal, inbox, hooks) {
    this.#state = state;
    this.#seal = seal;
    this.#inbox = inbox;
    this.#hooks = hooks;
  }

  /** Whether this incarnation knows what the others have stored. Until then no message may be sent or handed over. */
  get isCurrent() {
    return this.#reported !== undefined && this.#reported <= this.highest;
  }

  /** Whether the other party's log says that it has hung up. */
  get hasPeerClosed() {
    return this.#state.saved.hasPeerClosed || this.#inbox.logged.some((batch) => batch.isClosed);
  }

  /** Whether this party's hang-up is stored, and the app has all that the other had stored by then. */
  get isSettled() {
    return this.#hasCollected && this.#inbox.logged.length === 0 && !this.#hasNews && !this.#batch;
  }

  /** @param {Message} message */
  has(message) {
    return this.#appended.has(message);
  }

  /** @param {number} now @param {{isOverdue: boolean, isAway: boolean}} direct How the direct way fares. */
  tick(now, { isOverdue, isAway }) {
    this.#passFences();
    if (this.isCurrent && !this.#isFinal && !this.#isLossy) this.#append(now, isOverdue);
    const awaitsFence = this.#stored.some(({ fence }) => fence === undefined);
    const isUnsure = !this.isCurrent || this.isInDoubt || this.#inbox.checked < this.#read;
    const isBehind = this.owesFetch || this.peerHighest >= this.#next;
    const isWaiting = isUnsure || isBehind || awaitsFence || this.#put.attempt > 1;
    if (now < this.#fetch.at + (isWaiting ? OVERDUE_MS : isAway ? POLL_MS : Infinity)) return;
    const [attempt, copy] = [this.#fetch.attempt++ % 256, this.#fetch.copy % 256];
    Object.assign(this.#fetch, { at: now, from: this.#next });
    const number = (this.#reported ?? 0) + (this.#isFinal ? FINAL : 0);
    if (number && !this.isCurrent) this.#hooks.send({ type: "recall", attempt, copy, number });
    else this.#hooks.send({ type: "fetch", attempt, copy, from: this.#next });
  }

  /** @param {any} message One of the mailbox's answers. */
  async handle(message) {
    const [{ type }, number] = [message, message.number % FINAL];
    const record = this.#record?.number === number ? this.#record : undefined;
    if (type === "letter") {
      this.#onRecord(number, await this.#open(this.#seal.open(number, message.body)));
    } else if (type === "recalled" && number > this.highest) {
      const plain = message.body ? await this.#open(this.#seal.openOwn(number, message.body)) : undefined;
      if (plain || !message.body) this.#onOwnRecord(number, plain && decode(plain)[0]);
    } else if (type === "fetched") {
      this.#onFetched(message);
    } else if (type === "stored" && record) {
      const sealed = fromBase64(await record.body);
      if (new DataView(sealed.buffer).getUint32(sealed.length - 4, true) === message.stamp) this.#onStored(number);
    } else if (type === "carried") {
      this.#hasCarried = true;
    } else if (type === "rejected" && record && !message.is_taken) {
      this.#hooks.trouble(message.reason);
    }
  }

  get #next() {
    return Math.max(this.#read, this.#state.saved.collected) + 1;
  }

  get #hasNews() {
    return this.#inbox.hasNews && !this.#isFinal;
  }

  /** @param {number} now @param {boolean} isOverdue */
  #append(now, isOverdue) {
    const { pending, hasHungUp, cursors } = this.#state.saved;
    if (this.isDenied && !this.#record?.isFinal) [this.#batch, this.#record] = [{ ...cut([]), isClosing: true }, undefined];
    const mustClose = hasHungUp && !this.#hasClosed;
    if (!this.#batch && (isOverdue || mustClose || this.#inbox.hasNews)) {
      const rest = isOverdue || hasHungUp ? pending.filter((message) => !this.has(message)) : [];
      const batch = cut(rest);
      rest.slice(0, rest.findIndex((it) => it === batch.last) + 1).forEach((message) => this.#appended.add(message));
      this.#batch = { ...batch, isClosing: hasHungUp && batch.last === rest.at(-1) };
    }
    if (!this.#batch) return;
    if (!this.#record) {
      const [number, { bytes, isFirst, isLast }] = [this.highest + 1, this.#batch.pieces[0]];
      const isClosed = this.#wasClosed || (isLast && this.#batch.isClosing);
      const { progress } = this.#inbox;
      const [by, isFinal] = [this.#state.id, this.isDenied];
      const header = { by, isFinal, isFirst, isLast, isClosed, progress, cursors: cursors.slice(-CURSORS) };
      this.#inbox.hasNews = false;
      this.#record = { number, isFinal, body: this.#seal.close(number, encode(header, bytes)) };
      this.#put = { dueAt: now, attempt: 0 };
    }
    if (now < this.#put.dueAt) return;
    const [{ isFinal, body }, attempt] = [this.#record, this.#put.attempt++ % 256];
    const number = this.#record.number + (isFinal ? FINAL : 0);
    this.#put.dueAt = now + (attempt < 2 ? OVERDUE_MS : POLL_MS);
    body.then((body) => this.#hooks.send({ type: "put", attempt, state: this.#claim, number, body }));
  }

  /** @param {number} number */
  #onStored(number) {
    const batch = this.#batch;
    if (!batch) return;
    this.#isFinal ||= this.#record?.isFinal ?? false;
    [this.highest, this.#record, this.#put.attempt] = [number, undefined, 0];
    if (!batch.pieces.shift()?.isLast) return;
    this.#batch = undefined;
    if (batch.isClosing) this.#hasClosed = this.#wasClosed = true;
    if (batch.last || batch.isClosing) this.#stored.push({ number, ...batch });
    this.#fetch.at = -Infinity;
  }

  /** The record is there, but only the answer to a put says that the store vouches for it. @param {number} number */
  #onReadBack(number) {
    const batch = this.#batch;
    if (batch?.last && batch.pieces.length === 1) {
      if (!this.#hasCarried && !this.hasPeerClosed) this.#appended.delete(batch.last);
      batch.last = undefined;
    }
    this.#onStored(number);
  }

  /** @param {number} number @param {any} [header] None if the record has expired. */
  #onOwnRecord(number, header) {
    this.#noteAnswer(true);
    if (header?.by === this.#state.id && header.isFinal === this.#record?.isFinal) return this.#onReadBack(number);
    // Whether this incarnation's last put was stored is not known, so its messages are appended again.
    this.#inbox.hasNews ||= this.#record !== undefined;
    [this.#batch, this.#record, this.#appended] = [undefined, undefined, new WeakSet()];
    this.highest = this.follows = number;
    this.#isFinal ||= header?.isFinal === true;
    if (this.#isFinal) this.#stored.push({ number, isClosing: true });
    if (!header) return;
    this.#wasClosed ||= header.isClosed;
    this.#inbox.merge(header.progress, header.cursors);
    this.#hooks.found(header.by, header.isClosed);
  }

  /** @param {number} number @param {import("../seal.js").Bytes} [plain] */
  #onRecord(number, plain) {
    if (plain && number >= this.#next) this.#early.set(number, plain);
    while ((plain = this.#early.get(this.#next))) {
      this.#early.delete((this.#read = this.#next));
      const [{ isFirst, isLast, isClosed, isFinal }, bytes] = decode(plain);
      if (isFinal) this.#hooks.denied();
      const messages = this.#batches.take({ bytes, isFirst, isLast });
      if (isLast) this.#inbox.logged.push({ number: this.#read, messages, isClosed });
      messages.forEach(this.#hooks.arrived);
      this.#damaged = 0;
    }
  }

  /** @param {Promise<import("../seal.js").Bytes | undefined>} opening */
  async #open(opening) {
    const plain = await opening;
    // One of the store's copies may be damaged.
    if (!plain) this.#fetch.copy++;
    if (!plain && ++this.#damaged === MOST_DAMAGED) this.#hooks.trouble("a message in the mailbox can't be read");
    return plain;
  }

  /** @param {{from: number, highest: number, own_highest: number, expired: boolean, assurance: string}} answer */
  #onFetched({ from, highest, own_highest, expired, assurance }) {
    if (assurance === "one_copy") return this.#hooks.acknowledgesNothing();
    this.owesFetch = false;
    this.#isLossy ||= assurance !== "replicated";
    if (this.#isLossy) this.#hooks.trouble("the mailbox can't tell what was stored for this call");
    if (highest >= 2 * FINAL) return this.#hooks.trouble("the other party uses the library, which a page can't call");
    if (Math.max(highest, own_highest) > FINAL) this.#hooks.denied();
    this.#isFinal ||= own_highest > FINAL;
    [highest, own_highest] = [highest % FINAL, own_highest % FINAL];
    const wasCurrent = this.isCurrent;
    this.#reported = Math.max(this.#reported ?? 0, own_highest);
    this.peerHighest = Math.max(this.peerHighest, highest);
    if (expired && from === this.#next) this.#hooks.trouble("a message waited in the mailbox for too long, and is gone");
    [this.#inbox.checked, this.isInDoubt] = [this.#read, false];
    if (this.#isLossy) this.#stored = [];
    for (const batch of this.#stored) if (batch.number <= own_highest) batch.fence ??= highest;
    this.#noteAnswer(!this.isCurrent ? !wasCurrent : this.#next > this.#fetch.from);
  }

  /** @param {boolean} mayAskAgain At once, since this answer has brought the page further. */
  #noteAnswer(mayAskAgain) {
    this.#fetch.attempt = Math.max(this.#fetch.attempt - 1, 0);
    if (mayAskAgain) this.#fetch.at = -Infinity;
  }

  /**
   * A stored message is acknowledged only by a later read (the fence) that finds no hang-up, and a party that hangs
   * up reads after it has stored that. So however the two race, no acknowledged message is left behind.
   */
  #passFences() {
    for (let batch; (batch = this.#stored[0]) && (batch.fence ?? Infinity) < this.#next; this.#stored.shift()) {
      this.#hasCollected ||= batch.isClosing;
      if (this.#hasCarried || this.hasPeerClosed) continue;
      if (!batch.last || !this.#state.saved.pending.includes(batch.last)) continue;
      this.follows = Math.max(this.follows, batch.number);
      this.#hooks.acknowledge(batch.last);
    }
  }
}
