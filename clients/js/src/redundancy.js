// Sends each frame of audio twice (RED, RFC 2198) while the other party reports steady loss. Edges have no keys, so they
// can't repair a last mile. See journal/decisions/clients/redundant-audio-under-loss.md.

import { sectionsOf } from "./description.js";

/** Two copies at this rate take no more than one at a browser's usual 32 kbit/s, so the call stays within its reservation. */
const COPY_BPS = 15_000;

/** It begins after so many receiver reports in a row with this loss. They come every 5 s, and a failover spoils only one. */
const ON = { loss: 0.03, reports: 3 };

/** It ends after so many with less than this. */
const OFF = { loss: 0.01, reports: 6 };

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
  /** It has been on, so this connection's descriptions may have RED first. */
  #hasEdited = false;
  /** How many reports in a row have called for a change. */
  #streak = 0;
  /** @type {string | undefined} Tells one report from the next. */
  #lastReport;
  #peer;

  /** @param {RTCPeerConnection} peer */
  constructor(peer) {
    this.#peer = peer;
  }

  /** The other party's description, as it must be set. @param {string} sdp */
  incoming(sdp) {
    return this.#hasEdited ? prefer(sdp, this.isOn ? "red" : "opus") : sdp;
  }

  /** This party's, as it must be sent. It would otherwise ask the other party for RED at the full rate. @param {string} sdp */
  outgoing(sdp) {
    return this.#hasEdited ? prefer(sdp, "opus") : sdp;
  }

  /** Says whether it is time to `toggle`. @param {any[]} stats */
  isDue(stats) {
    const report = stats.find((it) => it.type === "remote-inbound-rtp" && it.kind === "audio");
    const name = report && `${report.roundTripTimeMeasurements} ${report.packetsLost}`;
    if (!report || name === this.#lastReport) return false;
    this.#lastReport = name;
    const callsForChange = this.isOn ? report.fractionLost < OFF.loss : report.fractionLost >= ON.loss;
    this.#streak = callsForChange ? this.#streak + 1 : 0;
    return this.#streak >= (this.isOn ? OFF : ON).reports;
  }

  /**
   * Turns it on or off. An app that has chosen a codec or a rate is left alone.
   * @param {string} remote The other party's description.
   * @param {() => Promise<void>} apply Sets that again.
   */
  async toggle(remote, apply) {
    this.#streak = 0;
    const senders = this.#peer.getTransceivers().filter((it) => it.receiver.track?.kind === "audio" && it.sender.track).map((it) => it.sender);
    if (this.isOn) {
      this.isOn = false;
      await apply();
      for (const sender of this.#limited.splice(0)) await limit(sender, COPY_BPS, undefined);
    } else if (senders.length === 1 && sectionsOf(remote).filter((it) => it.startsWith("m=audio")).every(isPlain)) {
      if (!(await limit(senders[0], undefined, COPY_BPS))) return;
      [this.isOn, this.#hasEdited, this.#limited] = [true, true, senders];
      await apply();
    }
  }

  /** @type {RTCRtpSender[]} */
  #limited = [];
}

/** Changes a sender's rate, if it is as expected. Says whether it has. @param {RTCRtpSender} sender @param {number | undefined} from @param {number | undefined} to */
async function limit(sender, from, to) {
  try {
    const parameters = sender.getParameters();
    if ((parameters.encodings[0].maxBitrate ?? undefined) !== from) return false;
    parameters.encodings[0].maxBitrate = to;
    await sender.setParameters(parameters);
    return true;
  } catch {
    // An older binding of libwebrtc can't. The call then goes on as it is.
    return false;
  }
}
