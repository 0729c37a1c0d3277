// The lease under which the app is handed a message. It fences a tab that was replaced without knowing.
//
// Two tabs may hold the same message, and only the later one marks it as a possible repeat. So the earlier one's copy must
// come first. A tab hands an unmarked message over only within `LEASE_MS` of a time at which no later tab could.
// A marked one waits for `LEASE_MS`, from when its tab both has it and has taken over.
//
// Such a time is when the message was written, or when a question was asked whose answer knows of no later tab. The mailbox's
// answer holds for any message, and the other page's for those that it has not stored.

/** @typedef {import("./format.js").Message} Message */

/** Over a round trip of the longest path, since a message's age is overstated by one. */
export const LEASE_MS = 1000;

/** On a line that is slower than the lease, an answer holds for this long. Otherwise no message would ever be handed over. */
const SHORTEST_MS = 100;

/** What the answers of the mailbox, or of the other page, have shown. */
class Proof {
  until = -Infinity;
  /** When the last answer came too late. */
  #lateAt = -Infinity;

  /** One late answer may have been held up by an outage. It takes two in a row to show a slow line. @param {number} askedAt @param {number} now */
  renew(askedAt, now) {
    const isLate = askedAt + LEASE_MS < now + SHORTEST_MS;
    const isSlow = isLate && askedAt >= this.#lateAt && askedAt < this.#lateAt + LEASE_MS;
    this.until = Math.max(this.until, isSlow ? now + SHORTEST_MS : askedAt + LEASE_MS);
    if (isLate && askedAt >= this.#lateAt) this.#lateAt = now;
  }
}

export class Lease {
  #byMailbox = new Proof();
  #byPeer = new Proof();
  #sleptMs = 0;
  #takenOverAt = -Infinity;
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

  /** @param {Message} message */
  noteArrival(message) {
    this.#cameAt.set(message, this.now);
  }

  /** The mailbox has shown no later tab. @param {number} askedAt */
  noteMailbox(askedAt) {
    this.#byMailbox.renew(askedAt, this.now);
    this.#wantedSince = Infinity;
  }

  /** Nor has the other page. @param {number} askedAt */
  notePeer(askedAt) {
    this.#byPeer.renew(askedAt, this.now);
  }

  /** Whether an earlier tab may still hand `message` over. @param {Message} message */
  isHeldByEarlier(message) {
    this.#heldUntil = Math.max(this.#cameAt.get(message) ?? 0, this.#takenOverAt) + LEASE_MS;
    return this.isWaiting;
  }

  /**
   * Whether no later tab can have handed `message` over. The mailbox's answer is wanted before that runs out.
   * @param {Message} message
   * @param {boolean} mayBeStored
   */
  covers(message, mayBeStored) {
    const until = Math.max(this.#byMailbox.until, (message.writtenAt ?? -Infinity) + LEASE_MS);
    if (until < this.now + LEASE_MS / 2) this.#wantedSince = Math.min(this.#wantedSince, this.now);
    return this.now < until || (!mayBeStored && this.now < this.#byPeer.until);
  }
}
