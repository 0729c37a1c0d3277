// What the edges say of a token's expiry. One edge may only have a wrong clock, so its word alone ends no call.

import { OVERDUE_MS } from "./control/log.js";
import { hasMailbox } from "./credential.js";

/** @typedef {import("./credential.js").Edge} Edge */

/** A page that no edge has let in waits this long for a second edge, and for the mailbox. */
const PATIENCE_MS = 5000;

export class Expiry {
  /** An edge has let this load in. */
  wasLetIn = false;
  /** @type {boolean | undefined} Whether the party has been in the call before, and so may have mail to collect. */
  #hasJoined;
  /** @type {Set<Edge>} Those that have found the token expired, since one last did not. */
  #edges = new Set();
  #enough;
  #since = Infinity;
  #fetch = { dueAt: 0, attempt: 0 };

  /** @param {import("./credential.js").Credential} credential @param {import("./state.js").Saved} saved */
  constructor(credential, { wasAdmitted, writer }) {
    this.#enough = Math.min(2, credential.edges.filter((edge) => edge.web).length);
    if (wasAdmitted || writer || !hasMailbox(credential)) this.#hasJoined = wasAdmitted || writer !== "";
  }

  /** Whether the party may turn out not to have joined. It must then store nothing, and be handed nothing. */
  get isOutside() {
    return this.#edges.size > 0 && !this.wasLetIn && !this.#hasJoined;
  }

  get isAgreed() {
    return this.#edges.size >= this.#enough;
  }

  /** Whether there is no more to wait for. */
  get isFinal() {
    if (!this.wasLetIn && performance.now() - this.#since > PATIENCE_MS) return true;
    return this.isAgreed && (this.wasLetIn || this.#hasJoined !== undefined);
  }

  /** @param {Edge} edge @param {boolean} isExpired */
  note(edge, isExpired) {
    this.wasLetIn ||= !isExpired;
    if (!isExpired) return this.#edges.clear();
    this.#edges.add(edge);
    this.#since = Math.min(this.#since, performance.now());
  }

  /** Asks the mailbox whether the party has a record. @param {(message: object) => void} send */
  tick(send) {
    if (this.#hasJoined !== undefined || performance.now() < this.#fetch.dueAt) return;
    this.#fetch.dueAt = performance.now() + OVERDUE_MS;
    send({ type: "fetch", attempt: this.#fetch.attempt++ % 256, copy: 0, from: 2 ** 48 });
  }

  /** @param {any} message One that came while the page was outside. */
  handle({ type, own_highest }) {
    if (type === "fetched") this.#hasJoined = own_highest > 0;
  }
}
