// One party of a call whose descriptions the app carries. The other may be any WebRTC party, so there are no messages.

import { watchArrivals } from "./arrivals.js";
import { Emitter } from "./emitter.js";
import { Load } from "./load.js";
import { TICK_MS, Transport } from "./transport.js";

/** @typedef {{type: "offer" | "answer", sdp: string}} Description */
/** @typedef {Pick<import("./call.js").Events, "admitted" | "route" | "refused" | "error" | "interrupted" | "restored" | "gap"> & {ended: {reason: "superseded" | "lost"}}} SignalledEvents */

/** A description that the app has failed to carry is given to it again after the first of these, and then ever more slowly. */
const [RETRY_MS, LONGEST_RETRY_MS] = [1000, 30_000];

/** A binding of libwebrtc may update a connection's states one by one. So they must show it beyond repair for this long. */
const BROKEN_MS = 500;

/** An answer that is the same as the last may only be that one again. It is taken if no other has come this long after the offer was carried. */
const REPEAT_MS = 3000;

/** A handshake that has taken the first of these in an admitted call may be going to an earlier load. That is sought until the second. */
const [HANDSHAKE_MS, SEEK_UNTIL_MS] = [1500, 30_000];

/** Between pages, an offer may fix the DTLS roles. Others expect the choice (RFC 5763). @param {Description} description */
const asStandard = ({ type, sdp }) => ({
  type,
  sdp: type === "offer" ? sdp.replaceAll("a=setup:active", "a=setup:actpass") : sdp,
});

export class SignalledCall {
  /** @type {import("./call.js").Route | undefined} The way that this party's media takes, once the call is admitted. */
  route;
  #events = new Emitter();
  #closed = new AbortController();
  #transport;
  #send;
  /** @type {Description[]} What the app has yet to carry, in order: at most an answer, and then an offer. */
  #outbox = [];
  /** @type {{sdp: string, answer?: Description} | undefined} The other party's last description, and this one's answer if it was an offer. */
  #last;
  /** @type {number | undefined} That answer has come again for the open offer, and is taken then. */
  #repeatAt;
  /** Such an answer has been taken, so the true one may still come. */
  #hasGuessed = false;
  #brokenSince = Infinity;
  /** When an edge first said that the call is admitted. */
  #admittedAt = Infinity;

  /**
   * @param {import("./credential.js").Credential} credential
   * @param {RTCPeerConnection} peer
   * @param {(description: Description) => unknown} send
   */
  constructor(credential, peer, send) {
    if (!credential.ice) throw new TypeError("the credential has no `ice` part");
    const trouble = (/** @type {string} */ message) => this.#emit("error", { message });
    const load = new Load();
    this.#send = send;
    this.#transport = new Transport(credential, peer, {
      send: (signal) => this.#post(asStandard(signal)),
      status: (admission) => this.#onStatus(admission),
      routed: (name, route) => this.#emit(name, (this.route = route)),
      interruption: (name, detail) => this.#emit(name, detail),
      trouble,
      unreachable: (message) => this.#emit("error", { message, code: "unreachable" }),
      turnedAway: trouble,
      badToken: () => void (this.route || this.#refuse({ reason: "credential", retryAfterMs: 0 })),
      rivalry: {
        name: () => load.name,
        replaced: (name) => void (load.isBefore(name) && this.#end("superseded")),
        isSuspected: () => this.#isHandshakeSlow,
      },
    });
    this.#transport.negotiation.meet("", { own: false, peer: false });
    this.#run();
  }

  /**
   * Takes the other party's offer or answer, as it made it. Its trickled candidates are of no use, and are ignored.
   * @param {RTCSessionDescriptionInit | RTCIceCandidateInit | null} description
   */
  handle(description) {
    const { type, sdp, candidate } = /** @type {RTCSessionDescriptionInit & RTCIceCandidateInit} */ (description ?? { candidate: null });
    if (candidate !== undefined) return;
    if ((type !== "offer" && type !== "answer") || typeof sdp !== "string") {
      return this.#emit("error", { message: "`handle` takes an object with the `type` offer or answer, and an `sdp`" });
    }
    // The other party sends a description again if it was told that the first try had failed.
    // An offer that has crossed one of this party's must be taken in any case, since the two then decide which gives way.
    const { isOffering } = this.#transport.negotiation;
    if (sdp !== this.#last?.sdp || (type === "offer" && (isOffering || !this.#last.answer))) this.#take({ type, sdp });
    else if (this.#last.answer) this.#answerAgain(this.#last.answer);
    else if (isOffering) this.#repeatAt ??= performance.now() + REPEAT_MS;
  }

  /** @param {Description} description */
  #take({ type, sdp }) {
    [this.#last, this.#repeatAt] = [{ sdp }, undefined];
    if (type === "answer") this.#outbox = [];
    this.#transport.negotiation.handle({ to: "", type, sdp, takesRed: true }, this.#hasGuessed);
  }

  /** A new answer could be taken for that of the next offer. @param {Description} answer */
  #answerAgain(answer) {
    if (this.#outbox.includes(answer)) return;
    if (this.#outbox.push(answer) === 1) this.#carry(this.#outbox);
  }

  #tick() {
    this.#transport.sockets.tick();
    this.#brokenSince = this.#transport.isBeyondRepair(false) ? Math.min(this.#brokenSince, performance.now()) : Infinity;
    // The app can't be given a new connection, since the other party would need one too.
    if (performance.now() - this.#brokenSince > BROKEN_MS) return this.#end("lost");
    if (this.#repeatAt === undefined || !this.#last) return;
    if (this.#outbox.length > 0) this.#repeatAt = performance.now() + REPEAT_MS;
    if (performance.now() < this.#repeatAt) return;
    this.#take({ type: "answer", sdp: this.#last.sdp });
    this.#hasGuessed = true;
  }

  /**
   * Listens for an event. Returns a function that stops listening.
   * @template {keyof SignalledEvents} Name
   * @param {Name} name
   * @param {(event: SignalledEvents[Name]) => void} listener
   */
  on(name, listener) {
    return this.#events.on(name, listener);
  }

  /** Says that the device is on another network. A page need not, since its browser does. */
  networkChanged() {
    this.#transport.noteNewNetwork();
  }

  /** Closes the peer connection. */
  hangUp() {
    this.#transport.sockets.sayHungUp();
    this.#close();
  }

  /** React Native's connection changes its state only later. */
  #close() {
    this.#closed.abort();
    this.#transport.peer.close();
  }

  get #isOpen() {
    return !this.#closed.signal.aborted && this.#transport.peer.signalingState !== "closed";
  }

  /** Runs until the connection is closed. */
  async #run() {
    const [{ peer, sockets }, closed] = [this.#transport, this.#closed];
    const timer = setInterval(() => this.#tick(), TICK_MS);
    sockets.tick();
    this.#transport.followNetwork(closed.signal);
    await watchArrivals(
      () => peer,
      closed.signal,
      (arrivals, stats) => this.#transport.review(arrivals, stats),
    );
    closed.abort();
    clearInterval(timer);
    sockets.close();
  }

  /** @param {Description} description */
  #post(description) {
    // The other party has made a new offer, so it has no use for anything earlier.
    if (description.type === "answer") this.#outbox = [];
    if (description.type === "answer" && this.#last) this.#last.answer = description;
    if (this.#outbox.push(description) === 1) this.#carry(this.#outbox);
  }

  /** Neither side can negotiate until these have arrived. @param {Description[]} outbox */
  async #carry(outbox) {
    let pauseMs = RETRY_MS;
    while (outbox.length > 0 && outbox === this.#outbox && this.#isOpen) {
      try {
        await this.#send(outbox[0]);
        outbox.shift();
        pauseMs = RETRY_MS;
      } catch (cause) {
        this.#emit("error", { message: String(cause) });
        await new Promise((resolve) => setTimeout(resolve, pauseMs));
        pauseMs = Math.min(2 * pauseMs, LONGEST_RETRY_MS);
      }
    }
  }

  /** @param {import("./transport.js").Admission} admission */
  #onStatus({ isAdmitted, refusal }) {
    if (isAdmitted) this.#admittedAt = Math.min(this.#admittedAt, performance.now());
    // An admitted call tries again if a lone edge refuses it.
    if (refusal && (!this.route || refusal.reason === "denied")) this.#refuse(refusal);
    else if (!this.route && this.#transport.expiry.isFinal) this.#refuse({ reason: "expired", retryAfterMs: 0 });
  }

  /** @returns {boolean} */
  get #isHandshakeSlow() {
    const tookMs = performance.now() - this.#admittedAt;
    return tookMs > HANDSHAKE_MS && tookMs < SEEK_UNTIL_MS && this.#transport.peer.connectionState === "connecting";
  }

  /** This is no hang-up, since the call may go on with a later load or connection. @param {SignalledEvents["ended"]["reason"]} reason */
  #end(reason) {
    this.#emit("ended", { reason });
    this.#close();
  }

  /** @param {import("./call.js").Refusal} refusal */
  #refuse(refusal) {
    this.#emit("refused", refusal);
    this.#close();
  }

  /** @template {keyof SignalledEvents} Name @param {Name} name @param {SignalledEvents[Name]} detail */
  #emit(name, detail) {
    if (this.#isOpen) this.#events.emit(name, detail);
  }
}
