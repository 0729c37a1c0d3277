// What a party keeps through a reload. Each change is saved before anything is done about it.

import { STATE_IDS } from "./control/slot.js";

/** @typedef {Pick<Storage, "getItem" | "setItem">} StateStorage */

/**
 * One piece of a message that is not yet acknowledged.
 * @typedef {object} MessageFragment
 * @property {number} number
 * @property {string} plain In Base64: its kind, and then its part of the message.
 * @property {string} nonce Kept so that a repeat has the same bytes, as the mailbox demands.
 * @property {number} [seq] On the last fragment of one of the app's messages, that message's number.
 */

const fresh = () => ({
  /** Names this state, so that a party that has lost it is found out. */
  id: crypto.getRandomValues(new Uint32Array(1))[0] % STATE_IDS || 1,
  /** The mailbox has shown no earlier state of this party, or has been waited for long enough. */
  isChecked: false,
  /** The `id` of the state whose fragments `cursor` counts, or 0. */
  peerId: 0,
  /** The other party has had two states. Only the one in the mailbox is listened to, and only through the mailbox. */
  hasPeerLostState: false,
  /** How often the page has joined. */
  incarnation: 0,
  /** The last fragment that was written. */
  written: 0,
  /** @type {MessageFragment[]} */
  pending: [],
  /** The last fragment of the last message that was delivered here. */
  cursor: 0,
  /** Counts of the app's own messages. */
  sent: 0,
  acked: 0,
  received: 0,
  wasAdmitted: false,
  hasHungUp: false,
  hasPeerHungUp: false,
  /** @type {import("./call.js").Ending | null} Why the call is ending. */
  ending: null,
});

/** @typedef {ReturnType<typeof fresh>} Saved */

export class State {
  /** @type {Readonly<Saved>} */
  saved;
  #storage;
  #key;

  /** @param {import("./credential.js").Credential} credential @param {StateStorage} storage */
  constructor({ call, party }, storage) {
    this.#storage = storage;
    this.#key = `meshline/${call}/${party}`;
    this.saved = JSON.parse(storage.getItem(this.#key) ?? "null") ?? fresh();
    this.save({ incarnation: this.saved.incarnation + 1 });
  }

  /**
   * Throws, and changes nothing, if the storage is full.
   * @param {Partial<Saved>} changes
   */
  save(changes) {
    const next = { ...this.saved, ...changes };
    this.#storage.setItem(this.#key, JSON.stringify(next));
    this.saved = next;
  }
}
