// Offers and answers, by the "perfect negotiation" of the W3C's WebRTC, section 10.7. Party B is the polite one.

import { IS_CHROMIUM, IS_FIREFOX, iceOf, throughEdges, ufragOf, withStreamIds, withoutAddress, withoutCandidates } from "./description.js";
import { asAgreed, withoutClashes } from "./extensions.js";
import { KINDS, offHold, twoWayKinds } from "./hold.js";
import { SsrcBindings, asksForEver, contentOf } from "./leftovers.js";
import { Redundancy } from "./redundancy.js";

/**
 * A description. It is for one incarnation of the other page, and useless to a later one.
 * @typedef {{to: string, type: "offer" | "answer", sdp: string, twoWay?: string[], takesRed?: boolean}} Signal
 */

/** Time for libwebrtc to check one edge from two interfaces. */
const HEAD_START_MS = 200;

/** A browser whose `negotiationneeded` was not obeyed fires no other, so its offer is then looked at this often. */
const LOOK_MS = 200;

export class Negotiation {
  /** A description has come for this connection, which ties it to one incarnation of the other page. */
  hasDescription = false;
  /** A description has failed, and the connection can't even make an offer since. */
  isBroken = false;
  /** @type {string[] | undefined} This end's ufrag and password. With them an edge can tell it from its address's next owner. */
  ownIce;
  /** @type {string[]} The kinds of media that have gone both ways, on any connection of this call. See `hold.js`. */
  twoWay = [];
  /** @type {{local: RTCSessionDescription | null, remote: RTCSessionDescription | null}} The current descriptions. React Native gives only the latest. */
  current = { local: null, remote: null };
  #peer;
  #credential;
  #send;
  #report;
  #incarnation;
  #peerIncarnation = "";
  /** Counts ICE restarts. Edges ignore it at the end of the ufrag. */
  #generation = 0;
  #candidates;
  /** @type {RTCSessionDescriptionInit | undefined} An offer of party B's that is sent, and is set only once it is answered. */
  #proposal;
  /** ICE has been restarted under the open offer. The other party does not know that, and will answer. */
  #isWithdrawn = false;
  /** The open offer is the first to the other page's new connection. */
  #isMeeting = false;
  /** Whether a transceiver's direction differs from that of the last description that was sent. */
  #hasNewDirection = () => false;
  #lastOffer = { content: "", hasTakenEffect: false };
  #lookAt = Infinity;
  #bindings = new SsrcBindings();
  #redundancy;
  #work = Promise.resolve();

  /**
   * @param {RTCPeerConnection} peer
   * @param {import("./credential.js").Credential} credential
   * @param {{id: string}} incarnation This load, whose name may change.
   * @param {{send: (signal: Signal) => void, candidates: () => string[], trouble: (message: string) => void}} hooks
   */
  constructor(peer, credential, incarnation, { send, candidates, trouble }) {
    this.#peer = peer;
    this.#credential = credential;
    this.#incarnation = incarnation;
    this.#send = send;
    this.#report = trouble;
    this.#candidates = candidates;
    this.#redundancy = new Redundancy(peer);
    peer.addEventListener("negotiationneeded", () => this.#queue(() => this.#renegotiate()));
  }

  get isOffering() {
    return this.#proposal !== undefined || this.#isWithdrawn || this.#peer.signalingState !== "stable";
  }

  /**
   * Offers a change of direction for which the browser does not ask. After a restart it takes the other party's answer for
   * an offer, and so believes that no wider direction can be had. Call it often.
   */
  review() {
    if (performance.now() >= this.#lookAt) {
      this.#lookAt = Infinity;
      this.#queue(() => this.#renegotiate());
    }
    if (!this.isOffering && this.#hasNewDirection()) this.#queue(async () => (this.#hasNewDirection() ? this.#renegotiate() : undefined));
  }

  /** Begins or ends redundant audio, if the other party's reports call for that. It needs no word to that party. @param {any[]} stats */
  reviewLoss(stats) {
    if (!this.#redundancy.isDue(stats)) return;
    this.#queue(async () => {
      if (!this.current.remote || this.isOffering) return;
      const sdp = asAgreed(this.current.remote.sdp, this.current.local?.sdp);
      if (this.#redundancy.toggle(sdp)) await this.#answerAlone(sdp);
    });
  }

  /**
   * Party A offers. After a reload the other page does, since only it knows the order of the media sections.
   * @param {string} peerIncarnation
   * @param {{own: boolean, peer: boolean}} hasMetOthers Which of the two has known an earlier incarnation of the other.
   */
  meet(peerIncarnation, { own, peer }) {
    this.#queue(async () => {
      this.#peerIncarnation = peerIncarnation;
      [this.#proposal, this.#isWithdrawn, this.#isMeeting] = [undefined, false, own];
      if (own) await this.#offer({ iceRestart: IS_FIREFOX });
      else if (!peer && this.#credential.party === "a") await this.#offer();
    });
  }

  /** @param {Signal} signal @param {boolean} [mayBeLate] Another answer may have been taken in place of this one. */
  handle({ to, type, sdp, twoWay = [], takesRed = false }, mayBeLate = false) {
    this.hasDescription ||= to === this.#incarnation.id;
    this.#queue(async () => {
      if (to !== this.#incarnation.id) return;
      this.#noteTwoWay(twoWay);
      this.#redundancy.isWelcome = takesRed;
      const isOffering = this.#isWithdrawn || this.#peer.signalingState === "have-local-offer";
      if (type === "offer" && isOffering && this.#credential.party === "a") return;
      const [proposal, isWithdrawn] = [this.#proposal, this.#isWithdrawn];
      [this.#proposal, this.#isWithdrawn, this.#isMeeting] = [undefined, false, false];
      if (type === "offer") return this.#answer(sdp);
      if (isWithdrawn || (mayBeLate && !proposal && !isOffering)) return this.#takeLateAnswer(sdp);
      if (proposal) await this.#peer.setLocalDescription(proposal);
      if (proposal || isOffering) await this.#takeAnswer(sdp);
    });
  }

  /**
   * Restarts ICE without the other party, which is possible because the far end of ICE is an edge.
   * An open offer is withdrawn, since its answer may be long in coming. The first to a new connection is awaited instead:
   * no media can flow before its answer, which begins DTLS anew and so can't be set as an offer.
   * @param {string[]} candidates
   * @param {string[]} later More, for libwebrtc. It checks all that it has from one interface, before it tries the next.
   */
  restartAlone(candidates, later = []) {
    return this.#queue(async () => {
      const remote = this.current.remote;
      if (!remote || (this.#isMeeting && this.isOffering)) return;
      // Given the choice, Firefox would now answer as the DTLS client, though it may be the server.
      const isServer = /^a=setup:passive/m.test(this.current.local?.sdp ?? "");
      const agreed = asAgreed(remote.sdp, this.current.local?.sdp);
      const sdp = IS_FIREFOX && isServer ? agreed.replaceAll("a=setup:actpass", "a=setup:active") : agreed;
      const isSet = this.#peer.signalingState === "have-local-offer";
      this.#isWithdrawn ||= isSet || this.#proposal !== undefined;
      if (isSet) await this.#peer.setLocalDescription({ type: "rollback", sdp: "" });
      // Firefox still takes itself for the offerer, and would refuse a restart that it had not asked for.
      if (isSet && IS_FIREFOX) await this.#answerAlone(sdp, []);
      await this.#restartAsAnswerer(sdp, candidates, later);
    });
  }

  async #renegotiate() {
    if (!this.#peer.remoteDescription || this.isOffering) return;
    const offer = await this.#createOffer();
    const isNothingNew = this.#lastOffer.hasTakenEffect && this.#lastOffer.content === contentOf(offer.sdp);
    if (isNothingNew && asksForEver(this.#peer)) return void (this.#lookAt = performance.now() + LOOK_MS);
    this.#lastOffer = { content: contentOf(offer.sdp), hasTakenEffect: false };
    if (this.#credential.party === "a") return this.#peer.setLocalDescription(offer).then(() => this.#sendLocal());
    // Chromium keeps the header extensions of an offer that is rolled back, and then rejects Firefox's.
    this.#sendLocal((this.#proposal = offer));
  }

  /** @param {string} sdp The other party's offer. */
  async #answer(sdp) {
    const prelude = this.#bindings.release(sdp) || (!this.#peer.remoteDescription && offHold(sdp, this.twoWay));
    if (prelude) await this.#answerAlone(prelude);
    await this.#setRemote("offer", sdp);
    await this.#setAnswer();
    this.#noteDirections("currentDirection");
    this.#noteTwoWay(twoWayKinds(this.#peer.localDescription?.sdp));
    this.#sendLocal();
  }

  /** Sets a description as an offer, and answers it without a word to the other party. @param {string} sdp @param {string[]} [candidates] */
  async #answerAlone(sdp, candidates) {
    await this.#setRemote("offer", withStreamIds(sdp, this.current.local), candidates);
    await this.#setAnswer();
  }

  async #setAnswer() {
    try {
      await this.#peer.setLocalDescription();
    } catch (error) {
      // An older binding of libwebrtc demands the argument.
      if (!(error instanceof TypeError)) throw error;
      await this.#peer.setLocalDescription(await this.#peer.createAnswer());
    }
    this.#noteCurrent();
  }

  #noteCurrent() {
    this.current = { local: this.#peer.localDescription, remote: this.#peer.remoteDescription };
    this.ownIce = iceOf(this.current.local);
  }

  /**
   * The offer can't be set again, and a new one would have other names for its new media sections. So the answer is set as an
   * offer, which gives this page the other party's sections. One more exchange then settles the rest.
   * @param {string} sdp The answer to an offer that was withdrawn.
   */
  async #takeLateAnswer(sdp) {
    await this.#answerAlone(sdp);
    await this.#renegotiate();
  }

  /**
   * If libwebrtc made the offer that began its ICE, every later description makes it the controlling agent again, and
   * it then gives up all candidates but its edge. So ICE begins once more, with this page as the answerer.
   * @param {string} sdp
   */
  async #takeAnswer(sdp) {
    this.#lastOffer.hasTakenEffect = true;
    this.#noteTwoWay(twoWayKinds(sdp));
    const [before, offered] = [this.current.local, this.#peer.localDescription].map(ufragOf);
    if (IS_FIREFOX || before === offered) return this.#setRemote("answer", sdp);
    await this.#setRemote("answer", sdp, []);
    await this.#restartAsAnswerer(sdp, this.#candidates());
  }

  /** @param {string} sdp The other party's description. @param {string[]} candidates @param {string[]} later */
  async #restartAsAnswerer(sdp, candidates, later = []) {
    this.#generation++;
    // Until it has answered, libwebrtc would check them from its old sockets, and in its old role.
    await this.#answerAlone(sdp, IS_FIREFOX ? candidates : []);
    for (const candidate of IS_FIREFOX ? [] : [...candidates, ...later]) {
      if (candidate === later[0]) await new Promise((resolve) => setTimeout(resolve, HEAD_START_MS));
      await this.#peer.addIceCandidate({ candidate, sdpMLineIndex: 0 });
    }
  }

  /** @param {RTCOfferOptions} [options] */
  async #offer(options) {
    // An offer without a media section makes no connection. A track that is added later takes this one.
    if (this.#peer.getTransceivers().length === 0) this.#peer.addTransceiver("audio", { direction: "recvonly" });
    await this.#peer.setLocalDescription(await this.#createOffer(options));
    this.#sendLocal();
  }

  /** @param {RTCOfferOptions} [options] @returns {Promise<RTCSessionDescriptionInit>} */
  async #createOffer(options) {
    this.#noteDirections("direction");
    const { sdp = "" } = await this.#peer.createOffer(options);
    return { type: "offer", sdp: withoutClashes(sdp) };
  }

  /** @param {"direction" | "currentDirection"} field An offer tells the first, and an answer the second. */
  #noteDirections(field) {
    const told = this.#peer.getTransceivers().map((it) => ({ it, direction: it[field] }));
    this.#hasNewDirection = () => told.some(({ it, direction }) => it.direction !== "stopped" && it[field] !== direction);
  }

  /** @param {string[]} kinds */
  #noteTwoWay(kinds) {
    this.twoWay = KINDS.filter((it) => this.twoWay.includes(it) || kinds.includes(it));
  }

  /** @param {RTCSessionDescriptionInit | null} description */
  #sendLocal(description = this.#peer.localDescription) {
    const { type, sdp } = /** @type {{type: "offer" | "answer", sdp: string}} */ (description);
    // The first offer is party A's, whose edge learns first that the call is admitted. So A begins DTLS.
    // A new page would choose that role for itself, and an older libwebrtc can't give it up.
    const isClient = /^a=setup:active/m.test(this.current.local?.sdp ?? "") || /^a=setup:passive/m.test(this.current.remote?.sdp ?? "");
    const keepsRole = this.#isMeeting && isClient && !IS_CHROMIUM;
    const setup = (this.#peer.remoteDescription && !keepsRole) || IS_FIREFOX ? "$&" : "a=setup:active";
    const told = this.#redundancy.outgoing(withoutAddress(withoutCandidates(sdp))).replaceAll("a=setup:actpass", setup);
    this.#send({ to: this.#peerIncarnation, type, sdp: told, twoWay: this.twoWay, takesRed: true });
  }

  /** @param {"offer" | "answer"} type @param {string} sdp */
  async #setRemote(type, sdp, candidates = this.#candidates()) {
    const [before, offered] = [this.current.local, this.#peer.localDescription].map(ufragOf);
    if (type === "answer" && before && before !== offered) this.#generation++;
    const { ufrag, pwd } = this.#credential.ice;
    const ice = { ufrag: ufrag + (this.#generation || ""), pwd, candidates };
    await this.#peer.setRemoteDescription({ type, sdp: throughEdges(this.#redundancy.incoming(sdp), ice) });
    if (type === "answer") this.#noteCurrent();
  }

  /** @param {() => Promise<void>} step */
  #queue(step) {
    return (this.#work = this.#work.then(step).catch((error) => this.#onFailure(error)));
  }

  /** After some failures libwebrtc takes no description again, though all its states are as before. @param {unknown} error */
  async #onFailure(error) {
    if (this.#peer.signalingState === "closed") return;
    this.#report(String(error));
    // A new offer would void a proposal.
    if (this.#proposal) return;
    try {
      await this.#peer.createOffer();
    } catch {
      this.isBroken = true;
    }
  }
}
