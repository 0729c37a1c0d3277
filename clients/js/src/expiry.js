// What the edges say of a token's expiry. One edge may only have a wrong clock, so its word alone ends no call.

/** @typedef {import("./credential.js").Edge} Edge */

/** A page that no edge has let in waits this long for a second edge. */
const PATIENCE_MS = 5000;

export class Expiry {
  /** An edge has let this load in. */
  wasLetIn = false;
  /** @type {Set<Edge>} Those that have found the token expired, since one last did not. */
  #edges = new Set();
  #enough;
  #since = Infinity;

  /** @param {import("./credential.js").Credential} credential */
  constructor(credential) {
    this.#enough = Math.min(2, credential.edges.filter((edge) => edge.web).length);
  }

  get isAgreed() {
    return this.#edges.size >= this.#enough;
  }

  /** Whether there is no more to wait for. */
  get isFinal() {
    return this.isAgreed || (!this.wasLetIn && performance.now() - this.#since > PATIENCE_MS);
  }

  /** @param {Edge} edge @param {boolean} isExpired */
  note(edge, isExpired) {
    this.wasLetIn ||= !isExpired;
    if (!isExpired) return this.#edges.clear();
    this.#edges.add(edge);
    this.#since = Math.min(this.#since, performance.now());
  }
}
