// Call control: acknowledged messages arrive exactly once and in order. See docs/control.md and docs/pages.md.
//
// A fragment goes directly, in a note. If no receipt comes, it goes to the call's mailbox as well.

import { hasMailbox } from "../credential.js";
import { Seal, fromBase64 } from "../seal.js";
import { NOBODY, readNote, writeNote } from "./format.js";
import { Incoming } from "./incoming.js";
import { Outgoing } from "./outgoing.js";
import { numberOf, slotOf, writerOf } from "./slot.js";

/** @typedef {import("../state.js").MessageFragment} MessageFragment */

/** A receipt, or a fragment that is known to be coming, is overdue after a round trip of the longest path. */
const OVERDUE_MS = 400;

/** Between repeats of a fragment, and between fetches that nothing is waiting for. */
const RETRY_MS = 1000;

/** A page sends a note at least this often, and is taken to be away when two are missed. */
const HEARTBEAT_MS = 2000;

/** The longest that a new state waits to learn of an earlier one. After that the call goes on without the mailbox. */
const WAIT_FOR_MAILBOX_MS = 2000;

/** Half of what a relay reads from a page, counted as the relay does. */
const BYTES_PER_MS = 48;
const LEAST_CHARGE = 300;
const BURST_MS = 500;

/**
 * @typedef {object} Hooks
 * @property {(message: object) => void} send Gives a message to a relay. It may be lost.
 * @property {(kind: number, text: string) => void} deliver
 * @property {(seq: number) => void} acked
 * @property {(message: string) => void} trouble
 * @property {() => void} stateLost This party has joined before, with a state that is gone.
 */

export class Control {
  outgoing;
  #incoming;
  #state;
  #seal;
  #hooks;
  #hasMailbox;
  /** @type {number | undefined} When the first fetch was sent. */
  #beganAt;
  /** @type {WeakMap<MessageFragment, {at: number, tries: number}>} When each pending fragment is next to be sent. */
  #timers = new WeakMap();
  /** @type {object | undefined} The relay that the other page's last note came from. */
  #peerRelay;
  #heardAt = performance.now();
  #noteDue = 0;
  /** When the token bucket is full again. */
  #fullAt = 0;
  #fetch = { at: -Infinity, attempt: 0, copy: 0, isAnswered: false };
  #progress = { next: 0, at: 0 };
  #hasCollected = false;
  #isStopped = false;
  #work = Promise.resolve();

  /**
   * @param {import("../credential.js").Credential} credential
   * @param {import("../state.js").State} state
   * @param {Hooks} hooks
   */
  constructor(credential, state, hooks) {
    this.#state = state;
    this.#seal = new Seal(credential);
    this.#hooks = hooks;
    this.#hasMailbox = hasMailbox(credential);
    this.outgoing = new Outgoing(state, hooks.acked);
    this.#incoming = new Incoming(state, hooks.deliver);
  }

  /** Whether this party's goodbye is safe, and it has every message that the other can have been told is safe. */
  get isSettled() {
    const { hasHungUp, hasPeerHungUp, pending, written } = this.#state.saved;
    const isSafe = pending.length === 0 || this.outgoing.storedThrough === written;
    // The goodbye may be from a state that does not know what an earlier one has stored.
    const hasLooked = this.#fetch.isAnswered || !this.#hasMailbox;
    return hasHungUp && isSafe && (hasPeerHungUp ? hasLooked && !this.#incoming.isBehind : this.#hasCollected);
  }

  /** Sends again at once, since what went by another relay, or to one, may be lost. */
  retry() {
    this.#noteDue = 0;
    for (const fragment of this.outgoing.pending) Object.assign(this.#timers.get(fragment) ?? {}, { at: 0 });
  }

  /** Sends what is due. Call it often while there is a socket. */
  tick() {
    const now = performance.now();
    const isAway = now - this.#heardAt > 2.5 * HEARTBEAT_MS;
    if (isAway) this.#peerRelay = undefined;
    this.#incoming.deliver();
    this.#beganAt ??= now;
    if (!this.#hasMailbox || now - this.#beganAt > WAIT_FOR_MAILBOX_MS) this.#endCheck();
    if (this.#state.saved.isChecked) this.#tickFragments(now, isAway);
    if (now >= this.#noteDue) this.#note(this.#peerRelay);
    if (now >= this.#fetch.at + this.#fetchInterval(now, isAway)) {
      const { attempt, copy } = this.#fetch;
      this.#hooks.send({ type: "fetch", attempt: attempt % 256, copy: copy % 256, from: this.#incoming.next });
      Object.assign(this.#fetch, { at: now, attempt: attempt + 1 });
    }
  }

  /**
   * Takes a relay's message. They are handled in order, though opening a seal takes time.
   * @param {any} message
   */
  handle(message) {
    this.#work = this.#work.then(() => this.#handle(message)).catch((error) => this.#hooks.trouble(String(error)));
  }

  /** Sends a last receipt, and takes nothing more. */
  stop() {
    this.#isStopped = true;
    return this.#note(undefined);
  }

  #endCheck() {
    if (!this.#state.saved.isChecked) this.#state.save({ isChecked: true });
  }

  /** @param {number} now @param {boolean} isAway */
  #tickFragments(now, isAway) {
    for (const fragment of this.outgoing.pending) {
      if (this.#fullAt > now + BURST_MS) return;
      const timer = this.#timers.get(fragment);
      if (timer && now < timer.at) continue;
      if (!timer || !isAway) this.#note(this.#peerRelay, fragment);
      const tries = timer?.tries ?? 0;
      // A page that has not yet heard the other may have an earlier state, which is still in the call. The other page's
      // answer would say so, and is worth waiting for: the first state to store anything shuts the others out.
      const isPut = (isAway || (timer && this.#state.saved.peerId)) && this.outgoing.needsStoring(fragment);
      if (isPut) this.#put(fragment, tries);
      this.#timers.set(fragment, { at: now + (isPut ? RETRY_MS : OVERDUE_MS), tries: tries + (isPut ? 1 : 0) });
    }
  }

  /** @param {number} now @param {boolean} isAway */
  #fetchInterval(now, isAway) {
    const next = this.#incoming.next;
    if (next !== this.#progress.next || !this.#incoming.isBehind) this.#progress = { next, at: now };
    const isStuck = now - this.#progress.at > OVERDUE_MS;
    if (isStuck || this.outgoing.storedThrough > 0 || !this.#state.saved.isChecked) return OVERDUE_MS;
    return isAway || !this.#fetch.isAnswered || this.#fetch.at < 0 ? RETRY_MS : Infinity;
  }

  /** @param {object | undefined} to @param {MessageFragment} [fragment] */
  async #note(to, fragment) {
    const { saved } = this.#state;
    const note = { ...saved, peerId: saved.hasPeerLostState ? NOBODY : saved.peerId, number: fragment?.number ?? 0 };
    this.#charge(fragment);
    this.#noteDue = performance.now() + HEARTBEAT_MS;
    const body = await this.#seal.close(0, writeNote(note, fromBase64(fragment?.plain ?? "")));
    this.#hooks.send({ type: "note", to, body });
  }

  /** @param {MessageFragment} fragment @param {number} attempt */
  async #put(fragment, attempt) {
    this.#charge(fragment);
    const [state, body] = [this.#state.saved.id, await this.#sealed(fragment)];
    this.#hooks.send({ type: "put", attempt: attempt % 256, state, number: this.#slotOf(fragment), body });
  }

  /** @param {MessageFragment} fragment */
  #slotOf({ number }) {
    return slotOf(this.#state.saved.id, number);
  }

  /** @param {MessageFragment} fragment */
  #sealed(fragment) {
    return this.#seal.close(this.#slotOf(fragment), fromBase64(fragment.plain), fromBase64(fragment.nonce));
  }

  /** @param {MessageFragment} [fragment] */
  #charge(fragment) {
    const bytes = Math.max(fragment?.plain.length ?? 0, LEAST_CHARGE);
    this.#fullAt = Math.max(this.#fullAt, performance.now()) + bytes / BYTES_PER_MS;
  }

  /** @param {any} message */
  async #handle(message) {
    const pending = this.outgoing.pending.find((fragment) => this.#slotOf(fragment) === message.number);
    if (message.type === "note") {
      const plain = await this.#seal.open(0, message.body);
      if (plain) this.#onNote(message.from, ...readNote(plain));
    } else if (message.type === "letter") {
      const plain = await this.#seal.open(message.number, message.body);
      // One of the store's copies may be damaged.
      if (!plain) this.#fetch.copy++;
      else this.#take(message.number, plain);
    } else if (message.type === "fetched") {
      this.#onFetched(message);
    } else if (message.type === "stored" && pending) {
      const sealed = fromBase64(await this.#sealed(pending));
      const stamp = new DataView(sealed.buffer).getUint32(sealed.length - 4, true);
      if (stamp === message.stamp) this.outgoing.noteStored(pending.number);
    } else if (message.type === "rejected" && pending) {
      this.#hooks.trouble(message.reason);
    }
  }

  /** @param {object} from @param {import("./format.js").Note} note @param {import("../seal.js").Bytes} fragment */
  #onNote(from, note, fragment) {
    const { id, peerId, hasPeerLostState } = this.#state.saved;
    if (note.peerId && note.peerId !== id) return this.#hooks.stateLost();
    // The answer tells a party that has lost its state so.
    if (hasPeerLostState || (peerId && note.id !== peerId)) return void this.#note(from);
    if (!peerId) {
      this.#state.save({ peerId: note.id });
      // An earlier state may have stored fragments since the last fetch.
      this.#fetch.isAnswered = false;
    }
    const hasMoved = JSON.stringify(from) !== JSON.stringify(this.#peerRelay);
    this.#peerRelay = from;
    this.#heardAt = performance.now();
    this.#incoming.offered = Math.max(this.#incoming.offered, note.written);
    this.outgoing.acknowledge(note.cursor);
    if (note.number) this.#take(slotOf(note.id, note.number), fragment);
    if (hasMoved) this.retry();
  }

  /** @param {number} slot @param {import("../seal.js").Bytes} plain */
  #take(slot, plain) {
    if (this.#isStopped) return;
    this.#noteDue = 0;
    this.#incoming.take(slot, plain);
  }

  /**
   * A stored fragment is acknowledged only by a later read that finds no goodbye, and a party that hangs up reads
   * after it has stored its goodbye. So however the two race, no acknowledged message is left behind.
   * @param {{from: number, highest: number, own_highest: number, found: boolean, expired: boolean}} answer
   */
  #onFetched({ from, highest, own_highest, found, expired }) {
    const { id, hasHungUp, hasPeerHungUp, written } = this.#state.saved;
    if (own_highest && (writerOf(own_highest) !== id || numberOf(own_highest) > written)) return this.#hooks.stateLost();
    this.#endCheck();
    this.#incoming.stored = Math.max(this.#incoming.stored, highest);
    const { next } = this.#incoming;
    if (expired && from === next) this.#hooks.trouble("a message waited in the mailbox for too long, and is gone");
    Object.assign(this.#fetch, { isAnswered: true, attempt: Math.max(this.#fetch.attempt - 1, 0) });
    if (next > from && highest >= next) this.#fetch.at = -Infinity;

    const hasNoGoodbye = !hasPeerHungUp && (highest < next || (from === next && !found && !expired));
    const safe = Math.min(this.outgoing.storedThrough, numberOf(own_highest));
    // This party's own goodbye stays pending, so that it goes on reading until it has collected everything.
    if (hasNoGoodbye) this.outgoing.acknowledge(Math.min(safe, hasHungUp ? written - 1 : written));
    if (hasHungUp && safe === written && highest < next) this.#hasCollected = true;
  }
}
