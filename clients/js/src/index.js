import { Call } from "./call.js";
import { isForLibrary } from "./credential.js";
import { isFirefox, throughEdges } from "./description.js";
import { lastingStorage, usualStorage } from "./memory.js";
import { Room } from "./room.js";
import { RoomUser } from "./room-user.js";
import { SignalledCall } from "./signalled.js";
import { Unsettled } from "./unsettled.js";

export { lateFilter } from "./late.js";
export { failOverTurn } from "./turn.js";

/** @typedef {import("./credential.js").Credential} Credential */
/** @typedef {import("./call.js").Call} MeshlineCall */
/** @typedef {import("./signalled.js").SignalledCall} MeshlineSignalledCall */
/** @typedef {import("./signalled.js").Description} Description */
/** @typedef {import("./room.js").Room} MeshlineRoom */
/** @typedef {import("./room.js").Entry} RoomEntry */
/** @typedef {import("./call.js").Events} Events */
/** @typedef {import("./call.js").Route} Route */
/** @typedef {import("./call.js").Refusal} Refusal */

/**
 * @typedef {object} Options For a call whose descriptions go by Meshline's messages.
 * @property {() => RTCPeerConnection} [newConnection] Makes another connection like the first, with its tracks.
 *   It is needed when a DTLS handshake fails, and in Firefox when the other page has been reloaded.
 * @property {import("./state.js").StateStorage} [storage] Where to keep the cursors, if not in `sessionStorage`, or without that in memory.
 * @property {number} [window] How many of the other party's messages may come in one round trip, from 1 (the default) to 1,024.
 *   So many can also come again, as `mayBeRepeat`, if this page loses its storage. So raise it only if the app can drop repeats.
 *   See `journal/decisions/call-control/a-window-of-messages.md`.
 */

/**
 * @typedef {object} SignalledOptions For a call whose descriptions the app carries.
 * @property {(description: Description) => unknown} sendDescription Takes one of this party's to the other. Give the other's to `handle`.
 */

/**
 * Joins a call with any WebRTC party, over the app's own signalling. The package makes the offers and answers, and party A's is first.
 * @overload
 * @param {Credential} credential What the app's backend minted for this party.
 * @param {RTCPeerConnection} peerConnection A new one, with `bundlePolicy: "max-bundle"`.
 * @param {SignalledOptions} options
 * @returns {SignalledCall}
 */
/**
 * Joins a call with a party that does the same, over Meshline's messages. The app only adds and plays tracks.
 * After a reload, join again with the same credential and a new connection.
 * @overload
 * @param {Credential} credential What the app's backend minted for this party, with the claim `pages`.
 * @param {RTCPeerConnection} peerConnection A new one, with `bundlePolicy: "max-bundle"`.
 * @param {Options} [options]
 * @returns {Call}
 */
/**
 * @param {Credential} credential
 * @param {RTCPeerConnection} peerConnection
 * @param {Options & Partial<SignalledOptions>} [options]
 */
export function join(credential, peerConnection, { sendDescription, ...options } = {}) {
  if (sendDescription !== undefined) {
    if (typeof sendDescription !== "function") throw new TypeError("`sendDescription` must be a function");
    return new SignalledCall(credential, peerConnection, sendDescription);
  }
  return joinByMessages(credential, peerConnection, options);
}

/** @param {Credential} credential @param {RTCPeerConnection} peerConnection @param {Options} options @param {import("./call.js").InRoom} [room] */
function joinByMessages(credential, peerConnection, options, room) {
  if (!globalThis.crypto?.subtle) throw new TypeError("messages need WebCrypto, which a page has only by HTTPS; provide it, or give `sendDescription`");
  if (isForLibrary(credential)) throw new TypeError("this token is for the library; mint one with the claim `pages`, or give `sendDescription`");
  return new Call(credential, peerConnection, options, room);
}

/** Takes the place of the connection in a call that is joined only for its mail. */
const NO_CONNECTION = /** @type {RTCPeerConnection} */ (/** @type {unknown} */ ({ signalingState: "closed", addEventListener() {}, close() {} }));

/**
 * Joins a room of up to four, all of whom do the same. Listen to it, and then give this user's entries to its `update`,
 * at first and whenever they change. After a reload, do the same with the same entries.
 * @param {Omit<Options, "newConnection"> & {newConnection: (peer: string) => RTCPeerConnection, user?: string}} options
 *   Those of `join`, but `newConnection` makes every connection, and is told for whom. `user` is this person's name, as
 *   their tokens have it. With it, a room that has no call can collect their last messages too.
 */
export function joinRoom({ newConnection, storage, window, user }) {
  if (user !== undefined && typeof user !== "string") throw new TypeError("`user` must be a string");
  if (typeof newConnection !== "function") throw new TypeError("a room needs the option `newConnection`");
  const unsettled = new Unsettled(storage ?? lastingStorage(), storage ?? usualStorage());
  return new Room(({ peer, credential }, room) => {
    const connection = room.host ? NO_CONNECTION : newConnection(peer);
    try {
      return joinByMessages(credential, connection, { newConnection: () => newConnection(peer), storage, window }, room);
    } catch (error) {
      connection?.close();
      throw error;
    }
  }, unsettled, new RoomUser(globalThis.sessionStorage ?? storage ?? usualStorage(), user));
}

/**
 * The same as `join` with the option `sendDescription`.
 * @param {Credential} credential
 * @param {RTCPeerConnection} peerConnection
 * @param {SignalledOptions["sendDescription"]} sendDescription
 */
export const joinServer = (credential, peerConnection, sendDescription) => new SignalledCall(credential, peerConnection, sendDescription);

/**
 * The other party's description, as a party without this package must set it. A backend can do this for an app that knows
 * nothing of Meshline.
 * @param {Pick<Credential, "ice" | "floating_candidates">} credential That of the party which gets the description, or a sidecar's answer.
 * @param {Description} description
 * @param {string} [userAgent] That party's `User-Agent`, if it is a browser. Without it, Firefox can't answer a call.
 * @returns {Description}
 */
export function descriptionFor({ ice, floating_candidates: candidates = ice.candidates }, { type, sdp }, userAgent) {
  return { type, sdp: throughEdges(sdp, { ...ice, candidates }, isFirefox(userAgent)) };
}
