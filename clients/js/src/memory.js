// Where a call's state is kept, unless the app names a storage.

/** @type {Map<string, string>} */
const memory = new Map();

/** @type {string[] | undefined} Its keys, until one is added or removed. Each `join` goes through them all. */
let keys;

/** @type {import("./storage.js").StateStorage} */
export const MEMORY = {
  getItem: (key) => memory.get(key) ?? null,
  setItem(key, value) {
    if (!memory.has(key)) keys = undefined;
    memory.set(key, value);
  },
  removeItem: (key) => void (memory.delete(key) && (keys = undefined)),
  key: (place) => (keys ??= [...memory.keys()])[place] ?? null,
  get length() {
    return memory.size;
  },
};

/**
 * Where a room keeps the credentials of its unsettled calls. That outlives the tab if the browser allows it.
 * @returns {import("./storage.js").StateStorage}
 */
export function lastingStorage() {
  try {
    return typeof globalThis.localStorage?.getItem === "function" ? localStorage : usualStorage();
  } catch {
    return usualStorage();
  }
}

/**
 * A page's `sessionStorage`. Elsewhere it is this process's memory, and an app that is started again counts as a new tab.
 * @returns {import("./storage.js").StateStorage}
 */
export const usualStorage = () => globalThis.sessionStorage ?? MEMORY;
