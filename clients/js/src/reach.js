// What a party does when it reaches no edge: it tries the credential's TURN servers, and then tells the app.
//
// They are not used from the start, since every call would then take allocations that few need.
// See journal/decisions/clients/one-way-to-join.md.

import { selectedCandidate } from "./arrivals.js";
import { IS_FIREFOX } from "./description.js";

/** An edge answers a check at once, whether or not the other party has come. By TCP that takes Chromium up to 1.3 s. */
const TURN_AFTER_MS = 1500;

/** The app is promised its error within 5 s. */
const ERROR_AFTER_MS = 4000;

/** A hidden page runs once a second. One that has stood still for longer can't blame the network for that time. */
const LONGEST_STEP_MS = 1000;

/** What a TURN server's URL reaches it by, as a candidate's `relayProtocol` says that. @param {string} url */
const protocolOf = (url) => (url.startsWith("turns:") ? "tls" : url.includes("transport=tcp") ? "tcp" : "udp");

/**
 * @typedef {object} Hooks
 * @property {() => void} restart Restarts ICE, which gathers from the new servers.
 * @property {(message: string) => void} trouble
 * @property {(message: string) => void} unreachable
 */

export class Reach {
  #servers;
  #hooks;
  #reviewedAt = performance.now();
  /** For how long no socket has answered, and for how long ICE has sought an edge in vain. */
  #dialledMs = 0;
  #soughtMs = 0;
  #hasHadSocket = false;
  /** For how long no edge has been able to start the call, and whether that is still so. */
  #turnedAwayMs = 0;
  #isTurnedAway = false;
  /** @type {number | undefined} The connection's count of ICE restarts when an edge last answered it, if one has. */
  #answeredRestarts;
  /** @type {Map<string, number>} How many answers have come on each candidate pair. */
  #counts = new Map();
  /**
   * Which of the servers' URLs the connection has: none, all, or those of one protocol. Firefox is left only with what works.
   * It gathers from each 20 ms later than from the last, and never resets that delay, so each URL makes every later restart slower.
   * @type {"none" | "all" | "udp" | "tcp" | "tls"}
   */
  #given = "none";
  /** The app is told once for each connection, and only before that has reached an edge. After that it has `interrupted`. */
  #mayTell = true;

  /** @param {RTCIceServer[]} servers @param {Hooks} hooks */
  constructor(servers, hooks) {
    this.#servers = servers;
    this.#hooks = hooks;
  }

  /** An edge has answered. A relay that is starting or stopping only accepts a socket, and closes it. @param {boolean} isTurnedAway It can't start the call. */
  noteStatus(isTurnedAway) {
    [this.#hasHadSocket, this.#isTurnedAway] = [true, isTurnedAway];
    if (!isTurnedAway) this.#turnedAwayMs = 0;
  }

  /** Takes a later name and password for the same servers. @param {RTCPeerConnection} peer @param {{username: string, credential: string}} login */
  renew(peer, { username, credential }) {
    this.#servers = this.#servers.map((it) => ({ ...it, username, credential }));
    // Its last try may have been with an expired one.
    if (this.#given !== "none" && this.#addServers(peer) && this.#soughtMs > 0) this.#hooks.restart();
  }

  /** This `peer` replaces the last, and needs whatever that did. @param {RTCPeerConnection} peer */
  noteConnection(peer) {
    [this.#soughtMs, this.#answeredRestarts, this.#counts] = [0, undefined, new Map()];
    this.#mayTell = this.#hasHadSocket || this.#mayTell;
    if (this.#given !== "none") this.#addServers(peer);
  }

  /**
   * @param {RTCPeerConnection} peer
   * @param {any[]} stats
   * @param {{hasBegun: boolean, restarts: number}} ice Whether the connection has its candidates, and how often it was restarted.
   */
  review(peer, stats, { hasBegun, restarts }) {
    const stepMs = Math.min(performance.now() - this.#reviewedAt, LONGEST_STEP_MS);
    this.#reviewedAt = performance.now();
    const isFirstAnswer = this.#answeredRestarts === undefined && ["connected", "completed"].includes(peer.iceConnectionState);
    if (this.#hasAnswerCome(stats) || isFirstAnswer) [this.#answeredRestarts, this.#mayTell] = [restarts, false];
    this.#soughtMs = hasBegun && restarts !== this.#answeredRestarts ? this.#soughtMs + stepMs : 0;
    if (!this.#hasHadSocket) this.#dialledMs += stepMs;
    const wasTold = this.#turnedAwayMs > ERROR_AFTER_MS;
    if (this.#isTurnedAway) this.#turnedAwayMs += stepMs;
    if (!wasTold && this.#turnedAwayMs > ERROR_AFTER_MS) this.#hooks.unreachable("no edge can start a call: each is drained, or cut off from its fleet");

    if (this.#soughtMs > TURN_AFTER_MS && this.#given !== "all" && this.#servers.length > 0) {
      this.#given = "all";
      if (this.#addServers(peer)) this.#hooks.restart();
    } else if (IS_FIREFOX && this.#given === "all" && this.#soughtMs === 0) this.#keepWhatWorks(peer, stats);
    if (this.#dialledMs > ERROR_AFTER_MS && !this.#hasHadSocket) this.#tell("no edge can be reached: none of their WebSockets answers");
    else if (this.#soughtMs > ERROR_AFTER_MS) {
      const turn = this.#servers.length > 0 ? "or TURN" : "and the credential has no `iceServers`";
      this.#tell(`no edge can be reached: none answers by UDP, TCP ${turn}`);
    }
  }

  /** Only an answer shows that both ways are open. An older Firefox does not count those. @param {any[]} stats */
  #hasAnswerCome(stats) {
    const [before, pairs] = [this.#counts, stats.filter((it) => it.type === "candidate-pair")];
    // A report may leave the pairs out while a description is set.
    if (pairs.length === 0) return false;
    this.#counts = new Map(pairs.map((it) => [it.id, Number(it.responsesReceived ?? it.bytesReceived ?? 0)]));
    return [...this.#counts].some(([id, count]) => count > (before.get(id) ?? 0));
  }

  /** @param {RTCPeerConnection} peer @param {any[]} stats */
  #keepWhatWorks(peer, stats) {
    const own = selectedCandidate(stats, "localCandidateId");
    if (!own || peer.iceConnectionState !== "connected") return;
    this.#given = own.relayProtocol ?? (own.candidateType === "relay" ? "all" : "none");
    if (this.#given !== "all") this.#addServers(peer);
  }

  /** Says whether the connection took them. @param {RTCPeerConnection} peer */
  #addServers(peer) {
    // React Native has no `getConfiguration`.
    const configuration = peer.getConfiguration?.() ?? { bundlePolicy: "max-bundle" };
    const urls = this.#servers.flatMap((it) => it.urls);
    const others = (configuration.iceServers ?? []).filter((it) => ![it.urls].flat().some((url) => urls.includes(url)));
    const isGiven = (/** @type {string} */ url) => ["all", protocolOf(url)].includes(this.#given);
    const own = this.#servers.map((it) => ({ ...it, urls: [it.urls].flat().filter(isGiven) })).filter((it) => it.urls.length > 0);
    try {
      peer.setConfiguration({ ...configuration, iceServers: [...others, ...own] });
      return true;
    } catch (error) {
      this.#hooks.trouble(`the connection does not take the credential's \`iceServers\`: ${error}`);
      return false;
    }
  }

  /** @param {string} message */
  #tell(message) {
    if (this.#mayTell) this.#hooks.unreachable(message);
    this.#mayTell = false;
  }
}
