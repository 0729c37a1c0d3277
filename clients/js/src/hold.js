// Keeps a hold through the other page's reload.
//
// A new connection gives its tracks only to sections that receive (RFC 9429, section 5.10). The rest get sections of their own,
// which the holder's transceivers do not govern.

import { sectionsOf } from "./description.js";

export const KINDS = ["audio", "video"];

const isRejected = (/** @type {string} */ section) => /^m=\S+ 0 /.test(section) && !section.includes("a=bundle-only");

const firstOf = (/** @type {string} */ kind, sdp = "") => sectionsOf(sdp).find((it) => it.startsWith(`m=${kind}`) && !isRejected(it)) ?? "";

/** The kinds of media whose first section is used both ways. @param {string | undefined} answer */
export const twoWayKinds = (answer) => KINDS.filter((kind) => firstOf(kind, answer).includes("a=sendrecv"));

/**
 * An offer as it was before its audio was put on hold, or nothing if that is not on hold.
 * @param {string} offer
 * @param {string[]} twoWay The kinds whose first section has been used both ways in this call.
 */
export function offHold(offer, twoWay) {
  if (!twoWay.includes("audio") || !/^a=(inactive|sendonly)/m.test(firstOf("audio", offer))) return undefined;
  const held = twoWay.map((kind) => firstOf(kind, offer));
  return sectionsOf(offer)
    .map((it) => (held.includes(it) ? it.replace("a=inactive", "a=recvonly").replace("a=sendonly", "a=sendrecv") : it))
    .join("");
}
