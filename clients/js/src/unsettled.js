// The stored list of rooms' calls that this device has yet to end settled.
//
// Only a call's own credential can collect its mail, and the backend drops that as soon as either person leaves.

import { hasStoredMail, isVoid, userOf } from "./credential.js";
import { PREFIX } from "./storage.js";

/** @typedef {import("./room.js").Entry} Entry */
/** @typedef {import("./storage.js").StateStorage} StateStorage */

/**
 * An entry, and since when no room has had it, in ms since 1970. That is 0 if a room has hung the call up.
 * @typedef {Entry & {missingSince?: number}} Kept
 */

/**
 * Each entry has a key of its own below this one, since tabs that write one key at the same moment lose each other's changes.
 * Only a storage that can't list its keys has their names here.
 */
const INDEX = "meshline/unsettled";

/** Names one party of one call. @param {Entry} entry */
export const keyOf = ({ credential }) => `${credential.call}/${credential.party}`;

export class Unsettled {
  #list;
  #states;
  /** @type {Map<string, Kept>} Those for which the storage was too full. */
  #unwritten = new Map();

  /**
   * @param {StateStorage} list Where the list is kept. Other tabs, and other users, may share it.
   * @param {StateStorage} states Where this room keeps its calls' state.
   */
  constructor(list, states) {
    this.#list = list;
    this.#states = states;
  }

  /**
   * The entries whose messages are for this `user`. If the tokens don't tell, they are those that have run with this storage.
   * Other users' entries are removed once no relay takes their tokens.
   * @param {string | undefined} user
   */
  of(user) {
    return this.#keys.flatMap((key) => this.get(key) ?? []).filter((it) => {
      const owner = userOf(it.credential);
      const isOwn = user !== undefined && owner !== undefined ? owner === user : Boolean(this.#states.getItem(PREFIX + keyOf(it)));
      if (!isOwn && isVoid(it.credential)) this.drop(keyOf(it));
      return isOwn;
    });
  }

  /** @param {string} key @returns {Kept | undefined} */
  get(key) {
    const kept = this.#unwritten.get(key) ?? this.#read(`${INDEX}/${key}`);
    return kept?.credential ? kept : undefined;
  }

  /** Adds an entry, or replaces it. @param {Entry} entry @param {number} [missingSince] */
  keep({ peer, credential }, missingSince) {
    if (!hasStoredMail(credential)) return;
    const [key, kept] = [keyOf({ peer, credential }), { peer, credential, missingSince }];
    this.#unwritten.set(key, kept);
    if (this.#write(`${INDEX}/${key}`, kept) && this.#writeIndex(this.#keys)) this.#unwritten.delete(key);
  }

  /** @param {string} key */
  drop(key) {
    this.#unwritten.delete(key);
    this.#writeIndex(this.#keys.filter((it) => it !== key));
    this.#write(`${INDEX}/${key}`, undefined);
  }

  /** @returns {string[]} */
  get #keys() {
    const list = this.#list;
    const names = Array.from({ length: list.length ?? 0 }, (_, place) => list.key?.(place) ?? "");
    const stored = names.filter((it) => it.startsWith(`${INDEX}/`)).map((it) => it.slice(INDEX.length + 1));
    return [...new Set([...stored, ...[this.#read(INDEX) ?? []].flat(), ...this.#unwritten.keys()])];
  }

  /** @param {string[]} keys */
  #writeIndex(keys) {
    return Boolean(this.#list.key) || this.#write(INDEX, keys);
  }

  /** @param {string} name */
  #read(name) {
    try {
      return JSON.parse(this.#list.getItem(name) || "null");
    } catch {
      return null;
    }
  }

  /** Says whether the storage had room. @param {string} name @param {object | undefined} value Without one, the key is removed. */
  #write(name, value) {
    try {
      if (value) this.#list.setItem(name, JSON.stringify(value));
      else if (this.#list.removeItem) this.#list.removeItem(name);
      else if (this.#list.getItem(name)) this.#list.setItem(name, "");
      return true;
    } catch {
      return false;
    }
  }
}
