// The way through the mailbox, where each party has a log of records. All its incarnations append to the same one.
//
// A record is put only when the one before is stored, and the store takes it only if no other has its number. So a
// log has no holes. Each record also says how far its writer has come, for an incarnation that has no state.
//
// A record without messages is a summary. The store keeps only the last one, outside the quota and beyond the retention.
// So each record names the last before it that held messages, and a reader passes over those between.
//
// A store that does not vouch, being one file or having lost mail, may go back, so that numbers are used again. Its logs
// take no messages. Summaries are written, read and waited for as ever, but they move no reader along the log.

import { stampOf } from "../seal.js";
import { asRecord } from "./former.js";
import { Batches, Kind, covers, cut, decode, encode, latest, upTo } from "./format.js";
import { Receipts } from "./receipts.js";

/** @typedef {import("./format.js").Message} Message */
/** @typedef {import("./format.js").Cursor} Cursor */

/** An answer is overdue after a round trip of the longest path. */
export const OVERDUE_MS = 400;

/** Between fetches that nothing is waiting for, while the other page is away. */
export const POLL_MS = 1000;

/** The same before that page has joined. It sends a note when it does, so the mailbox is only the last resort. */
const RINGING_POLL_MS = 5000;

/** A mailbox that leaves so many requests in a row unanswered is down, or is shedding load. */
const MOST_UNANSWERED = 12;

/** Each page then pauses between tries for a random time between these, so that they don't all return at once. */
const LONGEST_PAUSE_MS = [2000, 3000];

/** While mail waits, the live incarnation adds a summary at least this often. See `outside.js`. */
const RENEW_MS = 20_000;

/** Copies of a record that fail authentication before the app is told. */
const MOST_DAMAGED = 3;

/** Answers that the next record has expired before the app is told. The other page may yet say that it was collected. */
const MOST_EXPIRIES = 4;

/** Why mail may be lost, as records and notes say it in `isLossy`. Version 0.2.0 takes both for the first. */
const [IN_DOUBT, EXPIRED] = /** @type {const} */ ([true, 2]);

/** @typedef {typeof IN_DOUBT | typeof EXPIRED} Loss */

/** A page that hangs up waits this long for room for its last messages. That is a little less than it stays in all. */
const LONGEST_REFUSAL_MS = 20_000;

/** A record names the last message handled of this many of the other party's incarnations. */
const CURSORS = 3;

/** Most records that are kept while one before them is missing: the answers to a few fetches. */
const MOST_EARLY = 128;

/** A check is a fetch from a random number above this, which is beyond every record. Its answer names that number. */
const CHECK = 2 ** 48;

/**
 * @typedef {object} Record One that is being stored.
 * @property {number} number
 * @property {number} claim The store would take a second record in its place, if that had the same claim.
 * @property {boolean} isFinal The log has ended with a denial, and only summaries follow.
 * @property {boolean} isSummary
 * @property {number} [collected] With a summary that has the hang-up: no later load needs the other party's log up to here.
 * @property {number} leaseMs
 * @property {number} [askedAt] When it was first put, by the lease's clock.
 * @property {true} [wasAdmitted]
 * @property {boolean} [isRefused] The store has no space for it.
 * @property {Cursor[]} cursors
 * @property {Cursor} [handed] The last message that the app had had.
 * @property {boolean} hasNews
 * @property {number} safe
 * @property {Cursor | null} fenced
 * @property {Promise<string>} body
 */

/**
 * @typedef {object} Fetched The word that closes the answer to a fetch.
 * @property {number} from
 * @property {number} highest
 * @property {number} own_highest
 * @property {boolean} found The record `from` is in this answer.
 * @property {number} [next] The first from there on that has held messages, or 0. Earlier relays leave it out.
 * @property {boolean} expired
 * @property {string} assurance
 */

/**
 * @typedef {object} Hooks
 * @property {(message: object) => void} send
 * @property {(message: string) => void} trouble
 * @property {(last: Cursor) => void} acknowledge The store vouches for the messages up to this one.
 * @property {(last: Cursor | null, lastReceipt: Cursor | null) => void} wereSafe An earlier incarnation knew that of its messages up to `last`.
 * @property {(message: Message) => void} arrived A message of the other party has been read.
 * @property {() => boolean} needsReceipts Whether the other party might be unable to collect what the store vouches for.
 * @property {(by: string) => boolean} isReplaced Whether a later load of the other party has taken over from this one.
 * @property {() => void} denied The log of one of the parties has ended with a denial.
 * @property {(isReplaced: boolean) => void} barred This load's token is void, and its party has joined with another since, or may have.
 * @property {(by: string, isClosed: boolean) => void} found Another incarnation of this party wrote its last record.
 */

/** @param {any} header Of a record. @returns {import("../call.js").Refusal | undefined} */
const refusalIn = ({ refusal }) => refusal && { reason: refusal[0], retryAfterMs: refusal[1] ?? 0 };

export class Log {
  /** This party's last record. */
  highest = 0;
  /** The last that may hold a message, and the same of the other party. */
  logged = 0;
  peerLogged = 0;
  /** Its log up to here may hold acknowledged messages, which later ones must not overtake. */
  follows = 0;
  /** The last of this incarnation's own messages that may be in its log. */
  lastAppended = 0;
  /** The other party's last record, as far as is known. */
  peerHighest = 0;
  /** This party is denied, so all that it may still store is summaries. */
  isDenied = false;
  /** The other page has been loaded again, and may not know of records that the store has lost. A fetch would say so. */
  owesFetch = false;
  /** No other incarnation had taken over when the app's messages up to this one were sent. */
  checked = 0;
  receipts = new Receipts();
  /** @type {"replicated" | "one_copy" | "unknown"} The weakest that the store has given. Only the first acknowledges. */
  #assurance = "replicated";
  /** @type {Loss | undefined} */
  loss;
  /** An earlier incarnation had hung up, and may have ended settled. So no new message is stored, and none gets a receipt. */
  wasFoundClosed;
  /** @type {import("../call.js").Ending | undefined} Why, if its record says. */
  foundEnding;
  /** @type {import("../call.js").Refusal | undefined} The one for which a record of either party says that it has hung up. */
  refusal;
  /** A record of the other party says that its goodbye only answered this party's. */
  hasPeerAnswered = false;
  /** An earlier incarnation's record says that the call was admitted. */
  wasFoundAdmitted = false;
  #state;
  #seal;
  #inbox;
  #hooks;
  /** @type {number | undefined} The mailbox's word for `highest`. */
  #reported;
  #wasClosed = false;
  /** This incarnation has stored a summary which says that the call was admitted. */
  #hasStoredAdmission = false;
  #isFinal = false;
  /** This incarnation has stored a record. An earlier one must read that before it can store another, and then yields. */
  hasTakenOver = false;
  /** @type {Cursor[]} What the last summary that was stored says of the other party's messages. */
  #recorded = [];
  /** @type {Cursor | undefined} The last that the app had had by then. */
  #handed;
  /** A summary says that the app's messages up to this one are safe. */
  #kept = 0;
  /** The last that the store has acknowledged. Its fence has shown that the other party had not ended. */
  #vouched = 0;
  /** @type {Cursor | null} The last message that has passed its fence, or that another incarnation's record says is safe. */
  #fenced = null;
  /** @type {Cursor | null} The last that such a record says has had a receipt. It is passed on. */
  #foundReceipt = null;
  /** This incarnation may have been replaced while it stood still. It waits for a check. */
  #mayBeReplaced = false;
  /** A record of the other party says that it has hung up. */
  #hasReadClosed = false;
  /** @type {{from: number, sent: number, safe: number, askedAt: number, dueAt: number, attempt: number, proxy: number} | undefined} The check that is unanswered. */
  #check;
  /** The store has taken a record without vouching for it, so only receipts acknowledge. */
  #hasCarried = false;
  /** The last record was a summary, so it is the turn of messages. */
  #hasSummarized = false;
  #storedAt = 0;
  /** Since when the messages before a hang-up have found no room. */
  #refusedSince = Infinity;
  /** @type {WeakSet<Message>} */
  #appended = new WeakSet();
  /** @type {ReturnType<typeof cut> & {goodbye?: Message, isClosing: boolean} | undefined} The batch that is being stored. */
  #batch;
  /** @type {Record | undefined} */
  #record;
  /** @type {{number: number, last?: Message, isClosing: boolean, fence?: number}[]} Batches that await their fence. */
  #stored = [];
  #hasClosed = false;
  #hasCollected = false;
  #read = 0;
  /** @type {Map<number, import("../seal.js").Bytes>} */
  #early = new Map();
  #batches = new Batches();
  #put = { dueAt: 0, attempt: 0, proxy: 0 };
  /** Each attempt goes to the next proxy. Puts and checks begin with the one that answered last. */
  #proxy = 0;
  #fetch = { at: -Infinity, attempt: 0, copy: 0, from: 0, count: 0, isAwaited: false };
  #damaged = 0;
  #expiries = 0;
  /** Requests since the last answer. */
  #unanswered = 0;
  #longestPauseMs;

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
    this.wasFoundClosed = state.saved.hadSettled;
    // Not within `join`, where nobody is listening yet.
    if (state.saved.hasMailExpired) queueMicrotask(() => this.noteLoss(EXPIRED));
    const [least, most] = LONGEST_PAUSE_MS;
    // A load's name ends with random digits.
    this.#longestPauseMs = least + (parseInt(state.id.slice(-4), 36) % (most - least));
  }

  /** Whether the store's word acknowledges messages. */
  get vouches() {
    return this.#assurance === "replicated";
  }

  /** Whether the store is one file, which can go back with its whole disk, and then says nothing. */
  get mayForget() {
    return this.#assurance === "one_copy";
  }

  /** Whether the store may have lost messages that it had acknowledged. What it has is still read. */
  get isLossy() {
    return this.#assurance === "unknown";
  }

  /** Whether it may have lost summaries too. Those outlast the messages that expire. */
  get mayLackRecords() {
    return this.loss === IN_DOUBT;
  }

  /** Whether this incarnation knows what the others have stored. Until then no message may be sent or handed over. */
  get isCurrent() {
    return this.#reported !== undefined && this.#reported <= this.highest;
  }

  /** Whether the mailbox has nothing of the other party, so that no receipt can come yet. */
  get isPeerVacant() {
    return this.isCurrent && this.vouches && this.peerHighest === 0;
  }

  /** The last of this party's records that the other must read. */
  get lastWithNews() {
    return this.#hasClosed && this.vouches ? this.highest : this.logged;
  }

  /** Takes a check that is unanswered for lost. */
  retryCheck() {
    if (this.#check) this.#check.dueAt = 0;
  }

  /** The requests so far may never have left this page, so they don't show that the mailbox is down. */
  noteNewSocket() {
    this.#unanswered = 0;
  }

  /** Whether the mailbox seems to be down. */
  get isSilent() {
    return this.#unanswered >= MOST_UNANSWERED;
  }

  /**
   * Whether this incarnation may send messages and hand them over. No earlier one can then have a message acknowledged by
   * the mailbox, which later ones would overtake, or take more than one of the other party's.
   */
  get isLive() {
    return this.hasTakenOver && !this.#mayBeReplaced;
  }

  /** The last of the app's messages that it may be told is safe. */
  get mayAck() {
    const trusted = this.receipts.trusted(this.#state.saved.lastReceipt, this.vouches ? this.#next - 1 : Infinity);
    return Math.min(this.checked, Math.max(trusted, this.#vouched), this.#owesReceipt ? this.#kept : Infinity);
  }

  /** Whether the other party's next message has to wait for a record of the last. */
  get isRecording() {
    return this.#inbox.hasNews || (this.#record?.hasNews ?? false);
  }

  /** Whether messages may be in the mailbox beyond `highest`. */
  get isStoring() {
    return this.#batch?.last !== undefined && !this.#record?.isRefused;
  }

  /** Whether the other party's log may hold a message that this party has not had. */
  get hasMail() {
    const { collected } = this.#state.saved;
    return this.#isBehind || this.#inbox.logged.some(({ number, messages }) => number > collected && messages.length > 0);
  }

  /** Whether the other party's log says that it has hung up. */
  get hasPeerClosed() {
    return this.#state.saved.hasPeerClosed || this.#hasReadClosed;
  }

  /** Whether this party's hang-up is stored, and the app has all that the other had stored by then. */
  get isSettled() {
    return this.isDone && !this.isLossy;
  }

  /** The same, but for what the store may have lost. */
  get isDone() {
    const isWriting = this.#inbox.hasNews || this.#owesLastSummary || this.#owesFence || this.#batch !== undefined;
    const hasAll = this.vouches ? this.#hasCollected : this.#hasClosed;
    return hasAll && this.#inbox.logged.length === 0 && !isWriting;
  }

  /** This incarnation has stood still. Answers that came meanwhile may be from before it was replaced. */
  notePause() {
    [this.#mayBeReplaced, this.#check] = [true, undefined];
  }

  /** Whether a summary has the receipt for the app's message `seq`. @param {number} seq */
  hasReceipt(seq) {
    return Math.max(this.#kept, this.#state.saved.acked) >= seq;
  }

  /** @param {Message} message */
  has(message) {
    return this.#appended.has(message);
  }

  /**
   * Whether a later incarnation would skip the other party's messages up to `last`. If that takes a record, one is written.
   * @param {Cursor} last
   * @param {boolean} [isEchoed] Whether the sender has had the receipt. Leave it out if that can't be expected.
   */
  remembers(last, isEchoed) {
    /** @param {Cursor[]} cursors */
    const says = (cursors) => cursors.some((it) => covers(it, last));
    if (says(this.#recorded)) return true;
    const mayBeLogged = this.peerLogged > this.#inbox.reached || this.#inbox.hasNews;
    if (isEchoed !== undefined && !mayBeLogged && !this.#record?.hasNews) return isEchoed;
    this.#inbox.hasNews ||= !says(this.#record?.cursors ?? []);
    return false;
  }

  /**
   * @param {number} now
   * @param {{isLate: boolean, isOverdue: boolean, isAway: boolean, isRinging: boolean, isClosing: boolean, expectsReceipts: boolean}} direct How the direct way fares.
   */
  tick(now, { isLate, isOverdue, isAway, isRinging, isClosing, expectsReceipts }) {
    this.#passFences();
    // One summary and one check can then cover a whole burst.
    if (!expectsReceipts) {
      if (this.isCurrent) this.#append(now, isOverdue, isClosing, isAway);
      this.#sendCheck(now, isLate && !isAway);
    }
    this.read(now, isAway, isRinging && this.#unanswered === 0 ? RINGING_POLL_MS : POLL_MS);
  }

  /** Fetches what is due. @param {number} now @param {boolean} isAway Whether the other page is. @param {number} pollMs */
  read(now, isAway, pollMs = POLL_MS) {
    const awaitsFence = this.#stored.some(({ fence }) => fence === undefined);
    const isUnsure = !this.isCurrent || this.#inbox.checked < this.#read;
    const isWaiting = isUnsure || this.owesFetch || this.#isBehind || awaitsFence || this.#put.attempt > 1;
    if (!isWaiting && !isAway) return;
    if (now < this.#fetch.at + this.#pauseMs(isWaiting ? OVERDUE_MS : pollMs)) return;
    const [attempt, copy] = [this.#fetch.attempt++ % 256, this.#fetch.copy % 256];
    this.#fetch.at = now;
    const number = this.isCurrent ? 0 : this.#reported;
    if (number) this.#ask({ type: "recall", attempt, copy, number });
    // A store that has lost that record does not answer a recall.
    if (!number || attempt > 1) this.#ask({ type: "fetch", attempt, copy, from: this.#beginFetch() });
  }

  /** The pause between tries. @param {number} usualMs */
  #pauseMs(usualMs) {
    return this.isSilent ? this.#longestPauseMs : usualMs;
  }

  /** @param {object} request */
  #ask(request) {
    this.#unanswered++;
    this.#hooks.send(request);
  }

  /**
   * Gives the number to fetch from. The answer may take seconds on a thin line, so records are asked for again only when the
   * answer to a later probe shows that it was lost. Nor are they while a full inbox would drop them.
   */
  #beginFetch() {
    if (this.#fetch.isAwaited || this.#inbox.isFull) return this.#probe;
    Object.assign(this.#fetch, { from: this.#next, count: this.#fetch.count + 1, isAwaited: true });
    return this.#next;
  }

  /** A probe is a fetch from beyond every record. Its number names the last fetch of records before it. */
  get #probe() {
    return CHECK - 1 - this.#fetch.count;
  }

  /** The mailbox, or the other page, says that mail may be lost. @param {Loss} loss */
  noteLoss(loss) {
    if (this.mayLackRecords || this.loss === loss) return;
    this.loss = loss;
    // The storage is about to pass that mail, so the mailbox would not tell the next load.
    if (loss === EXPIRED) this.#state.update({ hasMailExpired: true });
    this.#dropBatch();
    if (this.mayLackRecords) this.#inbox.window.noteLoss();
    // The last summary may be among what is lost.
    [this.#assurance, this.#inbox.hasNews, this.#stored, this.#fenced] = ["unknown", true, [], null];
    this.#hooks.trouble(
      loss === EXPIRED ? "a message waited in the mailbox for too long, and is gone" : "the mailbox can't tell what was stored for this call",
    );
  }

  /** @param {any} message One of the mailbox's answers. */
  async handle(message) {
    const { type, number, summary } = message;
    this.#unanswered = 0;
    const record = (this.#record?.isSummary ? 0 : this.#record?.number) === number ? this.#record : undefined;
    if (type === "letter") {
      this.#onRecord(number, await this.#open(this.#seal.open(number, message.body)));
    } else if (type === "recalled") {
      await this.#onRecalled(number, message.body ? { number, body: message.body } : summary);
    } else if (type === "fetched") {
      if (!["replicated", "one_copy"].includes(message.assurance)) this.noteLoss(IN_DOUBT);
      else if (this.vouches) this.#assurance = message.assurance;
      // An earlier incarnation may have read it, and recorded the hang-up without its reason.
      if (summary && (!this.isCurrent || !this.vouches || summary.number >= this.#next || message.from === this.#check?.from)) {
        const plain = await this.#open(this.#seal.open(summary.number, summary.body));
        // Even a party that is denied can store one, so no message is taken from it.
        this.#onRecord(summary.number, plain && encode(asRecord(decode(plain)[0])));
      }
      this.#onFetched(message);
    } else if (record && (type === "stored" || (type === "carried" && !this.vouches))) {
      const isIt = stampOf(await record.body) === message.stamp;
      if (isIt && record === this.#record) this.#onStored(record.number);
    } else if (type === "carried") {
      this.#hasCarried = true;
    } else if (type === "unstored" && record) {
      // Its token may only collect, so its hang-up need not wait for room.
      [record.isRefused, this.#refusedSince] = [true, -Infinity];
    } else if (type === "rejected" && record && message.barred === record.claim) {
      this.#hooks.barred(!message.may_be_own);
    } else if (type === "rejected" && record && !message.is_taken) {
      record.isRefused = true;
      this.#hooks.trouble(message.reason);
    }
  }

  get #next() {
    return Math.max(this.#read, this.#state.saved.collected) + 1;
  }

  get #needsReceipts() {
    return this.#hasCarried || this.#hooks.needsReceipts();
  }

  get #isBehind() {
    return this.peerHighest > Math.max(this.#next - 1, this.#inbox.passed);
  }

  /** Both pages may lose their storage. Only the log then keeps a message that had a receipt from being sent again. */
  get #owesReceipt() {
    const { safe, acked } = this.#state.saved;
    return safe > Math.max(this.#kept, acked);
  }

  /** The same goes for one that has passed its fence. It is kept until the app is told, in case the store loses it first. */
  get #owesFence() {
    return !this.#needsReceipts && upTo(this.#state.saved.pending, this.#fenced).some(({ seq }) => seq);
  }

  /** A new tab must know of the admission, or it would take a refusal for the end of the call. */
  get #owesAdmission() {
    return this.#state.saved.wasAdmitted && !this.#hasStoredAdmission && !this.#wasClosed;
  }

  /**
   * A hang-up that came with messages would expire with them. And the last message may have come directly: its sender may yet
   * store it, when this page has gone.
   */
  get #owesLastSummary() {
    return this.#hasClosed && (!this.#hasSummarized || this.#handed !== this.#inbox.last);
  }

  /**
   * A receipt does not show that this incarnation is the latest: the other page may have missed a takeover.
   * @param {number} now
   * @param {boolean} isLate A receipt is, so it must be known whether the store answers.
   */
  #sendCheck(now, isLate) {
    const { sent, safe, acked } = this.#state.saved;
    const { now: askedAt, wantedMs, owesCheck } = this.#inbox.lease;
    const isUnsure = this.#mayBeReplaced || wantedMs >= 0 || owesCheck;
    const answered = Math.max(this.receipts.checked, acked);
    const isOwed = isUnsure || answered < safe || (isLate && this.checked < sent);
    if (!this.isCurrent || !isOwed) return;
    // A check that can acknowledge nothing does not hold up one that can.
    if (this.#check && this.#check.safe <= answered && answered < safe) this.#check = undefined;
    const from = () => CHECK + crypto.getRandomValues(new Uint32Array(1))[0];
    const check = (this.#check ??= { from: from(), sent, safe, askedAt, dueAt: now, attempt: 0, proxy: this.#proxy });
    if (now < check.dueAt) return;
    check.dueAt = now + this.#pauseMs(check.attempt < 2 ? OVERDUE_MS : POLL_MS);
    this.#ask({ type: "fetch", attempt: (check.proxy + check.attempt++) % 256, copy: 0, from: check.from });
  }

  /** @param {number} now @param {boolean} isOverdue @param {boolean} isClosing @param {boolean} isAway */
  #append(now, isOverdue, isClosing, isAway) {
    if (isClosing && this.#record?.isRefused) this.#refusedSince = Math.min(this.#refusedSince, now);
    const { pending, cursors, echo, safe } = this.#state.saved;
    const isFinal = this.isDenied || this.#isFinal;
    const owesRenewal = now - this.#storedAt > RENEW_MS && this.hasMail;
    const owesNews = this.#inbox.hasNews || this.#owesLastSummary || this.#owesReceipt || this.#owesFence;
    const owesSummary = !this.hasTakenOver || owesRenewal || owesNews || this.#owesAdmission || this.#inbox.lease.owesRecord;
    // A summary needs no quota, so it does not wait behind messages that do. Nor does a hang-up for good.
    const isCrowdedOut = isClosing && isAway && now - this.#refusedSince > LONGEST_REFUSAL_MS;
    if (this.#batch?.last && (isFinal || ((owesSummary || isCrowdedOut) && this.#record?.isRefused))) this.#dropBatch();
    /** @param {Message} message Nothing that was said after a hang-up is stored. */
    const isOwed = (message) => !this.has(message) && !(this.wasFoundClosed && message.from === this.#state.id);
    const rest = !isFinal && !isCrowdedOut && this.vouches && (isOverdue || isClosing) ? pending.filter(isOwed) : [];
    const mustStore = isFinal ? !this.#isFinal : (isOverdue && rest.length > 0) || (isClosing && !this.#hasClosed);
    if (!this.#batch && (mustStore || owesSummary)) {
      // A summary says all that a goodbye does, and leaves no mail to be kept.
      const goodbye = isClosing && rest[0]?.kind === Kind.GOODBYE ? rest.pop() : undefined;
      if (goodbye) this.#appended.add(goodbye);
      const batch = cut(owesSummary && !this.#hasSummarized ? [] : rest);
      rest.slice(0, rest.findIndex((it) => it === batch.last) + 1).forEach((message) => this.#appended.add(message));
      if (batch.last?.from === this.#state.id) this.lastAppended = Math.max(this.lastAppended, batch.last.number);
      this.#batch = { ...batch, goodbye, isClosing: isFinal || (isClosing && batch.last === rest.at(-1)) };
    }
    if (!this.#batch) return;
    if (!this.#record) {
      const [number, { bytes, isFirst, isLast }] = [this.highest + 1, this.#batch.pieces[0]];
      const isClosed = this.#wasClosed || (isLast && this.#batch.isClosing);
      const { progress } = this.#inbox;
      const [by, { logged }] = [this.#state.id, this];
      const [isSummary, claim] = [!this.#batch.last, crypto.getRandomValues(new Uint32Array(1))[0]];
      const [fenced, lastReceipt] = [this.#fenced, latest(this.#state.saved.lastReceipt, this.#foundReceipt)];
      const lastSafe = latest(this.#state.saved.lastSafe, fenced, lastReceipt);
      const isLossy = this.loss;
      const ending = ((isClosed || this.#batch.last?.kind === Kind.GOODBYE) && this.#state.saved.ending) || undefined;
      // A summary has space for only one of the two.
      const wasAdmitted = (!isClosed && (this.#state.saved.wasAdmitted || this.wasFoundAdmitted)) || undefined;
      const window = this.#inbox.window.widest > 1 ? this.#inbox.window.widest : undefined;
      const { reason, retryAfterMs } = (ending === "refused" && (this.#state.saved.refusal ?? this.refusal)) || {};
      const refusal = reason && [reason, retryAfterMs];
      const news = { progress, echo, lastSafe, lastReceipt, isLossy, ending, refusal, wasAdmitted, window, cursors: cursors.slice(-CURSORS) };
      const { neededMs: leaseMs, longestMs: lease } = this.#inbox.lease;
      const body = this.#seal.close(number, encode({ by, isFinal, isFirst, isLast, isClosed, logged, lease, ...news }, bytes));
      // Other records expire, so only a summary counts for that.
      const hasNews = isSummary && this.#inbox.hasNews;
      const collected = isSummary && isClosed && this.vouches ? progress[0] : undefined;
      this.#record = { number, claim, isFinal, isSummary, collected, wasAdmitted, cursors: isSummary ? news.cursors : [], hasNews, safe, fenced, leaseMs, body };
      if (isSummary) [this.#record.handed, this.#inbox.hasNews] = [this.#inbox.last, false];
      if (this.#state.saved.writer !== by) this.#state.update({ writer: by });
      this.#put = { dueAt: now, attempt: 0, proxy: this.#proxy };
    }
    if (now < this.#put.dueAt) return;
    this.#record.askedAt ??= this.#inbox.lease.now;
    this.#put.dueAt = now + this.#pauseMs(this.#put.attempt < 2 ? OVERDUE_MS : POLL_MS);
    const [{ number, isSummary, claim, collected, body }, attempt] = [this.#record, (this.#put.proxy + this.#put.attempt++) % 256];
    body.then((body) => this.#ask({ type: "put", attempt, state: claim, number, body, is_summary: isSummary, collected }));
  }

  /** Whether the last put was stored is not known, so this incarnation's messages are appended again. */
  #dropBatch() {
    this.#inbox.hasNews ||= this.#record !== undefined;
    [this.#batch, this.#record, this.#appended, this.#hasSummarized] = [undefined, undefined, new WeakSet(), false];
  }

  /** @param {number} number */
  #onStored(number) {
    const [batch, record] = [this.#batch, this.#record];
    if (!batch || !record) return;
    if (!this.hasTakenOver) this.#inbox.lease.noteTakeover(record.askedAt ?? -Infinity);
    if (!this.hasTakenOver) this.#state.update({ takenOverBy: this.#state.id });
    this.#inbox.lease.noteRecord(record.leaseMs);
    this.#inbox.lease.noteMailbox(record.askedAt ?? -Infinity);
    this.#isFinal ||= record.isFinal;
    this.#hasStoredAdmission ||= record.isSummary && record.wasAdmitted === true;
    this.#proxy = this.#put.proxy + Math.max(this.#put.attempt - 1, 0);
    [this.hasTakenOver, this.#hasSummarized, this.#storedAt] = [true, record.isSummary, performance.now()];
    if (record.isSummary) [this.#recorded, this.#handed, this.#kept] = [record.cursors, record.handed, Math.max(this.#kept, record.safe)];
    // The store takes a record only from an incarnation that has read the last.
    this.checked = Math.max(this.checked, record.safe);
    if (batch.last) [this.logged, this.#refusedSince] = [number, Infinity];
    [this.highest, this.#record, this.#put.attempt] = [number, undefined, 0];
    if (record.isSummary && this.vouches && !this.#needsReceipts) this.#vouch(record.fenced);
    if (!batch.pieces.shift()?.isLast) return;
    this.#batch = undefined;
    if (batch.isClosing) this.#hasClosed = this.#wasClosed = true;
    if (this.vouches && (batch.last || batch.isClosing)) this.#stored.push({ number, last: batch.last ?? batch.goodbye, isClosing: batch.isClosing });
    this.#fetch.at = -Infinity;
  }

  /** The store takes a record only from an incarnation that has read the last, so this needs no check. @param {Cursor | null} last */
  #vouch(last) {
    const seq = upTo(this.#state.saved.pending, last).findLast(({ seq }) => seq)?.seq ?? 0;
    [this.checked, this.#kept] = [Math.max(this.checked, seq), Math.max(this.#kept, seq)];
    this.#vouched = Math.max(this.#vouched, seq);
    if (last) this.#hooks.acknowledge(last);
  }

  /** The record is there, but only the answer to a put says that the store vouches for it. @param {number} number */
  #onReadBack(number) {
    const batch = this.#batch;
    if (batch?.last && batch.pieces.length === 1) {
      this.logged = number;
      if (!this.#needsReceipts && !this.hasPeerClosed) this.#appended.delete(batch.last);
      batch.last = undefined;
    }
    this.#onStored(number);
  }

  /** @param {number} asked @param {{number: number, body: string}} [found] That record, or else the last summary. */
  async #onRecalled(asked, found) {
    const [number, record] = [Math.max(asked, found?.number ?? 0), this.#record];
    if (number <= this.highest) return;
    const plain = found && (await this.#open(this.#seal.openOwn(found.number, found.body)));
    if (found && !plain) return;
    const isReadBack = record && found?.body === (await record.body) && record === this.#record;
    this.#noteAnswer(true);
    if (isReadBack) return this.#onReadBack(record.number);
    const [fields, bytes] = plain ? decode(plain) : [];
    const header = fields && asRecord(fields);
    this.#dropBatch();
    // One file holds no message, and the other page may never read it.
    [this.highest, this.follows] = [number, this.#assurance === "one_copy" ? 0 : number];
    this.logged = found?.number === number && bytes?.length === 0 ? (header.logged ?? number) : number;
    if (header?.by !== this.#state.id) this.#inbox.window.noteEarlier(header?.window);
    if (!header) return;
    // Only a store that has gone back takes a record from a load that this storage's has replaced. Its hang-up came too late.
    const { takenOverBy, hasHungUp } = this.#state.saved;
    if (header.by < takenOverBy && !hasHungUp && !header.isFinal) [header.isClosed, header.ending] = [false, undefined];
    this.#inbox.lease.noteEarlier(header.lease);
    this.#isFinal ||= header.isFinal;
    if (header.isFinal) this.#hooks.denied();
    if (header.isLossy) this.noteLoss(header.isLossy);
    this.wasFoundClosed ||= header.isClosed && !this.mayLackRecords && !this.#wasClosed && header.by !== this.#state.id;
    this.#wasClosed ||= header.isClosed;
    this.foundEnding ??= header.ending;
    this.refusal ??= refusalIn(header);
    this.wasFoundAdmitted ||= header.wasAdmitted === true;
    this.#foundReceipt = latest(this.#foundReceipt, header.lastReceipt);
    if (this.vouches) this.#fenced = latest(this.#fenced, header.lastSafe);
    this.#inbox.merge(header.progress, header.cursors);
    this.#hooks.found(header.by, header.isClosed);
    this.#hooks.wereSafe(header.lastSafe ?? null, header.lastReceipt ?? null);
  }

  /** @param {number} number @param {import("../seal.js").Bytes} [plain] */
  #onRecord(number, plain) {
    if (!plain) return;
    const [header] = decode(plain);
    this.receipts.noteRecord(number, header);
    this.refusal ??= refusalIn(header);
    this.hasPeerAnswered ||= header.ending === "peer-hung-up";
    // Records that an earlier incarnation had collected may have expired, and so may its word of that.
    this.#inbox.merge(header.echo ?? [0, false]);
    if (header.isLossy) this.noteLoss(header.isLossy);
    else if (this.#assurance !== "one_copy" && number >= this.#next && !this.#inbox.isFull) this.#early.set(number, plain);
    if (this.#early.size > MOST_EARLY) this.#early.delete(Math.max(...this.#early.keys()));
    // A hole may keep the reader from this record for good.
    if (!this.vouches && header.isFinal) this.#hooks.denied();
    this.#hasReadClosed ||= !this.vouches && header.isClosed && !this.#hooks.isReplaced(header.by);
    this.#readOn();
  }

  /** Takes the records that have come, as far as none is missing. */
  #readOn() {
    for (const [number, plain] of [...this.#early].sort(([a], [b]) => a - b)) {
      const [{ isFirst, isLast, isClosed, isFinal, logged = number - 1 }, bytes] = decode(plain);
      if (logged >= this.#next) break;
      this.#early.delete(number);
      if (number < this.#next) continue;
      this.#read = number;
      const messages = this.#batches.take({ bytes, isFirst, isLast });
      if (isLast) this.#inbox.logged.push({ number, logged, messages, isClosed });
      if (isFinal) this.#hooks.denied();
      messages.forEach(this.#hooks.arrived);
      this.#hasReadClosed ||= isClosed;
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

  /** @param {Fetched} answer */
  #onFetched(answer) {
    const { from, highest, own_highest, expired, assurance } = answer;
    this.owesFetch = false;
    const [wasCurrent, before] = [this.isCurrent, this.#reported];
    this.#reported = Math.max(assurance === "replicated" ? (before ?? 0) : 0, own_highest);
    if (!this.vouches && own_highest < this.highest && this.#put.attempt > 1) this.#goBack(own_highest);
    this.peerHighest = Math.max(this.peerHighest, highest);
    if (from === this.#check?.from) {
      if (own_highest <= this.highest) {
        this.checked = Math.max(this.checked, this.#check.sent);
        this.#inbox.lease.noteMailbox(this.#check.askedAt);
      }
      this.receipts.noteCheck(this.#check.safe, highest);
      this.#proxy = this.#check.proxy + this.#check.attempt - 1;
      [this.#check, this.#mayBeReplaced] = [undefined, false];
    }
    // Until this party's last record is read, that one may have been collected.
    if (from === this.#next && this.isCurrent) this.#expiries = expired ? this.#expiries + 1 : 0;
    if (from === this.#next && this.#expiries >= MOST_EXPIRIES) this.#passExpired(answer.next || from);
    this.#inbox.checked = this.#read;
    if (!this.vouches && this.#showsEnd(answer)) this.#inbox.pass(assurance === "replicated" ? highest : this.peerHighest);
    for (const batch of this.#stored) if (batch.number <= own_highest) batch.fence ??= highest;
    const isLost = this.#fetch.isAwaited && from === this.#probe;
    if (isLost || from === this.#fetch.from) this.#fetch.isAwaited = false;
    const mayReadOn = from === this.#fetch.from ? this.#next > from : isLost && this.#isBehind;
    this.#noteAnswer(this.isCurrent ? mayReadOn : !wasCurrent && before !== this.#reported);
  }

  /** Reads on behind a record that has expired. Nobody has a copy, and later ones may be acknowledged too. @param {number} number */
  #passExpired(number) {
    this.noteLoss(EXPIRED);
    [this.#read, this.#batches] = [number, new Batches()];
    this.#readOn();
  }

  /**
   * Whether the store has no record that could be read next. One behind a hole was put after the loss, and never acknowledged.
   * @param {Fetched} answer
   */
  #showsEnd({ from, highest, found, next }) {
    const first = found ? from : next;
    return from === this.#next && (highest < from || first === 0 || this.#early.has(first ?? 0));
  }

  /** The store has lost this party's last records, and takes no summary after them. So it takes over anew. @param {number} last */
  #goBack(last) {
    this.#dropBatch();
    [this.highest, this.logged, this.follows, this.#reported, this.#put.attempt] = [0, 0, 0, last, 0];
    [this.hasTakenOver, this.#recorded] = [false, []];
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
      if (this.#needsReceipts || this.hasPeerClosed) continue;
      if (!batch.last || !this.#state.saved.pending.includes(batch.last)) continue;
      this.follows = Math.max(this.follows, batch.number);
      this.#fenced = latest(this.#fenced, [batch.last.from, batch.last.number]);
      if (!this.#owesFence) this.#vouch(this.#fenced);
    }
  }
}
