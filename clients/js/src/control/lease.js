// The lease under which the app is handed a message. It fences a tab that was replaced without knowing.
//
// Two tabs may hold the same message, and only the later one marks it as a possible repeat. So the earlier one's copy must
// come first. A tab hands a message over only within its lease of a time at which no later tab could.
// A marked one waits for that lease, from when its tab both has it and has taken over.
//
// Such a time is when the message was written, or when a question was asked whose answer knows of no later tab. The mailbox's
// answer holds for any message, and the other page's for those that it has not stored.
//
// While the mailbox is down, a party with one tab must still have its messages. So the other page's answer then lets any
// message through, with the mark, since a tab that only the mailbox knows of may have had it. The message waits if that page
// or a relay has seen another tab, or if that page is silent too.

/** @typedef {import("./format.js").Message} Message */

/** Over a round trip of the longest path, since a message's age is overstated by one. As in the library. */
const LEASE_MS = 500;

/** The lease of a page that is far from the mailbox: two round trips of the longest path. */
export const FAR_LEASE_MS = 1000;

/** The longest lease that a slow line may ask for. */
const LONGEST_MS = 16_000;

/** While the mailbox is silent no longer lease can be recorded, so a slow answer holds for this long. */
const SHORTEST_MS = 100;

/** The mailbox is asked this long after word of another tab, by when that one has taken over if it can. As in the library. */
const CLEARED_MS = 4000;

export class Lease {
  /** How long this load needs an answer to hold. On a slow line that is longer, once its record tells later tabs to wait for it. */
  neededMs = LEASE_MS;
  #recordedMs = LEASE_MS;
  /** The same of earlier loads. */
  #earlierMs = LEASE_MS;
  /** When the last question was asked whose answer showed no later tab. */
  #askedAt = { mailbox: -Infinity, peer: -Infinity };
  /** The mailbox's last such answer. */
  #answer = { at: -Infinity, tookMs: 0 };
  /** @type {{since: number, at: number, until: number} | undefined} The unbroken run of probes that were answered after that. */
  #probed;
  /** Another tab may have taken over, until the mailbox has answered a question from this time or later. */
  #clearsAt = -Infinity;
  #sleptMs = 0;
  #takenOverAt = Infinity;
  #turnedAt = -Infinity;
  /** @type {WeakMap<Message, number>} */
  #cameAt = new WeakMap();
  /** @type {WeakMap<Message, number>} */
  #writtenAt = new WeakMap();
  /** @type {number | undefined} */
  #firstPutAt;
  /** @type {number | undefined} The other page's clock is ahead of this one by at least so much. */
  #peerAheadMs;
  #heldUntil = -Infinity;
  /** Since when a message has needed the mailbox's answer. */
  #wantedSince = Infinity;

  /** This load's clock. Unlike `performance.now`, it goes on while the machine sleeps. */
  get now() {
    return performance.now() + this.#sleptMs;
  }

  /** For how long the mailbox's answer has been wanted. It is negative if none is. */
  get wantedMs() {
    return this.now - this.#wantedSince;
  }

  /** Whether the next message waits for an earlier tab's lease to end. */
  get isWaiting() {
    return this.now < this.#heldUntil;
  }

  /** The longest lease that may still be running, for this load's next record. It is nothing if that is the usual one. */
  get longestMs() {
    const ms = Math.max(this.neededMs, this.now < this.#takenOverAt + this.#earlierMs ? this.#earlierMs : 0);
    return ms > LEASE_MS ? ms : undefined;
  }

  /** Whether the mailbox is taken to be down, the other page has just answered, and nobody has seen another tab. */
  get isProbed() {
    return this.now < (this.#probed?.until ?? -Infinity) && !this.#isContested;
  }

  /** Whether to ask the mailbox, so that a tab which has gone without taking over stops no message in a later outage. */
  get owesCheck() {
    return this.#isContested && this.now >= this.#clearsAt;
  }

  get #isContested() {
    return this.#askedAt.mailbox < this.#clearsAt;
  }

  get owesRecord() {
    return this.neededMs > this.#recordedMs;
  }

  /** @param {number} ms The `neededMs` of a record that has been stored. */
  noteRecord(ms) {
    this.#recordedMs = ms;
  }

  /** @param {number} [ms] The `longestMs` of an earlier load's record. */
  noteEarlier(ms = LEASE_MS) {
    this.#earlierMs = Math.max(this.#earlierMs, ms);
  }

  /** @param {number} ms A time that `performance.now` has left out. */
  noteSleep(ms) {
    this.#sleptMs += ms;
  }

  /** @param {number} askedAt When the record was put. */
  noteTakeover(askedAt) {
    this.#takenOverAt = this.now;
    this.#firstPutAt ??= askedAt;
  }

  /** @param {number | undefined} clock The other page's, when it sent a note that has just come. */
  notePeerClock(clock) {
    this.#peerAheadMs = clock === undefined ? undefined : clock - this.now;
  }

  /** @param {Message} message One of this load's own. */
  noteWritten(message) {
    this.#writtenAt.set(message, this.now);
  }

  /** Its `writtenAt`, if that is known. No load can have sent it before this one took over. @param {Message} message */
  dateOf(message) {
    const at = this.#writtenAt.get(message);
    if (at === undefined || this.#peerAheadMs === undefined) return undefined;
    return Math.floor(Math.max(at, this.#firstPutAt ?? at) + this.#peerAheadMs);
  }

  /** The other page has turned from an earlier tab to this one. Until now it may have renewed that one's lease. */
  noteTurn() {
    this.#turnedAt = this.now;
  }

  /** @param {Message} message It has come from the mailbox, so its sender may know only an earlier tab. */
  noteArrival(message) {
    this.#cameAt.set(message, this.now);
  }

  /** The mailbox has shown no later tab. @param {number} askedAt */
  noteMailbox(askedAt) {
    [this.#askedAt.mailbox, this.#wantedSince] = [Math.max(this.#askedAt.mailbox, askedAt), Infinity];
    this.#probed = undefined;
    if (askedAt < this.#answer.at) return;
    // One slow answer may have been held up by an outage. It takes two in a row to show a slow line.
    const tookMs = this.now - askedAt;
    if (tookMs > LEASE_MS / 2 && tookMs < FAR_LEASE_MS) this.neededMs = Math.max(this.neededMs, FAR_LEASE_MS);
    const usualMs = askedAt < this.#answer.at + FAR_LEASE_MS ? Math.min(tookMs, this.#answer.tookMs) : 0;
    if (usualMs > 0.9 * this.neededMs) this.neededMs = Math.min(Math.ceil(2 * usualMs), LONGEST_MS);
    this.#answer = { at: this.now, tookMs };
  }

  /** A relay or the other page has seen another tab. */
  noteRival() {
    this.#clearsAt = this.now + CLEARED_MS;
  }

  /** The other page has shown no later tab. @param {number} askedAt */
  notePeer(askedAt) {
    this.#askedAt.peer = askedAt;
  }

  /**
   * The other page has answered a probe, and knows of no later tab. Says whether the mailbox is taken to be down.
   * @param {number} askedAt
   */
  noteProbe(askedAt) {
    const [now, last] = [this.now, this.#probed];
    if (askedAt < this.#wantedSince) return false;
    // A tab that was cut off could not have heard the mailbox either, so its silence is timed afresh.
    const isUnbroken = last && now <= Math.max(last.at, askedAt) + FAR_LEASE_MS && now <= last.at + 2 * FAR_LEASE_MS;
    const since = isUnbroken ? last.since : now;
    const isDown = now >= since + Math.max(this.#recordedMs, FAR_LEASE_MS);
    this.#probed = { since, at: now, until: isDown ? Math.max(askedAt + this.#recordedMs, now + SHORTEST_MS) : -Infinity };
    return isDown;
  }

  /** Whether an earlier tab may still hand `message` over. @param {Message} message */
  isHeldByEarlier(message) {
    this.#heldUntil = Math.max(this.#cameAt.get(message) ?? this.#turnedAt, this.#takenOverAt) + this.#earlierMs;
    return this.isWaiting;
  }

  /**
   * Whether no later tab can have handed `message` over. The mailbox's answer is wanted before that runs out.
   * @param {Message} message
   * @param {boolean} mayBeStored
   */
  covers(message, mayBeStored) {
    const until = Math.max(this.#askedAt.mailbox, message.writtenAt ?? -Infinity) + this.#recordedMs;
    if (until < this.now + LEASE_MS / 2) this.#wantedSince = Math.min(this.#wantedSince, this.now);
    return this.now < until || (!mayBeStored && this.now < this.#askedAt.peer + this.#recordedMs);
  }
}
