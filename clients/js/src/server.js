// A page's call with a server that is behind a sidecar. A server can't read what pages say to each other, so the app
// carries the descriptions, and there are no messages.

import { watchArrivals } from "./arrivals.js";
import { TICK_MS, Transport } from "./transport.js";

/** @typedef {{type: "offer" | "answer", sdp: string}} Description */
/** @typedef {Pick<import("./call.js").Events, "admitted" | "route" | "refused" | "error">} ServerEvents */

/** A description that the app has failed to carry is given to it again after the first of these, and then ever more slowly. */
const [RETRY_MS, LONGEST_RETRY_MS] = [1000, 30_000];

/** Between pages, an offer may fix the DTLS roles. A server expects the choice (RFC 5763). @param {Description} description */
const asStandard = ({ type, sdp }) => ({
  type,
  sdp: type === "offer" ? sdp.replaceAll("a=setup:active", "a=setup:actpass") : sdp,
});

export class ServerCall {
  /** @type {import("./call.js").Route | undefined} The way that this party's media takes, once the call is admitted. */
  route;
  #events = new EventTarget();
  #transport;
  #send;
  /** @type {Description | undefined} This page's last description, until it is answered. */
  #latest;

  /**
   * @param {import("./credential.js").Credential} credential
   * @param {RTCPeerConnection} peer
   * @param {(description: Description) => unknown} send
   */
  constructor(credential, peer, send) {
    if (!credential.ice) throw new TypeError("the credential has no `ice` part");
    const trouble = (/** @type {string} */ message) => this.#emit("error", { message });
    this.#send = send;
    this.#transport = new Transport(credential, peer, {
      send: (signal) => void this.#carry((this.#latest = asStandard(signal))),
      status: (admission) => this.#onStatus(admission),
      routed: (name, route) => this.#emit(name, (this.route = route)),
      trouble,
      turnedAway: trouble,
      badToken: () => void (this.route || this.#refuse({ reason: "credential", retryAfterMs: 0 })),
    });
    this.#transport.negotiation.meet("", { own: false, peer: false });
    this.#run();
  }

  /** Takes the server's answer, or an offer of its own. @param {Description} description */
  handle({ type, sdp }) {
    if (type === "answer") this.#latest = undefined;
    this.#transport.negotiation.handle({ to: "", type, sdp });
  }

  /**
   * Listens for an event. Returns a function that stops listening.
   * @template {keyof ServerEvents} Name
   * @param {Name} name
   * @param {(event: ServerEvents[Name]) => void} listener
   */
  on(name, listener) {
    const handle = (/** @type {Event} */ event) => listener(/** @type {CustomEvent} */ (event).detail);
    this.#events.addEventListener(name, handle);
    return () => this.#events.removeEventListener(name, handle);
  }

  /** Closes the peer connection. */
  hangUp() {
    this.#transport.sockets.sayHungUp();
    this.#transport.peer.close();
  }

  /** Runs until the connection is closed. */
  async #run() {
    const [{ peer, sockets }, closed] = [this.#transport, new AbortController()];
    const timer = setInterval(() => sockets.tick(), TICK_MS);
    sockets.tick();
    this.#transport.followNetwork(closed.signal);
    await watchArrivals(
      () => peer,
      undefined,
      (arrivals, stats) => this.#transport.review(arrivals, stats),
    );
    closed.abort();
    clearInterval(timer);
    sockets.close();
  }

  /** Neither side can negotiate until this has arrived. @param {Description} description */
  async #carry(description) {
    const isNeeded = () => description === this.#latest && this.#transport.peer.signalingState !== "closed";
    for (let pauseMs = RETRY_MS; isNeeded(); pauseMs = Math.min(2 * pauseMs, LONGEST_RETRY_MS)) {
      try {
        return void (await this.#send(description));
      } catch (cause) {
        this.#emit("error", { message: String(cause) });
        await new Promise((resolve) => setTimeout(resolve, pauseMs));
      }
    }
  }

  /** @param {import("./transport.js").Admission} admission */
  #onStatus({ refusal }) {
    // An admitted call tries again if a lone edge refuses it.
    if (refusal && (!this.route || refusal.reason === "denied")) this.#refuse(refusal);
    else if (!this.route && this.#transport.expiry.isFinal) this.#refuse({ reason: "expired", retryAfterMs: 0 });
  }

  /** @param {import("./call.js").Refusal} refusal */
  #refuse(refusal) {
    this.#emit("refused", refusal);
    this.#transport.peer.close();
  }

  /** @template {keyof ServerEvents} Name @param {Name} name @param {ServerEvents[Name]} detail */
  #emit(name, detail) {
    if (this.#transport.peer.signalingState !== "closed") this.#events.dispatchEvent(new CustomEvent(name, { detail }));
  }
}

/**
 * Joins a call whose other party is a server with a sidecar. Party A makes the first offer.
 *
 * @param {import("./credential.js").Credential} credential
 * @param {RTCPeerConnection} peerConnection A new one, with `bundlePolicy: "max-bundle"` and no ICE servers.
 * @param {(description: Description) => unknown} send Takes one of this page's descriptions to the server. Give the server's to `handle`.
 */
export const joinServer = (credential, peerConnection, send) => new ServerCall(credential, peerConnection, send);
