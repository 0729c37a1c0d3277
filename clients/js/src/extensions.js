// The numbers of RTP header extensions (RFC 8285). No browser lets a number have two meanings in one connection.

import { IS_FIREFOX, sectionsOf } from "./description.js";

const EXTENSION = /^a=extmap:(\d+)\S* (\S+).*\r\n/gm;

/** The highest number of the one-byte form, which is the only one that Firefox takes. */
const HIGHEST_SHORT = 14;

/** @param {string} sdp @param {(id: string, uri: string) => boolean} isKept */
const keepOnly = (sdp, isKept) => sdp.replace(EXTENSION, (line, id, uri) => (isKept(id, uri) ? line : ""));

/**
 * Leaves out of this browser's offer each extension whose number can't be used. libwebrtc keeps the numbers of an offer that was
 * never set, though the other party has used them since. Firefox uses no number twice, and so can run past those that it takes.
 * @param {string} offer
 */
export function withoutClashes(offer, isFirefox = IS_FIREFOX) {
  /** @type {Map<string, string>} */
  const meanings = new Map();
  return keepOnly(offer, (id, uri) => {
    if (!meanings.has(id)) meanings.set(id, uri);
    return meanings.get(id) === uri && !(isFirefox && Number(id) > HIGHEST_SHORT);
  });
}

/**
 * Leaves out of the other party's description the extensions that this one declined. Answering it once more, a browser might
 * take them, unknown to the other party, which may since have given their numbers other meanings.
 * @param {string} remote
 * @param {string} [local]
 */
export function asAgreed(remote, local) {
  const agreed = sectionsOf(local).map((section) => [...section.matchAll(EXTENSION)].map(([, id, uri]) => `${id} ${uri}`));
  return sectionsOf(remote).map((section, place) => keepOnly(section, (id, uri) => agreed[place]?.includes(`${id} ${uri}`))).join("");
}
