// Whether another tab of this browser is in the call as the same party. Its storage can't say, since a tab may close without a word.
//
// Each load that an edge has let in holds a shared Web Lock, which the browser releases when the page goes.
// Locks say nothing of another browser, to which an app may copy a storage of its own. So such a storage names its browser.

const BROWSER_KEY = "meshline/browser";

/** @type {Map<string, object>} This page's own calls that have not ended, by the names of their locks. A phone has no locks. */
export const running = new Map();

/** @param {import("./credential.js").Credential} credential */
const lockOf = ({ call, party }) => `meshline/${call}/${party}`;

/** Whether this page, or another tab of its browser, is in the call as that party. @param {import("./credential.js").Credential} credential */
export async function isRunning(credential) {
  const locks = await globalThis.navigator?.locks?.query().catch(() => undefined);
  return running.has(lockOf(credential)) || (locks?.held ?? []).some(({ name }) => name === lockOf(credential));
}

/** A random name for this browser, if `storage` may leave it. @param {import("./storage.js").StateStorage} storage */
function nameBrowser(storage) {
  try {
    if (storage === localStorage || storage === globalThis.sessionStorage) return "";
    const name = localStorage.getItem(BROWSER_KEY) ?? crypto.randomUUID();
    localStorage.setItem(BROWSER_KEY, name);
    return name;
  } catch {
    return "";
  }
}

export class Presence {
  browser;
  #isElsewhere;
  #name;
  #isHeld = false;
  #hasAsked = false;
  /** @type {boolean | undefined} */
  #isAlone;

  /**
   * @param {import("./credential.js").Credential} credential
   * @param {import("./storage.js").StateStorage} storage
   * @param {string} lastBrowser The one that the stored state names.
   * @param {AbortSignal} ended
   */
  constructor(credential, storage, lastBrowser, ended) {
    this.browser = nameBrowser(storage);
    this.#isElsewhere = lastBrowser !== "" && lastBrowser !== this.browser;
    this.#name = lockOf(credential);
    running.set(this.#name, this);
    ended.addEventListener("abort", () => running.get(this.#name) === this && running.delete(this.#name));
  }

  /** Shows this load to other tabs. @param {AbortSignal} until */
  hold(until) {
    if (this.#isHeld || until.aborted) return;
    this.#isHeld = true;
    const ended = new Promise((resolve) => until.addEventListener("abort", resolve));
    // A sandboxed frame has no locks, and shares no storage either.
    globalThis.navigator?.locks?.request(this.#name, { mode: "shared" }, () => ended).catch(() => {});
  }

  /** Whether this page has locks. Without them, it takes itself to be alone. */
  get canTell() {
    return globalThis.navigator?.locks !== undefined;
  }

  /** Whether no tab held the lock when this was first called. It gives nothing until that is known. */
  isAlone() {
    const locks = globalThis.navigator?.locks;
    if (this.#isElsewhere) return false;
    if (!locks) return true;
    if (!this.#hasAsked) {
      this.#hasAsked = true;
      locks.query().then(
        ({ held = [] }) => (this.#isAlone = !held.some(({ name }) => name === this.#name)),
        () => (this.#isAlone = true),
      );
    }
    return this.#isAlone;
  }
}
