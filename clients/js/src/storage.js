// The package's keys in a page's storage, and the removal of calls that are over.
//
// A party's key is `meshline/2/CALL/PARTY`. Its other keys add a slash and the name of a load, or `RIVAL`.

/** @typedef {Pick<Storage, "getItem" | "setItem"> & Partial<Pick<Storage, "removeItem" | "key" | "length">>} StateStorage */

export const PREFIX = "meshline/2/";

/** Where a load that is held notes the name that it has yielded to. */
export const RIVAL = "rival";

/**
 * Removes all keys of the parties whose calls are over. A storage that can't list its keys is left alone.
 * @param {StateStorage} storage
 * @param {string} own The key of a party that stays in any case.
 * @param {(values: any[]) => boolean} isOver It is given what a party has under each of its keys.
 */
export function removeCalls(storage, own, isOver) {
  /** @type {Map<string, string[]>} */
  const parties = new Map();
  for (let place = 0; place < (storage.length ?? 0); place++) {
    const key = storage.key?.(place) ?? "";
    const party = key.replace(/\/[^/]{2,}$/, "");
    if (key.startsWith(PREFIX) && party !== own) parties.set(party, [...(parties.get(party) ?? []), key]);
  }
  for (const keys of parties.values()) {
    try {
      if (isOver(keys.map((key) => JSON.parse(storage.getItem(key) || "{}")))) keys.forEach((key) => storage.removeItem?.(key));
    } catch {
      // What can't be read is not known to be over.
    }
  }
}
