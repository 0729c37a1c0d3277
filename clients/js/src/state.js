// What a party keeps through a reload.
//
// A browser may give back an old copy, or the same copy to two tabs. So no numbering is ever continued from here.
//
// Tabs may share a storage, and one that wakes may see it as it was before. So each load writes under a key of its own,
// and the party's key only names the load that owns the state.

import { covers } from "./control/format.js";
import { inherit } from "./control/former.js";
import { mintedAt } from "./credential.js";
import { PREFIX, RIVAL, removeCalls } from "./storage.js";

/** @typedef {import("./storage.js").StateStorage} StateStorage */
/** @typedef {import("./control/format.js").Message} Message */

/** Holds the space that the next cursor may take, so that a storage which fills can't make a reload repeat its message. */
export const SPARE = " ".repeat(48);

/** A call's state is kept for this long after its last load has run, which is well beyond the time for collecting its mail. */
const KEPT_MS = 30 * 86_400_000;

/** The time with which a load's name begins. @param {string} name */
export const timeOf = (name) => parseInt(name.slice(0, 9), 36) || 0;

/** A name for a load that begins now, which is greater than all `others`. @param {string[]} others */
function nameAfter(...others) {
  const time = Math.max(Date.now(), ...others.map((it) => timeOf(it) + 1));
  return time.toString(36).padStart(9, "0") + crypto.getRandomValues(new Uint32Array(1))[0].toString(36);
}

const fresh = () => ({
  /** The latest incarnation of this party that is known. */
  latest: "",
  /** @type {number | undefined} When the call's first token was minted. */
  since: undefined,
  /** Names this storage and its copies, and the other party's as it was last heard of. */
  origin: crypto.getRandomValues(new Uint32Array(1))[0].toString(36),
  peerOrigin: "",
  /** In a room: the other party has stored its credential. */
  canPeerCollect: false,
  /** An earlier load has met the other page, or may have since this state was copied. */
  mayHaveSent: false,
  /** The last incarnation that had this state and wrote to the mailbox. */
  writer: "",
  /** The last whose record is known to have been stored. */
  takenOverBy: "",
  /** @type {string[]} The last few that had written to the mailbox before this state's messages were carried over. */
  known: [],
  /** @type {(Message & {seq?: number})[]} With no receipt, and not safe in the mailbox. The app's messages have a `seq`. */
  pending: [],
  /** @type {import("./control/format.js").Cursor[]} The last message handled here, of each incarnation. The latest is last. */
  cursors: [],
  /** Every message in the other party's log, up to this record, has been handled here. */
  collected: 0,
  /** A store in doubt has shown the end of that log, and all before it has been handled. */
  hasPassedEnd: false,
  /** Mail of this call has waited in the mailbox for too long. */
  hasMailExpired: false,
  /** @type {import("./control/inbox.js").Progress} How far the other party has said it has come in this one's log. */
  echo: [0, false],
  /** Counts of the app's own messages. Those that are `safe` and not yet `acked` wait for a read of the mailbox. */
  sent: 0,
  safe: 0,
  acked: 0,
  /** How many more it has sent after its party's hang-up. They have numbers, and never leave. */
  dropped: 0,
  /** @type {import("./control/format.js").Cursor | null} The last of those that are `safe`. */
  lastSafe: null,
  /** @type {import("./control/format.js").Cursor | null} The last that is safe by a receipt, and not by the mailbox's word. */
  lastReceipt: null,
  received: 0,
  spare: SPARE,
  /** The last fragment that has been handled, of the mail that the package of `84367a9` left. */
  former: 0,
  /** @type {import("./credential.js").Edge[] | undefined} The relays that edges have told of, beside the credential's. */
  edges: undefined,
  wasAdmitted: false,
  /** An edge's proof that the admitted call had this page's token. With it the page can collect after that token's issuer is removed. */
  member: "",
  /** The call was lost, and has not been admitted since. So a load needs an edge's word on its token, as the first did. */
  wasLost: false,
  wasLetIn: false,
  /** @type {{at: number, proofs: string} | null} When the last load was unloaded, and the proofs that edges had given it. */
  unloaded: null,
  /** @type {{at: number, proofs: string} | null} The same of one that is open, or has crashed: when it last ran. */
  ran: null,
  /** The browser of the last load that was let in. See `presence.js`. */
  browser: "",
  /** @type {{sent: number, hasHungUp: boolean} | null} What had been said in time, if no edge has let a load in since. Nothing later has left. */
  inTime: null,
  hasHungUp: false,
  /** The other party's log says that it has hung up, up to `collected`. */
  hasPeerClosed: false,
  /** @type {import("./call.js").Ending | null} Why the call is ending. */
  ending: null,
  /** @type {import("./call.js").Refusal | undefined} The refusal, if that is why. */
  refusal: undefined,
  /** The last load has ended settled. No message depends on this state any more, so another call may have its space. */
  isSettled: false,
  /** That or an earlier one has. One file may forget that. */
  hadSettled: false,
});

/** @typedef {ReturnType<typeof fresh>} Saved */

export class State {
  /** @type {Readonly<Saved>} */
  saved;
  /** Names this load of the page. A later one has a greater name, or takes one: see `control/succession.js`. */
  id;
  /** The latest load that the storage knew of. */
  previous;
  #isWritten = true;
  #storage;
  #key;
  /** The load under whose key this one writes: itself, unless there was no space for a second copy. */
  #owner;

  /** It leaves the stored state alone, since a tab that came in time may be using that. */
  isHeld;

  /**
   * @param {import("./credential.js").Credential} credential
   * @param {StateStorage} storage
   * @param {boolean} [isLate] This load will most likely be refused.
   * @param {boolean} [onlyCollects] It has come only for the mail, and there may be none.
   */
  constructor(credential, storage, isLate = false, onlyCollects = false) {
    const [{ call, party }, since] = [credential, mintedAt(credential)];
    this.#storage = storage;
    this.#key = `${PREFIX}${call}/${party}`;
    // This machine's clock may be wrong, now or then. So the backend's must agree that a call is old.
    const oldest = Math.min(Date.now(), since ?? Infinity) - KEPT_MS;
    removeCalls(storage, this.#key, (values) => values.every((it) => Math.max(timeOf(it.latest), it.since ?? 0, (it.ran ?? it.unloaded)?.at ?? 0) < oldest));
    // Earlier versions kept the state itself under that key.
    const { owner, ...head } = this.#read(this.#key);
    this.saved = { ...fresh(), ...inherit(this.#read(`meshline/${call}/${party}`)), ...head, ...(owner && this.#read(this.#keyOf(owner))) };
    this.previous = this.saved.latest;
    this.isHeld = onlyCollects || (isLate && !this.saved.wasAdmitted);
    this.#owner = this.id = nameAfter(...[this.saved, head, this.#read(this.#keyOf(RIVAL))].map(({ latest = "" }) => latest));
    const writers = [...new Set(this.saved.pending.map(({ from }) => from)), this.id];
    const pending = this.saved.pending.map((it) => ({ ...it, heirs: writers.slice(writers.indexOf(it.from) + 1) }));
    const mayHaveSent = this.saved.mayHaveSent || this.saved.peerOrigin !== "" || (this.previous !== "" && !this.saved.unloaded);
    const hadSettled = this.saved.hadSettled || this.saved.isSettled;
    this.update({ latest: this.id, since, pending, mayHaveSent, isSettled: false, hadSettled });
  }

  /** @returns {string | undefined} A later incarnation that has taken this storage over. */
  get successor() {
    const { latest } = this.#read(this.#key);
    return latest > this.id ? latest : undefined;
  }

  /** Takes a greater name than `rival`, also for the messages that this load has written. None of those may have left. @param {string} rival */
  rename(rival) {
    const [old, id] = [this.id, nameAfter(rival)];
    const renamed = (/** @type {string} */ name) => (name === old ? id : name);
    const pending = this.saved.pending.map((it) => ({ ...it, from: renamed(it.from), heirs: it.heirs?.map(renamed) }));
    this.id = id;
    this.update({ latest: id, pending });
  }

  /**
   * Throws, and changes nothing, if the storage is full or has been taken over.
   * @param {Partial<Saved>} changes
   */
  save(changes) {
    const [next, { owner, latest }] = [{ ...this.saved, ...changes }, this.#read(this.#key)];
    if (latest > this.id) throw new Error("the call has ended, since this party has joined from another tab");
    if (this.isHeld) return void ([this.saved, this.#isWritten] = [next, true]);
    if (latest !== this.id) this.#takeOver(owner ?? "", latest !== undefined);
    this.#write(this.#keyOf(this.#owner), next);
    [this.saved, this.#isWritten] = [next, true];
  }

  /**
   * Makes a change that can't be refused. If the storage is full, it is kept in memory until `flush` succeeds.
   * @param {Partial<Saved>} changes
   */
  update(changes) {
    [this.saved, this.#isWritten] = [{ ...this.saved, ...changes }, false];
    this.flush();
  }

  /** Whether a message with this `text` could be saved. Only a try shows that. @param {string} text */
  hasRoomFor(text) {
    const { spare } = this.saved;
    try {
      // The rest stands for the message's other fields.
      this.save({ spare: spare + text + SPARE + SPARE });
    } catch {
      return false;
    }
    this.update({ spare });
    return true;
  }

  /** Takes the storage over, if it has not. @param {Partial<Saved>} changes */
  enter(changes) {
    const handled = this.isHeld && this.#handledMeanwhile;
    this.isHeld = false;
    this.update({ ...handled, ...changes });
  }

  /**
   * Notes that another incarnation has a greater name, so that the next load outranks it even if its clock is behind.
   * @param {string} latest
   */
  yield(latest) {
    if (this.isHeld) this.#noteRival(latest);
    else if (!this.successor) this.update({ latest });
    else if (this.#read(this.#key).owner !== this.id) this.#remove(this.id);
  }

  /** Whether the storage has every change, after another try if need be. */
  flush() {
    try {
      if (!this.#isWritten) this.save({});
    } catch {
      // It is still full, or is no longer this incarnation's.
    }
    return this.#isWritten;
  }

  /** What has been handled here, together with what other tabs have since this load read the storage. */
  get #handledMeanwhile() {
    const { owner, ...head } = this.#read(this.#key);
    /** @type {Saved} */
    const stored = { ...fresh(), ...head, ...(owner && this.#read(this.#keyOf(owner))) };
    const further = this.saved.cursors.filter((own) => !stored.cursors.some((it) => covers(it, own)));
    const others = stored.cursors.filter(([from]) => !further.some(([it]) => it === from));
    const most = (/** @type {"received" | "former"} */ field) => Math.max(this.saved[field], stored[field]);
    return { cursors: [...others, ...further], received: most("received"), former: most("former") };
  }

  /** Moves the state to this load's key. If that does not fit, it stays where it is. @param {string} former @param {boolean} isThere */
  #takeOver(former, isThere) {
    const name = () => this.#write(this.#key, { owner: this.#owner, latest: this.id });
    try {
      this.#owner = this.id;
      this.#write(this.#keyOf(this.id), this.saved);
      name();
    } catch (error) {
      this.#remove(this.id);
      if (!isThere) throw error;
      this.#owner = former;
      return void (former && name());
    }
    if (former && former !== this.id) this.#remove(former);
  }

  /** @param {string} latest */
  #noteRival(latest) {
    try {
      this.#write(this.#keyOf(RIVAL), { latest });
    } catch {
      // The storage is full, so the next load has only its clock.
    }
  }

  /** @param {string} owner */
  #keyOf(owner) {
    return owner ? `${this.#key}/${owner}` : this.#key;
  }

  /** @param {string} key */
  #read(key) {
    return JSON.parse(this.#storage.getItem(key) || "{}");
  }

  /** Throws if the storage is full, even without the calls that have settled. @param {string} key @param {object} value */
  #write(key, value) {
    const text = JSON.stringify(value);
    try {
      this.#storage.setItem(key, text);
    } catch {
      removeCalls(this.#storage, this.#key, (values) => values.some(({ isSettled }) => isSettled));
      this.#storage.setItem(key, text);
    }
  }

  /** @param {string} owner */
  #remove(owner) {
    const key = this.#keyOf(owner);
    if (this.#storage.removeItem) this.#storage.removeItem(key);
    else if (this.#storage.getItem(key)) this.#storage.setItem(key, "");
  }
}
