// Which load of a party may take over: only a fresh one, as in the library.
//
// Loads are ordered by their names, which begin with the time. A clock may be wrong, so a fresh load takes a greater name
// than any that it finds, and no other load or storage replaces a writer that it has not heard of.

import { timeOf } from "../state.js";
import { Kind } from "./format.js";

/** How many of the log's writers a storage remembers. Any of the last few may have had the last write. */
const MOST_KNOWN = 8;

/** Whether the storage holds a goodbye that may have reached nobody, in a call that may go on. @param {import("../state.js").Saved} saved */
export const hasUnheardGoodbye = ({ pending, ending, hasPeerClosed }) =>
  pending.at(-1)?.kind === Kind.GOODBYE && ending !== "peer-hung-up" && !hasPeerClosed;

/**
 * What a load does about the writer of its party's last record.
 * - `goes-on`: that is an earlier load.
 * - `yields`: it is a later one.
 * - `is-lost`: it may be, since this load was paused or offline before its first record, and it has something to say.
 * - `gives-up`: it may have run after the storage's unacknowledged messages, or its goodbye, were written.
 * @typedef {"goes-on" | "yields" | "is-lost" | "gives-up"} Verdict
 */

export class Succession {
  /** @type {"fresh" | "delayed" | "recorded"} */
  #standing = "fresh";
  /** The other page has taken this load for the latest, so a greater name from there is a later load's. */
  isAccepted = false;
  #carriesMessages;
  #carriesGoodbye;
  #hasLaterRival = false;
  /** It carries either, so its log may yet make it give up. It must not have replaced a live tab by then. */
  mayGiveUp;
  /** @type {string | undefined} The writer that was judged last. */
  #writer;
  #state;

  /** @param {import("../state.js").State} state */
  constructor(state) {
    this.#state = state;
    this.#carriesMessages = state.saved.sent > state.saved.acked;
    this.#carriesGoodbye = hasUnheardGoodbye(state.saved);
    this.mayGiveUp = this.#carriesMessages || this.#carriesGoodbye;
    this.#remember(state.saved.writer);
  }

  /** Whether this load has no record, and no reason to doubt that it is the latest. */
  get isFresh() {
    return this.#standing === "fresh";
  }

  /** Whether a later load may have begun while this one had no record, or since its storage was written. */
  get isDelayed() {
    return this.#standing === "delayed" || this.mayGiveUp;
  }

  /** Whether the storage's unheard goodbye is from this load, or from one that began after the log's last writer. */
  get hasLatestGoodbye() {
    const { id, saved } = this.#state;
    const from = saved.pending.at(-1)?.from ?? "";
    return hasUnheardGoodbye(saved) && (from === id || from > (this.#writer ?? from));
  }

  /** @param {string} name The latest load of this party that the other page knows. */
  notePredecessor(name) {
    if (name && name !== this.#state.id && this.#knows(name)) this.mayGiveUp = false;
    this.#hasLaterRival ||= name > this.#state.previous && !this.#knows(name);
  }

  /**
   * The other page has turned to this load, and names the log's last writer. That is remembered just if it would be from the log,
   * so that a reload can keep its messages though the log could not be read before.
   * @param {string} writer
   */
  noteWriter(writer) {
    if (this.isFresh && writer < this.#state.id && !this.#carriesMessages && !this.#carriesGoodbye) this.#remember(writer);
  }

  /** Whether `writer` began before all that this load has carried over, unless a clock is wrong. @param {string} writer */
  mayBeEarlier(writer) {
    const { id, saved } = this.#state;
    const { from = id } = saved.pending[0] ?? {};
    return from !== id && writer < from;
  }

  /**
   * Whether the other page knows of a load that has run since this storage's messages, or its goodbye, were written. That stands
   * in for a log that can't be read.
   * @param {boolean} isClosed The other party has hung up.
   */
  isPassedOver(isClosed) {
    return this.#hasLaterRival && !this.isAccepted && (this.#carriesMessages || (this.#carriesGoodbye && !isClosed));
  }

  /** This load has stood still, or has had no socket. */
  notePause() {
    if (this.#standing === "fresh") this.#standing = "delayed";
  }

  /** This load has stored a record. */
  noteRecord() {
    [this.#standing, this.mayGiveUp] = ["recorded", false];
  }

  /**
   * Whether this load is later than the one with the greater `name`. It is if it is fresh, and by its own clock that one
   * has yet to begin.
   * @param {string} name
   */
  outranks(name) {
    return this.#standing === "fresh" && timeOf(name) > Date.now();
  }

  /**
   * How this load ends, if it yields to a greater `name`. One from its own future shows only that a clock is wrong, unless the
   * mailbox or the other page had taken this load for the latest before.
   * @param {string} name
   */
  endingFor(name) {
    return this.#standing === "delayed" && !this.isAccepted && timeOf(name) > Date.now() ? "lost" : undefined;
  }

  /** @param {string} writer @param {boolean} isClosed It has hung up, or the other party has. @returns {Verdict} */
  judge(writer, isClosed) {
    if (writer > this.#state.id && !this.outranks(writer)) return "yields";
    this.#writer = writer;
    const isKnown = this.#knows(writer) || this.#standing === "recorded";
    if (!isKnown && (this.#carriesMessages || (this.#carriesGoodbye && !isClosed && !this.hasLatestGoodbye))) return "gives-up";
    // If a clock is wrong, a load that holds neither a message nor a goodbye harms no order, and ends no call.
    if (!isKnown && this.#standing === "delayed" && this.#state.saved.pending.length > 0) return "is-lost";
    this.#remember(writer);
    return "goes-on";
  }

  /** The storage has given up its messages, so it is as new. */
  forgetMessages() {
    this.#carriesMessages = this.#carriesGoodbye = false;
  }

  /** @param {string} name */
  #knows(name) {
    const { id, saved } = this.#state;
    return ["", id, ...saved.known, ...saved.pending.map(({ from }) => from)].includes(name);
  }

  /** @param {string} writer */
  #remember(writer) {
    const { known } = this.#state.saved;
    if (writer && !known.includes(writer)) this.#state.update({ known: [...known, writer].slice(-MOST_KNOWN) });
  }
}
