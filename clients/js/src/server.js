// A page's call with a server that is behind a sidecar. A server can't read what pages say to each other, so the app
// carries the descriptions, and there are no messages.

import { watchArrivals } from "./arrivals.js";
import { learn, withEdges } from "./credential.js";
import { IS_FIREFOX } from "./description.js";
import { Expiry } from "./expiry.js";
import { Failover } from "./failover.js";
import { Negotiation } from "./negotiation.js";
import { Sockets } from "./sockets.js";

/** @typedef {import("./credential.js").Edge} Edge */
/** @typedef {{type: "offer" | "answer", sdp: string}} Description */
/** @typedef {Pick<import("./call.js").Events, "admitted" | "route" | "refused" | "error">} ServerEvents */

/** The pace of the sockets' timers. */
const TICK_MS = 40;

/** How often a relay is asked for the call's status: while the page waits for news, and otherwise. */
const [EAGER_MS, STEADY_MS] = [80, 1000];

/** Between pages, an offer may fix the DTLS roles. A server expects the choice (RFC 5763). @param {Description} description */
const asStandard = ({ type, sdp }) => ({
  type,
  sdp: type === "offer" ? sdp.replaceAll("a=setup:active", "a=setup:actpass") : sdp,
});

export class ServerCall {
  /** @type {import("./call.js").Route | undefined} The way that this party's media takes, once the call is admitted. */
  route;
  #events = new EventTarget();
  #peer;
  #minted;
  #credential;
  /** @type {Edge[]} The relays that have been added since it was minted. */
  #learned = [];
  #expiry;
  #sockets;
  /** @type {Negotiation} */
  #negotiation;
  /** @type {Failover} */
  #failover;

  /**
   * @param {import("./credential.js").Credential} credential
   * @param {RTCPeerConnection} peer
   * @param {(description: Description) => unknown} send
   */
  constructor(credential, peer, send) {
    if (!credential.ice) throw new TypeError("the credential has no `ice` part");
    const trouble = (/** @type {unknown} */ cause) => this.#emit("error", { message: String(cause) });
    this.#peer = peer;
    this.#minted = credential;
    this.#credential = { ...credential };
    this.#expiry = new Expiry(credential);
    this.#sockets = new Sockets(this.#credential, {
      choose: (edges) => this.#failover.choose(edges),
      question: (edge) => this.#question(edge),
      message: (edge, message) => message.type === "status" && this.#onStatus(edge, message),
      opened: () => {},
      lost: (edge) => void (edge === this.#failover.edge && IS_FIREFOX && this.#failover.leave(this.#sockets.open)),
      turnedAway: () => trouble("no edge takes this token's socket; join with a new one"),
      badToken: () => void (this.route || this.#refuse({ reason: "credential", retryAfterMs: 0 })),
    });
    this.#negotiation = new Negotiation(peer, this.#credential, { id: "" }, {
      send: ({ type, sdp }) => void Promise.resolve(send(asStandard({ type, sdp }))).catch(trouble),
      candidates: () => this.#failover.candidates(this.#sockets.open),
      trouble,
    });
    this.#failover = new Failover(peer, this.#credential, this.#negotiation);
    this.#negotiation.meet("", { own: false, peer: false });
    this.#run();
  }

  /** Takes the server's answer, or an offer of its own. @param {Description} description */
  handle({ type, sdp }) {
    this.#negotiation.handle({ to: "", type, sdp });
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
    this.#sockets.sayHungUp();
    this.#peer.close();
  }

  /** Runs until the connection is closed. */
  async #run() {
    const timer = setInterval(() => this.#sockets.tick(), TICK_MS);
    this.#sockets.tick();
    await watchArrivals(
      () => this.#peer,
      undefined,
      (arrivals, stats) =>
        this.#failover.review(arrivals, stats, this.#sockets.open, this.#sockets.waitedMs(this.#failover.edge)),
    );
    clearInterval(timer);
    this.#sockets.close();
  }

  /** @param {Edge} edge */
  #question(edge) {
    const { edge: own, isInDoubt, isBlind } = this.#failover;
    const awaitsNews = !this.route || (edge === own && (edge.name !== this.route.edge || isInDoubt || isBlind));
    return { everyMs: awaitsNews ? EAGER_MS : STEADY_MS, standBy: IS_FIREFOX && edge !== own };
  }

  /** @param {Edge} edge @param {any} status */
  #onStatus(edge, { is_admitted, is_heard, is_expired, is_cut_off, refusal, route, new_edges }) {
    if (new_edges) {
      this.#learned = learn(this.#learned, new_edges);
      Object.assign(this.#credential, withEdges(this.#minted, this.#learned));
    }
    const isExpired = is_expired && !is_admitted;
    this.#expiry.note(edge, isExpired);
    if (is_cut_off || (isExpired && !this.#expiry.isAgreed)) this.#sockets.avoid(edge);
    // An admitted call tries again if a lone edge refuses it.
    if (refusal && (!this.route || refusal.reason === "denied")) {
      const { reason, retry_after_ms: retryAfterMs, age_ms: ageMs } = refusal;
      return this.#refuse({ reason, retryAfterMs, ...(ageMs && { ageMs }) });
    }
    if (!this.route && this.#expiry.isFinal) return this.#refuse({ reason: "expired", retryAfterMs: 0 });
    if (edge !== this.#failover.edge) return route && this.#failover.rejoin(edge);
    if (is_heard || this.#peer.getSenders().every(({ track }) => !track)) this.#failover.heardAt = performance.now();
    if (route && JSON.stringify(route) !== JSON.stringify(this.route)) {
      const name = this.route ? "route" : "admitted";
      this.#emit(name, (this.route = route));
    }
  }

  /** @param {import("./call.js").Refusal} refusal */
  #refuse(refusal) {
    this.#emit("refused", refusal);
    this.#peer.close();
  }

  /** @template {keyof ServerEvents} Name @param {Name} name @param {ServerEvents[Name]} detail */
  #emit(name, detail) {
    if (this.#peer.signalingState !== "closed") this.#events.dispatchEvent(new CustomEvent(name, { detail }));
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
