import { Call } from "./call.js";
import { isForLibrary } from "./credential.js";

export { lateFilter } from "./late.js";
export { joinServer } from "./server.js";
export { failOverTurn } from "./turn.js";

/** @typedef {import("./credential.js").Credential} Credential */
/** @typedef {import("./call.js").Call} MeshlineCall */
/** @typedef {import("./call.js").Events} Events */
/** @typedef {import("./call.js").Route} Route */
/** @typedef {import("./call.js").Refusal} Refusal */

/**
 * @typedef {object} Options
 * @property {() => RTCPeerConnection} [newConnection] Makes another connection like the first, with its tracks.
 *   It is needed when a DTLS handshake fails, and in Firefox when the other page has been reloaded.
 * @property {import("./state.js").StateStorage} [storage] Where to keep the cursors, if not in `sessionStorage`.
 * @property {number} [window] How many of the other party's messages may come in one round trip, from 1 (the default) to 1,024.
 *   So many can also come again, as `mayBeRepeat`, if this page loses its storage. So raise it only if the app can drop repeats.
 *   See `journal/decisions/call-control/a-window-of-messages.md`.
 */

/**
 * Joins a call. From here on the package makes the offers and answers, and the app only adds and plays tracks.
 * After a reload, join again with the same credential and a new connection.
 *
 * @param {Credential} credential What the app's backend minted for this party, with the claim `pages`.
 * @param {RTCPeerConnection} peerConnection A new one, with `bundlePolicy: "max-bundle"` and no ICE servers.
 * @param {Options} [options]
 */
export function join(credential, peerConnection, options = {}) {
  if (isForLibrary(credential)) throw new TypeError("this token is for the library; mint one with the claim `pages`");
  return new Call(credential, peerConnection, options);
}
