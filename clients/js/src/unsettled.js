// The stored list of rooms' calls that this device has yet to end settled.
//
// Only a call's own credential can collect its mail, and the backend drops that as soon as either person leaves.

import { hasStoredMail, isVoid, userOf } from "./credential.js";
import { MEMORY } from "./memory.js";
import { PREFIX } from "./storage.js";

/** @typedef {import("./room.js").Entry} Entry */
/** @typedef {import("./storage.js").StateStorage} StateStorage */

/**
 * @typedef {object} Notes
 * @property {number} [missingSince] Since when no room has had the entry, in ms since 1970. That is 0 if a room has hung the call up.
 * @property {string[]} [loads] The names of this device's last loads in the call.
 */

/** @typedef {Entry & Notes} Kept */

/**
 * Each entry has a key of its own below this one, since tabs that write one key at the same moment lose each other's changes.
 * Only a storage that can't list its keys has their names here.
 */
const INDEX = "meshline/unsettled";

/** Names one party of one call. @param {Entry} entry */
export const keyOf = ({ credential }) => `${credential.call}/${credential.party}`;

export class Unsettled {
  #states;
  /** An entry is in the first of these that had room for it. */
  #places;
  /** @type {Map<string, Kept>} Those for which none had. */
  #unwritten = new Map();

  /**
   * @param {StateStorage} list Where the list is kept. Other tabs, and other users, may share it.
   * @param {StateStorage} states Where this room keeps its calls' state.
   */
  constructor(list, states) {
    this.#states = states;
    this.#places = [...new Set([list, states])];
  }

  /** Whether any entry names a user. */
  get hasUsers() {
    return this.#all.some((it) => userOf(it.credential) !== undefined && !isVoid(it.credential));
  }

  /**
   * The entries whose tokens name this `user`, and those that name nobody and have run with this storage.
   * Other entries are removed once no relay takes their tokens.
   * @param {string | undefined} user
   */
  of(user) {
    return this.#all.filter((it) => {
      const owner = userOf(it.credential);
      const isOwn = owner === undefined ? Boolean(this.#states.getItem(PREFIX + keyOf(it))) : owner === user;
      if (!isOwn && isVoid(it.credential)) this.drop(keyOf(it));
      return isOwn;
    });
  }

  /** @param {string} key @returns {Kept | undefined} */
  get(key) {
    return this.#unwritten.get(key) ?? this.#places.map((place) => read(place, `${INDEX}/${key}`)).find((it) => it?.credential);
  }

  /** Adds an entry, or changes it. Says whether it outlasts a restart. @param {Entry} entry @param {Notes} notes */
  keep({ peer, credential }, notes) {
    if (!hasStoredMail(credential)) return false;
    const key = keyOf({ peer, credential });
    const kept = { ...this.get(key), peer, credential, ...notes };
    this.#unwritten.set(key, kept);
    const place = this.#places.find((it) => write(it, `${INDEX}/${key}`, kept) && index(it, key, true));
    if (place) this.#unwritten.delete(key);
    return place !== undefined && place !== MEMORY;
  }

  /** @param {string} key */
  drop(key) {
    this.#unwritten.delete(key);
    for (const place of this.#places) index(place, key, false), write(place, `${INDEX}/${key}`, undefined);
  }

  get #all() {
    const keys = new Set([...this.#places.flatMap(keysIn), ...this.#unwritten.keys()]);
    return [...keys].flatMap((key) => this.get(key) ?? []);
  }
}

/** @param {StateStorage} storage @returns {string[]} */
function keysIn(storage) {
  if (!storage.key) return [read(storage, INDEX) ?? []].flat();
  const names = Array.from({ length: storage.length ?? 0 }, (_, place) => storage.key?.(place) ?? "");
  return names.filter((it) => it.startsWith(`${INDEX}/`)).map((it) => it.slice(INDEX.length + 1));
}

/** Says whether that has succeeded. @param {StateStorage} storage @param {string} key @param {boolean} isThere */
function index(storage, key, isThere) {
  return Boolean(storage.key) || write(storage, INDEX, [...keysIn(storage).filter((it) => it !== key), ...(isThere ? [key] : [])]);
}

/** @param {StateStorage} storage @param {string} name */
export function read(storage, name) {
  try {
    return JSON.parse(storage.getItem(name) || "null");
  } catch {
    return null;
  }
}

/** Says whether there was room. @param {StateStorage} storage @param {string} name @param {object | undefined} value Without one, the key is removed. */
export function write(storage, name, value) {
  try {
    if (value) storage.setItem(name, JSON.stringify(value));
    else if (storage.removeItem) storage.removeItem(name);
    else if (storage.getItem(name)) storage.setItem(name, "");
    return true;
  } catch {
    return false;
  }
}
