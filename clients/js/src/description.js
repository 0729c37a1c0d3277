// The edits of a session description. See docs/use/webrtc.md.

/** Firefox must nominate an edge, and then stays with it. Every other browser has libwebrtc. */
export const isFirefox = (userAgent = globalThis.navigator?.userAgent ?? "") => /\bFirefox\//.test(userAgent);
export const IS_FIREFOX = isFirefox();
export const IS_CHROMIUM = /Chrome\//.test(globalThis.navigator?.userAgent ?? "");

const OWN_ICE = /^a=(candidate|end-of-candidates|ice-lite)/;

/** Candidates are of no use to the other party, and would tell it this one's addresses. */
export const withoutCandidates = (/** @type {string} */ sdp) =>
  sdp
    .split("\r\n")
    .filter((line) => !OWN_ICE.test(line))
    .join("\r\n");

/** A description without the address and port that it has taken from its best candidate. Port 0 rejects a section. @param {string} sdp */
export const withoutAddress = (sdp) =>
  sdp
    .replace(/^(m=\S+) [1-9]\d* /gm, "$1 9 ")
    .replace(/^c=IN .*\r$/gm, "c=IN IP4 0.0.0.0\r")
    .replace(/^a=rtcp:.*\r$/gm, "a=rtcp:9 IN IP4 0.0.0.0\r");

/**
 * Makes the edges the far end of the other party's description.
 * @param {string} sdp
 * @param {import("./credential.js").Credential["ice"]} ice
 * @param {boolean} isForFirefox
 */
export function throughEdges(sdp, { ufrag, pwd, candidates }, isForFirefox = IS_FIREFOX) {
  const lines = withoutCandidates(sdp)
    .split("\r\n")
    .flatMap((line) => {
      if (line.startsWith("a=ice-ufrag:")) return [`a=ice-ufrag:${ufrag}`];
      if (line.startsWith("a=ice-pwd:")) return [`a=ice-pwd:${pwd}`];
      // This makes it the controlling agent. It would take seconds to act on a role conflict.
      if (line.startsWith("t=") && isForFirefox) return [line, "a=ice-lite"];
      // Firefox has its ICE parameters at the session's level, where candidates may not be.
      return line.startsWith("a=mid:") ? [line, ...candidates.map((it) => `a=${it}`)] : [line];
    });
  return lines.join("\r\n");
}

export const ufragOf = (/** @type {RTCSessionDescriptionInit | null} */ description) =>
  description?.sdp?.match(/^a=ice-ufrag:(\S+)/m)?.[1];

/** A description's ufrag and password. @param {RTCSessionDescriptionInit | null} description */
export function iceOf(description) {
  const [ufrag, pwd] = [ufragOf(description), description?.sdp?.match(/^a=ice-pwd:(\S+)/m)?.[1]];
  return ufrag && pwd ? [ufrag, pwd] : undefined;
}

/**
 * Whether a connection has what a new handshake does not restore. Data channels close for good. Simulcast streams have no SSRC in
 * the description, and libwebrtc stops naming them in their packets once one receiver has reported them.
 * @param {RTCSessionDescriptionInit | null} local
 */
export const isTiedToPeer = (local) => /^(a=sctp-port|a=simulcast:send)/m.test(local?.sdp ?? "");

const STREAM_IDS = /^a=extmap:.*rtp-stream-id\r\n/gm;

export const sectionsOf = (sdp = "") => sdp.split(/^(?=m=)/m);

/**
 * Gives an offer the header extensions that name this page's simulcast streams (RFC 8852). libwebrtc answers with simulcast
 * even if the other party has declined it, and then refuses its own answer if that lacks them.
 * @param {string} offer
 * @param {RTCSessionDescriptionInit | null} local
 */
export function withStreamIds(offer, local) {
  const own = sectionsOf(local?.sdp).map((it) => (it.includes("a=simulcast:send") && it.match(STREAM_IDS)?.join("")) || "");
  return sectionsOf(offer).map((it, place) => (it.match(STREAM_IDS) ? it : it + (own[place] ?? ""))).join("");
}
