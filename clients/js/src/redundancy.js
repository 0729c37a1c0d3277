// Sends each frame of audio twice (RED, RFC 2198) while the other party reports steady loss. Edges have no keys, so they
// can't repair a last mile. See journal/decisions/clients/redundant-audio-under-loss.md.

import { sectionsOf } from "./description.js";

/** So many receiver reports in a row decide. They come every 5 s, and a failover spoils only one. */
const REPORTS = 3;

/** It begins at the first share of lost packets, and ends below the second. */
const [ON_LOSS, OFF_LOSS] = [0.03, 0.01];

/** It doubles the rate, which a narrow link may not carry. So it also ends if the loss grows to this. @param {number} before */
const harmful = (before) => 1.5 * before + 0.05;

const typeOf = (/** @type {string} */ section, /** @type {string} */ codec) =>
  section.match(new RegExp(`^a=rtpmap:(\\d+) ${codec}/48000`, "im"))?.[1];

/** Whether a media section asks for Opus as a browser does by default, and takes RED too. @param {string} section */
function isPlain(section) {
  const first = section.match(/^m=audio \S+ \S+ (\d+)/)?.[1];
  return first !== undefined && first === typeOf(section, "opus") && !!typeOf(section, "red") && !/maxaveragebitrate|stereo=1/.test(section);
}

/** Makes a `codec` the first of each audio section that has it. @param {string} sdp @param {string} codec */
function prefer(sdp, codec) {
  const edit = (/** @type {string} */ section) =>
    section.replace(/^(m=audio \S+ \S+) (.*)/, (line, head, /** @type {string} */ rest) => {
      const [types, type] = [rest.split(" "), typeOf(section, codec) ?? ""];
      const isOurs = types.includes(type) && [typeOf(section, "opus"), typeOf(section, "red")].includes(types[0]);
      return isOurs ? [head, type, ...types.filter((it) => it !== type)].join(" ") : line;
    });
  return sectionsOf(sdp).map(edit).join("");
}

/** A sender uses the first codec of the other party's description. So this edits that, and the other party need not take part. */
export class Redundancy {
  isOn = false;
  /** A page with an earlier package checks the age of plain Opus only, and RED would turn that check off. */
  isWelcome = true;
  /** It has been on, so this connection's descriptions may have RED first. */
  #hasEdited = false;
  /** @type {number[]} The loss in the latest reports since the last change. */
  #losses = [];
  /** The least loss at which it begins, and the loss at which it last did. */
  #onLoss = ON_LOSS;
  #lossBefore = 0;
  /** @type {string | undefined} Tells one report from the next. */
  #lastReport;
  #peer;

  /** @param {RTCPeerConnection} peer */
  constructor(peer) {
    this.#peer = peer;
  }

  /** The other party's description, as it must be set. @param {string} sdp */
  incoming(sdp) {
    return this.#hasEdited ? prefer(sdp, this.isOn && this.isWelcome ? "red" : "opus") : sdp;
  }

  /** This party's, as it must be sent. It would otherwise ask the other party for RED too. @param {string} sdp */
  outgoing(sdp) {
    return this.#hasEdited ? prefer(sdp, "opus") : sdp;
  }

  /** Says whether it is time to `toggle`. @param {any[]} stats */
  isDue(stats) {
    const report = stats.find((it) => it.type === "remote-inbound-rtp" && it.kind === "audio");
    const name = report && `${report.roundTripTimeMeasurements} ${report.packetsLost}`;
    if (!report || name === this.#lastReport) return false;
    this.#lastReport = name;
    this.#losses = [...this.#losses, report.fractionLost ?? 0].slice(-REPORTS);
    if (this.#losses.length < REPORTS) return false;
    const [least, most] = [Math.min(...this.#losses), Math.max(...this.#losses)];
    return this.isOn ? most < OFF_LOSS || least > harmful(this.#lossBefore) : least >= this.#onLoss;
  }

  /**
   * Turns it on or off, and says whether the other party's description must be set again. An app that has chosen a codec or
   * a rate is left alone.
   * @param {string} remote That description.
   */
  toggle(remote) {
    const losses = this.#losses.splice(0);
    if (losses.length < REPORTS) return false;
    const loss = losses.reduce((sum, it) => sum + it) / REPORTS;
    if (this.isOn) {
      // If it did that harm, the loss now falls, and it stays off.
      if (loss >= OFF_LOSS) this.#onLoss = (loss + this.#lossBefore) / 2;
      this.isOn = false;
      return true;
    }
    const sections = sectionsOf(remote).filter((it) => it.startsWith("m=audio"));
    if (!this.isWelcome || sections.length === 0 || !sections.every(isPlain) || this.#peer.getSenders().some(hasOwnRate)) return false;
    [this.isOn, this.#hasEdited, this.#lossBefore] = [true, true, loss];
    return true;
  }
}

/** @param {RTCRtpSender} sender */
const hasOwnRate = (sender) => sender.track?.kind === "audio" && sender.getParameters().encodings?.some((it) => it.maxBitrate);
