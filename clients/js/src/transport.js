// What calls share, whoever carries their descriptions: a connection's way through the edges, and the sockets that tell of it.

import { learn, withEdges } from "./credential.js";
import { IS_FIREFOX } from "./description.js";
import { Expiry } from "./expiry.js";
import { Failover } from "./failover.js";
import { Interruptions } from "./interruptions.js";
import { Negotiation } from "./negotiation.js";
import { Networks } from "./networks.js";
import { Reach } from "./reach.js";
import { Received } from "./received.js";
import { Sockets } from "./sockets.js";

/** @typedef {import("./credential.js").Edge} Edge */
/** @typedef {import("./call.js").Route} Route */
/** @typedef {{isAdmitted: boolean, isExpired: boolean, refusal?: import("./call.js").Refusal}} Admission */

/** The pace of receipts, and of every timer. */
export const TICK_MS = 40;

/** How often a relay is asked for the call's status: while the page waits for news, and otherwise. */
const [EAGER_MS, STEADY_MS] = [80, 1000];

/** A DTLS handshake takes two round trips. After this long it has been retransmitted often enough. */
export const HANDSHAKE_MS = 6000;

/** A connection whose description has failed is kept for this long, so that a lasting fault does not replace it at every round trip. */
const LEAST_LIFE_MS = 1000;

/**
 * @typedef {object} Hooks
 * @property {(signal: import("./negotiation.js").Signal) => void} send Takes a description to the other party.
 * @property {(admission: Admission) => void} status What an edge says of the call.
 * @property {(event: "admitted" | "route", route: Route) => void} routed
 * @property {(...event: import("./interruptions.js").Interruption) => void} interruption
 * @property {(message: string) => void} trouble
 * @property {(message: string) => void} turnedAway
 * @property {(message: string) => void} unreachable No edge has been reached in time, or none can start the call.
 * @property {() => void} badToken
 * @property {(message: any) => void} [message] Any other than a status.
 * @property {(edges: Edge[]) => void} [learned] All the relays that have been added since the credential was minted.
 * @property {() => void} [opened] A socket has.
 * @property {() => void} [lost] One that had answered has gone.
 * @property {import("./sockets.js").Rivalry} [rivalry]
 */

export class Transport {
  /** @type {Route | undefined} */
  route;
  expiry;
  /** @type {Sockets} */
  sockets;
  /** @type {Negotiation} */
  negotiation;
  /** @type {Failover} */
  failover;
  peer;
  /** The credential as it was given, and with the relays that have been `learned` since. */
  #minted;
  #credential;
  #learned;
  #incarnation;
  #hooks;
  #reach;
  #received = new Received();
  #networks = new Networks();
  #interruptions = new Interruptions();
  /** When the connection was given, and since when its handshake has had all that it needs. */
  #beganAt = performance.now();
  #handshakeSince = Infinity;

  /**
   * @param {import("./credential.js").Credential} credential
   * @param {RTCPeerConnection} peer
   * @param {Hooks} hooks
   * @param {{id: string}} incarnation This load.
   * @param {Edge[]} learned By earlier loads.
   */
  constructor(credential, peer, hooks, incarnation = { id: "" }, learned = []) {
    this.peer = peer;
    this.#minted = credential;
    this.#credential = { ...credential, ...withEdges(credential, learned) };
    this.#learned = learned;
    this.#incarnation = incarnation;
    this.#hooks = hooks;
    this.expiry = new Expiry(credential);
    this.#reach = new Reach(credential.iceServers ?? [], {
      restart: () => {
        this.failover.usesTurn = true;
        this.failover.restart(this.failover.firstEdges(this.sockets.open));
      },
      trouble: hooks.trouble,
      unreachable: hooks.unreachable,
    });
    this.sockets = new Sockets(this.#credential, {
      choose: (edges) => this.failover.choose(edges),
      question: (edge) => this.#question(edge),
      message: (edge, message) => this.#onMessage(edge, message),
      report: () => this.#received.report,
      opened: () => hooks.opened?.(),
      lost: (edge) => {
        // The edge has died or is draining, and the socket is the first to say so.
        this.failover.noteFailure(edge, this.sockets.open);
        hooks.lost?.();
      },
      turnedAway: () => hooks.turnedAway("no edge takes this token's socket; join with a new one"),
      badToken: hooks.badToken,
      rivalry: hooks.rivalry,
    });
    [this.negotiation, this.failover] = this.#drive();
  }

  /** Goes on with another connection, at the same edge. @param {RTCPeerConnection} peer */
  replace(peer) {
    const [{ edge, usesTurn }, { twoWay }] = [this.failover, this.negotiation];
    [this.peer, this.#beganAt] = [peer, performance.now()];
    this.#reach.noteConnection(peer);
    this.#received.noteConnection();
    [this.negotiation, this.failover] = this.#drive();
    [this.failover.edge, this.failover.usesTurn, this.negotiation.twoWay] = [edge, usesTurn, twoWay];
  }

  /**
   * Whether the connection can carry no more media, and a new one could. Call it often.
   * One alert, or one stray packet of an earlier handshake, ends DTLS or stalls it for good, with ICE connected.
   * @param {boolean} isPeerThere The other party is known to be ready for a handshake.
   */
  isBeyondRepair(isPeerThere) {
    const [{ connectionState, iceConnectionState, signalingState }, now] = [this.peer, performance.now()];
    const hasPath = ["connected", "completed"].includes(iceConnectionState);
    const isReady = this.route && signalingState === "stable" && isPeerThere;
    if (!(hasPath && isReady && connectionState === "connecting")) this.#handshakeSince = now;
    const isStalled = now - this.#handshakeSince > HANDSHAKE_MS;
    const isBroken = this.negotiation.isBroken && now - this.#beganAt > LEAST_LIFE_MS;
    return isBroken || (hasPath && (connectionState === "failed" || isStalled || this.failover.isSpoilt));
  }

  /** Follows the device to each new network, until the `signal` is aborted. @param {AbortSignal} signal */
  followNetwork(signal) {
    globalThis.addEventListener?.("online", () => this.noteNewNetwork(), { signal });
  }

  noteNewNetwork() {
    this.sockets.close();
    this.failover.restart();
  }

  /** @param {import("./arrivals.js").Arrivals} arrivals @param {any[]} stats @param {number} [lateAudio] @param {number} [uncountedAudio] See `Received`. */
  review(arrivals, stats, lateAudio = 0, uncountedAudio = 0) {
    this.failover.review(arrivals, stats, this.sockets.open, this.sockets.waitedMs(this.failover.edge));
    if (this.#networks.review(this.peer)) this.failover.restart();
    this.negotiation.review();
    this.negotiation.reviewLoss(stats);
    this.#received.read(stats);
    Object.assign(this.#received, { lateAudio, uncountedAudio });
    this.#reach.review(this.peer, stats, { hasBegun: this.negotiation.current.remote !== null, restarts: this.failover.restarts });
    const isDown = this.route !== undefined && this.peer.connectionState !== "connected";
    for (const event of this.#interruptions.eventsOf(arrivals, isDown)) this.#hooks.interruption(...event);
  }

  /** @returns {[Negotiation, Failover]} */
  #drive() {
    const { send, trouble } = this.#hooks;
    this.peer.addEventListener("signalingstatechange", () => this.#received.noteDescription());
    const candidates = () => this.failover.candidates(this.sockets.open);
    const negotiation = new Negotiation(this.peer, this.#credential, this.#incarnation, { send, candidates, trouble });
    return [negotiation, new Failover(this.peer, this.#credential, negotiation)];
  }

  /** @type {import("./sockets.js").Hooks["question"]} */
  #question(edge) {
    const { edge: own, isInDoubt, isBlind } = this.failover;
    const awaitsNews = !this.route || (edge === own && (edge.name !== this.route.edge || isInDoubt || isBlind));
    const standBy = IS_FIREFOX && edge !== own && !this.sockets.onlyCollects;
    return { everyMs: awaitsNews ? EAGER_MS : STEADY_MS, standBy, ice: this.negotiation.ownIce, turnName: this.#minted.iceServers?.[0]?.username };
  }

  /** @param {Edge} edge @param {any} message */
  #onMessage(edge, message) {
    if (message.type === "status") this.#onStatus(edge, message);
    else if (message.type !== "turn_login") this.#hooks.message?.(message);
    else if (this.peer.signalingState !== "closed") this.#reach.renew(this.peer, message);
  }

  /** @param {Edge} edge @param {any} status */
  #onStatus(edge, { is_admitted: isAdmitted, is_heard: isHeard, is_expired, is_cut_off: isCutOff, move_to: moveTo, refusal, route, new_edges }) {
    this.#reach.noteStatus(isCutOff && !isAdmitted && !this.route);
    if (new_edges) {
      this.#learned = learn(this.#learned, new_edges);
      Object.assign(this.#credential, withEdges(this.#minted, this.#learned));
      this.#hooks.learned?.(this.#learned);
    }
    const isExpired = is_expired && !isAdmitted;
    this.expiry.note(edge, isExpired);
    if (isCutOff || (isExpired && !this.expiry.isAgreed)) this.sockets.avoid(edge);
    const { reason, retry_after_ms: retryAfterMs, age_ms: ageMs } = refusal ?? {};
    this.#hooks.status({ isAdmitted, isExpired, refusal: reason && { reason, retryAfterMs, ...(ageMs && { ageMs }) } });
    if (this.peer.signalingState === "closed") return;
    const room = moveTo && this.#credential.edges.find(({ id }) => id.site === moveTo.site && id.index === moveTo.index);
    if (room) this.failover.moveOn(edge, room);
    if (isCutOff) this.failover.noteFailure(edge, this.sockets.open);
    else this.failover.noteAnswer(edge, { isAdmitted, isHeard, isEdge: Boolean(route) });
    if (!route) return;
    if (edge !== this.failover.edge) return this.failover.rejoin(edge);
    if (JSON.stringify(route) !== JSON.stringify(this.route)) this.#hooks.routed(this.route ? "route" : "admitted", (this.route = route));
  }
}
