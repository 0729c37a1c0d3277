// Keeps the party connected to some edge.
//
// libwebrtc is moved by its standby, so there the page only keeps it supplied with candidates. Firefox can't be
// moved from outside, so there the page restarts ICE. Either needs a restart on a new network.

import { candidatesOf, edgeAt } from "./credential.js";
import { IS_FIREFOX } from "./description.js";

/** @typedef {import("./credential.js").Edge} Edge */

/** Edges move a libwebrtc party within a second, so after longer the fault is at this end. */
const MOVED_WITHIN_MS = 1200;

/** Time for a restart to take effect, before the next is tried. */
const RESTART_MS = 2000;

/** libwebrtc gives up a candidate after 15 s, and it is offered again this soon after. */
const RENEW_MS = 2000;

/** Each renewal makes the remote description longer. A restart clears it. */
const MOST_RENEWALS = 200;

export class Failover {
  /** @type {Edge | undefined} Where the party's media goes. */
  edge;
  #peer;
  #credential;
  #negotiation;
  #restartedAt = -Infinity;
  #renewedAt = 0;
  #renewals = 0;
  /** ICE has been restarted in this silence, which may only mean that the other party has stopped sending. */
  #hasTried = false;

  /**
   * @param {RTCPeerConnection} peer
   * @param {import("./credential.js").Credential} credential
   * @param {import("./negotiation.js").Negotiation} negotiation
   */
  constructor(peer, credential, negotiation) {
    this.#peer = peer;
    this.#credential = credential;
    this.#negotiation = negotiation;
  }

  /**
   * The candidates for a description from the other party: those of one site that is known to be up. A browser
   * takes whichever answers first, so given all of them it may begin away from home. Renewal adds the rest.
   * @param {Edge[]} open The edges that have a socket, best first.
   */
  candidates([first]) {
    const edges = this.#credential.edges.filter((edge) => !first || edge.id.site === first.id.site);
    return candidatesOf(this.#credential, edges);
  }

  /**
   * Which edges need a socket: the party's own, for the route. One that moves itself also needs those that it
   * would move to, so that they hold its ticket.
   * @param {Edge[]} edges Those that seem to be up, best first.
   */
  choose(edges) {
    const first = edges.find((edge) => edge === this.edge) ?? edges[0];
    const other = (/** @type {boolean} */ isSibling) =>
      edges.find((edge) => edge !== first && (edge.id.site === first.id.site) === isSibling);
    return [first, ...(IS_FIREFOX ? [other(true), other(false)] : [])].filter((edge) => edge !== undefined);
  }

  /**
   * @param {import("./arrivals.js").Arrivals} arrivals
   * @param {any[]} stats
   * @param {Edge[]} standbys The edges that have a socket.
   */
  review(arrivals, stats, standbys) {
    const byId = new Map(stats.map((it) => [it.id, it]));
    const pairs = stats.filter((it) => it.type === "candidate-pair");
    const edgeOf = (/** @type {any} */ pair) => {
      const remote = byId.get(pair?.remoteCandidateId);
      return remote?.address ? edgeAt(this.#credential, remote.address, remote.port) : undefined;
    };
    const selected = byId.get(stats.find((it) => it.type === "transport")?.selectedCandidatePairId);
    const pair = selected ?? pairs.find((it) => it.selected);
    this.edge = edgeOf(pair) ?? this.edge;

    const isSilent = arrivals.hasStopped && (IS_FIREFOX || arrivals.silenceMs > MOVED_WITHIN_MS);
    const isBroken = ["disconnected", "failed"].includes(this.#peer.iceConnectionState);
    this.#hasTried &&= isSilent;
    if (isSilent && !this.#hasTried) this.#hasTried = this.leave(standbys);
    else if (isBroken && !this.#isRestarting) this.restart();
    else if (this.edge && !IS_FIREFOX) this.#renew(pairs.filter((it) => it.state !== "failed").map(edgeOf));
  }

  /**
   * Gives up the edge, if the stack needs telling. Says whether ICE was restarted.
   * @param {Edge[]} standbys
   */
  leave(standbys) {
    if (this.#isRestarting) return false;
    const others = standbys.filter((edge) => edge !== this.edge);
    this.restart(IS_FIREFOX && others.length > 0 ? others : undefined);
    return true;
  }

  /** @param {Edge[]} edges */
  restart(edges = this.#credential.edges) {
    this.#restartedAt = performance.now();
    this.#renewals = 0;
    this.#negotiation.restartAlone(candidatesOf(this.#credential, edges));
  }

  get #isRestarting() {
    return performance.now() - this.#restartedAt < RESTART_MS;
  }

  /** @param {(Edge | undefined)[]} checked The edges that the stack still checks. */
  #renew(checked) {
    if (performance.now() - Math.max(this.#renewedAt, this.#restartedAt) < RENEW_MS) return;
    this.#renewedAt = performance.now();
    if (this.#renewals > MOST_RENEWALS) return this.restart();
    const forgotten = this.#credential.edges.filter((edge) => !checked.includes(edge));
    for (const line of candidatesOf(this.#credential, forgotten)) {
      // Under its old foundation it would be taken for a repeat.
      const candidate = line.replace(" ", `r${++this.#renewals} `);
      this.#peer.addIceCandidate({ candidate, sdpMLineIndex: 0 }).catch(() => {});
    }
  }
}
