// Keeps the party connected to some edge.
//
// libwebrtc is moved by its standby, so there the page only keeps it supplied with candidates. Firefox can't be
// moved from outside, so there the page restarts ICE. Either needs a restart on a new network.

import { selectedCandidate } from "./arrivals.js";
import { candidatesOf, edgeAt } from "./credential.js";
import { IS_FIREFOX } from "./description.js";
import { Uplink } from "./uplink.js";

/** @typedef {import("./credential.js").Edge} Edge */

/** Edges move a party within a second, so after longer the fault is at this end, even if the edge hears it. */
const MOVED_WITHIN_MS = 1200;

/** After this much silence a page asks its edge whether it hears the party, to have the answer before it must decide. */
const DOUBT_MS = 100;

/**
 * If it does, the fault is probably at the far end, which mends it sooner than this. When both parties move at
 * once, their new edges take up to two round trips more to find each other.
 */
const FAR_END_MS = 600;

/** With no audio to watch, Firefox leaves an edge whose socket has owed an answer for this long: under `FAR_END_MS`. */
const UNANSWERED_MS = 350;

/** Time for a restart to take effect, before the next is tried. */
const RESTART_MS = 2000;

/** The same with TURN, whose pairs are checked after all the direct ones. Each restart puts more of those in their way. */
const TURN_RESTART_MS = 6000;

/**
 * How long ICE may seek an edge before it is restarted. libwebrtc stops checking a pair after 15 s, and calls that a failure
 * only after 40 s or more. Firefox's ICE fails after 5 to 11 s, and must not: see `isSpoilt`.
 */
const SEEK_MS = IS_FIREFOX ? 4000 : 12_000;

/** A handshake that has not come after a round trip of the longest path may be going to another edge. */
const SEARCH_MS = 400;

/** libwebrtc gives up a candidate after 15 s, and it is offered again this soon after. */
const RENEW_MS = 2000;

/** By TURN, each restart makes Firefox's next slower: see `reach.js`. After so many it no longer restarts for what may be a mute. */
const MOST_IDLE_RESTARTS = 4;

/** Each renewal makes the remote description longer. A restart clears it. */
const MOST_RENEWALS = 200;

/** An edge may send to a party for this long after its last check (RFC 7675). */
const CONSENT_MS = 30_000;

export class Failover {
  /** @type {Edge | undefined} Where the party's media goes. */
  edge;
  /** Audio is overdue, and the edge should be asked at once. */
  isInDoubt = false;
  /** Audio could not show a failure, so the edge should be asked often. */
  isBlind = false;
  /** Once its ICE has failed, Firefox sends nothing on a connection, though a restart connects it again. */
  isSpoilt = false;
  /** How often ICE has been restarted. */
  restarts = 0;
  /** The connection has been given TURN servers. */
  usesTurn = false;
  #peer;
  #credential;
  #negotiation;
  #uplink = new Uplink();
  /** When the edge last said that it hears the party. */
  #heardAt = -Infinity;
  /** @type {Set<Edge>} Each has closed its socket or is cut off from the other relays, and has not been well since. */
  #failed = new Set();
  #restartedAt = -Infinity;
  /** @type {Edge[]} Those that the last restart may choose from. */
  #targets = [];
  /** Until then an edge that Firefox has checked and not chosen may take over. Firefox then hears that one, and sends to the failed one. */
  #mayHearOthersUntil = -Infinity;
  /** The local port of the selected pair, and its edge. Each restart has new ports. */
  #pair = "";
  /** When that was first seen. */
  #selectedAt = -Infinity;
  /** Since when ICE has been connected, and the edge that it has chosen has not been the party's. */
  #waitsSince = Infinity;
  /** Since when ICE has had candidates, and no answer, without a restart. */
  #seeksSince = Infinity;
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
    peer.addEventListener("iceconnectionstatechange", () => {
      this.isSpoilt ||= IS_FIREFOX && peer.iceConnectionState === "failed";
    });
  }

  /**
   * The candidates for a description from the other party: those of one site that is known to be up. A browser
   * takes whichever answers first, so given all of them it may begin away from home. Renewal adds the rest.
   * Firefox gets only its edge's: it checks none but its choice, and no other could reach it.
   * @param {Edge[]} open The edges that have a socket, with the party's own first.
   */
  candidates(open) {
    return candidatesOf(this.#credential, this.firstEdges(open));
  }

  /** The edges of those candidates. @param {Edge[]} open */
  firstEdges([first]) {
    const suits = (/** @type {Edge} */ edge) => (IS_FIREFOX ? edge === first : edge.id.site === first.id.site);
    return this.#credential.edges.filter((edge) => !first || suits(edge));
  }

  /**
   * Which edges need a socket: the party's own, for the route. One that moves itself also needs those that it
   * would move to, so that they hold its ticket. If no handshake comes, it asks all: see `rejoin`.
   * @param {Edge[]} edges Those that seem to be up, best first.
   */
  choose(edges) {
    const first = edges.find((edge) => edge === this.edge) ?? edges[0];
    const other = (/** @type {boolean} */ isSibling) =>
      edges.find((edge) => edge !== first && (edge.id.site === first.id.site) === isSibling);
    const rest = performance.now() - this.#waitsSince > SEARCH_MS ? edges : [];
    return [...new Set([first, ...(IS_FIREFOX ? [other(true), other(false), ...rest] : [])])].filter((edge) => edge !== undefined);
  }

  /**
   * @param {import("./arrivals.js").Arrivals} arrivals
   * @param {any[]} stats
   * @param {Edge[]} standbys The edges that have a socket.
   * @param {number} waitedMs For how long the edge's socket has owed an answer.
   */
  review(arrivals, stats, standbys, waitedMs) {
    const before = this.edge;
    this.edge = this.#edgeOf(selectedCandidate(stats, "remoteCandidateId")) ?? before;
    this.#noteProgress(arrivals, stats);
    this.#uplink.read(stats);
    this.#leaveFailedEdge(standbys);

    // A silence that is older than the connection is no fault of its edge.
    const hasCarried = stats.some((it) => it.type === "inbound-rtp" && it.kind === "audio" && it.packetsReceived > 0);
    const overdueMs = arrivals.silenceMs - arrivals.usualMs;
    const isEdgeWell = performance.now() - this.#heardAt < overdueMs - DOUBT_MS;
    const patienceMs = !isEdgeWell ? 0 : IS_FIREFOX ? FAR_END_MS : MOVED_WITHIN_MS;
    const isSilent = hasCarried && arrivals.hasStopped && overdueMs > patienceMs;
    this.isInDoubt = overdueMs > DOUBT_MS && overdueMs < FAR_END_MS;
    this.isBlind = !hasCarried || arrivals.hasStopped || performance.now() < this.#mayHearOthersUntil;
    const isUnanswered = IS_FIREFOX && this.edge === before && waitedMs > UNANSWERED_MS;
    const isSeeking = ["new", "checking"].includes(this.#peer.iceConnectionState) && Boolean(this.#peer.remoteDescription);
    this.#seeksSince = isSeeking ? Math.min(this.#seeksSince, performance.now()) : Infinity;
    const isBroken = ["disconnected", "failed"].includes(this.#peer.iceConnectionState) || performance.now() - this.#seeksSince > SEEK_MS;
    this.#hasTried &&= isSilent;
    const isWorn = IS_FIREFOX && this.restarts >= MOST_IDLE_RESTARTS && selectedCandidate(stats, "localCandidateId")?.candidateType === "relay";
    // A silence that is probably the other party's own is no reason to withdraw an offer.
    if (isSilent && !this.#hasTried && !(isEdgeWell && (this.#negotiation.isOffering || isWorn))) this.#hasTried = this.leave(standbys);
    else if (this.isBlind && (isUnanswered || this.#uplink.hasFailed)) this.leave(standbys);
    else if (isBroken && !this.#isRestarting) this.restart();
    else if (this.edge && !IS_FIREFOX) this.#renew(stats);
  }

  /**
   * An edge has failed, and counts as such until it answers well.
   * @param {Edge} edge
   * @param {Edge[]} standbys
   */
  noteFailure(edge, standbys) {
    this.#failed.add(edge);
    this.#leaveFailedEdge(standbys);
  }

  /** Firefox moves from an `edge` that is drained to the one that keeps `room` for it. @param {Edge} edge @param {Edge} room */
  moveOn(edge, room) {
    if (IS_FIREFOX && edge === this.edge && !this.#isRestarting) this.restart([room]);
  }

  /** @param {Edge} edge One that is not cut off. @param {{isAdmitted: boolean, isHeard: boolean, isEdge: boolean}} status */
  noteAnswer(edge, { isAdmitted, isHeard, isEdge }) {
    this.#failed.delete(edge);
    if (edge !== this.edge) return;
    this.#waitsSince = isAdmitted && !isEdge && this.#isWaiting ? Math.min(this.#waitsSince, performance.now()) : Infinity;
    if (isAdmitted && !isHeard) this.#uplink.noteMissed();
    else this.#uplink.clear();
    // A party that sends nothing can't be heard, and an answer is all that its edge can give.
    if (isHeard || this.#peer.getSenders().every(({ track }) => !track)) this.#heardAt = performance.now();
  }

  /**
   * Gives up the edge, if the stack needs telling. Says whether ICE was restarted.
   * @param {Edge[]} standbys
   */
  leave(standbys) {
    if (this.#isRestarting) return false;
    const others = standbys.filter((edge) => edge !== this.edge && !this.#failed.has(edge));
    this.restart(IS_FIREFOX && others.length > 0 ? others : undefined);
    return true;
  }

  /**
   * Another than its own says that it is the party's `edge`, as it may after the connection before this one has moved.
   * The other party's handshake goes there, and a party that waits for it sends nothing that would change its edge.
   * @param {Edge} edge
   */
  rejoin(edge) {
    // Until the statistics have named its own, that may be this one.
    if (!this.edge) return;
    if (IS_FIREFOX && this.#isWaiting && !this.#isRestarting && !this.#negotiation.isOffering) this.restart([edge]);
  }

  /** @param {Edge[]} edges */
  restart(edges = this.#credential.edges) {
    this.restarts++;
    this.#restartedAt = this.#renewedAt = performance.now();
    [this.#renewals, this.#targets, this.#seeksSince] = [0, edges, Infinity];
    if (IS_FIREFOX && edges.length > 1) this.#mayHearOthersUntil = performance.now() + CONSENT_MS;
    const later = IS_FIREFOX || !this.edge ? [] : edges.filter((edge) => edge !== this.edge);
    const first = edges.filter((edge) => !later.includes(edge));
    this.#negotiation.restartAlone(candidatesOf(this.#credential, first), candidatesOf(this.#credential, later));
  }

  /** Whether only the handshake is missing. */
  get #isWaiting() {
    return this.#peer.connectionState === "connecting" && this.#peer.iceConnectionState === "connected";
  }

  get #isRestarting() {
    return performance.now() - this.#restartedAt < (this.usesTurn ? TURN_RESTART_MS : RESTART_MS);
  }

  /** Firefox moves as soon as its edge has failed, or all those that it is moving to, and another has not. @param {Edge[]} standbys */
  #leaveFailedEdge(standbys) {
    if (!IS_FIREFOX || !this.edge || !this.#pair) return;
    const isMoving = this.#isRestarting && this.#selectedAt <= this.#restartedAt;
    const well = standbys.filter((edge) => !this.#failed.has(edge));
    if (well.length > 0 && (isMoving ? this.#targets : [this.edge]).every((edge) => this.#failed.has(edge))) this.restart(well);
  }

  /**
   * A restart is over once a new pair has carried media, either way. The next failure then need not wait for it.
   * @param {import("./arrivals.js").Arrivals} arrivals
   * @param {any[]} stats
   */
  #noteProgress({ hasBegun, silenceMs }, stats) {
    const [port, now] = [selectedCandidate(stats, "localCandidateId")?.port, performance.now()];
    const pair = port === undefined ? this.#pair : `${port} ${this.edge?.name}`;
    if (pair !== this.#pair) {
      [this.#pair, this.#selectedAt] = [pair, now];
      this.#uplink.clear();
    }
    const carriedAt = Math.max(hasBegun ? now - silenceMs : -Infinity, this.#heardAt);
    if (this.#restartedAt < this.#selectedAt && this.#selectedAt < carriedAt) this.#restartedAt = -Infinity;
  }

  /** @param {any} candidate Its statistics. */
  #edgeOf(candidate) {
    return candidate?.address ? edgeAt(this.#credential, candidate.address, candidate.port) : undefined;
  }

  /** Adds the candidates of the edges that the browser does not check. @param {any[]} stats */
  #renew(stats) {
    if (performance.now() - this.#renewedAt < RENEW_MS) return;
    this.#renewedAt = performance.now();
    if (this.#renewals > MOST_RENEWALS) return this.restart();
    const pairs = stats.filter((it) => it.type === "candidate-pair" && it.state !== "failed");
    const checked = pairs.map((pair) => this.#edgeOf(stats.find((it) => it.id === pair.remoteCandidateId)));
    const forgotten = this.#credential.edges.filter((edge) => !checked.includes(edge));
    for (const line of candidatesOf(this.#credential, forgotten)) {
      // Under its old foundation it would be taken for a repeat.
      const candidate = line.replace(" ", `r${++this.#renewals} `);
      this.#peer.addIceCandidate({ candidate, sdpMLineIndex: 0 }).catch(() => {});
    }
  }
}
