// Whether another tab of this browser is in the call as the same party. Its storage can't say, since a tab may close without a word.
//
// Each load that an edge has let in holds a shared Web Lock, which the browser releases when the page goes.

export class Presence {
  #name;
  #isHeld = false;
  #hasAsked = false;
  /** @type {boolean | undefined} */
  #isAlone;

  /** @param {import("./credential.js").Credential} credential */
  constructor({ call, party }) {
    this.#name = `meshline/${call}/${party}`;
  }

  /** Shows this load to other tabs. @param {AbortSignal} until */
  hold(until) {
    if (this.#isHeld || until.aborted) return;
    this.#isHeld = true;
    const ended = new Promise((resolve) => until.addEventListener("abort", resolve));
    // A sandboxed frame has no locks, and shares no storage either.
    globalThis.navigator?.locks?.request(this.#name, { mode: "shared" }, () => ended).catch(() => {});
  }

  /** Whether no tab held the lock when this was first called. It gives nothing until that is known. */
  isAlone() {
    const locks = globalThis.navigator?.locks;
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
