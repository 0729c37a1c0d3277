// What a withdrawn offer leaves behind in browsers. Its new transceivers lose their media sections, and get others in the next offer.

import { IS_FIREFOX, sectionsOf, withoutCandidates } from "./description.js";

const midOf = (/** @type {string} */ section) => section.match(/^a=mid:(\S+)/m)?.[1];
const ssrcsOf = (/** @type {string} */ section) => [...section.matchAll(/^a=ssrc:(\d+)/gm)].map((match) => match[1]);

/**
 * The section in which the other party last named each SSRC. Firefox keeps it bound there until that section receives another.
 * libwebrtc sets an offer's sections in order, and refuses an SSRC that a later one still has.
 */
export class SsrcBindings {
  /** @type {Map<string, string | undefined>} */
  #mids = new Map();

  /**
   * Notes an offer. If that moves an SSRC, this may return one to set first, which frees it.
   * @param {string} offer
   */
  release(offer, isFirefox = IS_FIREFOX) {
    const sections = sectionsOf(offer);
    const named = sections.flatMap((section) => ssrcsOf(section).map((ssrc) => ({ ssrc, mid: midOf(section) })));
    const moved = named.filter(({ ssrc, mid }) => (this.#mids.get(ssrc) ?? mid) !== mid);
    const [from, to] = [moved.map(({ ssrc }) => this.#mids.get(ssrc)), moved.map(({ mid }) => mid)];
    named.forEach(({ ssrc, mid }) => this.#mids.set(ssrc, mid));
    const mids = sections.map(midOf);
    if (!moved.some((_, place) => isFirefox || mids.indexOf(to[place]) < mids.indexOf(from[place]))) return undefined;
    return sections
      .map((it) => (isFirefox && from.includes(midOf(it)) ? it.replace("a=recvonly", "a=sendrecv").replace("a=inactive", "a=sendonly") : it))
      .map((it) => (to.includes(midOf(it)) ? it.replace(/^a=ssrc.*\r\n/gm, "") : it))
      .join("");
  }
}

/** Whether a transceiver was stopped while it had no section. Browsers then ask for an offer after every exchange. @param {RTCPeerConnection} peer */
export const asksForEver = (peer) => peer.getTransceivers().some((it) => it.direction === "stopped" && it.mid === null);

/** What an offer says, without its version and candidates. */
export const contentOf = (offer = "") => withoutCandidates(offer).replace(/^o=.*\r\n/gm, "");
