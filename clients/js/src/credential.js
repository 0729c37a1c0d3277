// What the app's backend gives a party.

import { fromBase64 } from "./seal.js";

/**
 * @typedef {object} Credential
 * @property {string} call
 * @property {"a" | "b"} party
 * @property {string} token
 * @property {string} secret
 * @property {Edge[]} edges Best first.
 * @property {{ufrag: string, pwd: string, candidates: string[]}} ice
 */

/**
 * @typedef {object} Edge
 * @property {string} name
 * @property {{site: number, index: number}} id
 * @property {string} address
 * @property {string} [ipv6]
 * @property {number} [tcp_port]
 * @property {string} [web] The URL of its WebSocket.
 */

/**
 * The token's claims. A malformed token has none, and is left for a relay to refuse.
 * @param {Credential} credential
 * @returns {{exp?: number, cell?: number, pages?: boolean, since?: number, edges?: number[], one_file?: boolean} | undefined}
 */
function claimsOf({ token }) {
  try {
    return JSON.parse(new TextDecoder().decode(fromBase64(token.split(".")[1])));
  } catch {
    return undefined;
  }
}

/** Whether the token names a cell of the mailbox. @param {Credential} credential */
export const hasMailbox = (credential) => Number.isInteger(claimsOf(credential)?.cell);

/** Whether the token has expired by this machine's clock, which may be wrong. @param {Credential} credential */
export const hasLapsed = (credential) => Date.now() / 1000 >= (claimsOf(credential)?.exp ?? Infinity);

/** Whether that cell acknowledges nothing. @param {Credential} credential */
export const isOneFile = (credential) => claimsOf(credential)?.one_file === true;

/**
 * Whether the other party may use the library, whose messages a page can't read. A token of `84367a9` has none of these claims,
 * and is for either. The mailbox acknowledges nothing more under it.
 * @param {Credential} credential
 */
export function isForLibrary(credential) {
  const claims = claimsOf(credential);
  return claims !== undefined && claims?.pages !== true && (claims?.since ?? claims?.edges) !== undefined;
}

/**
 * The edge that an ICE candidate belongs to.
 * @param {Credential} credential
 * @param {string} ip
 * @param {number} port
 */
export function edgeAt(credential, ip, port) {
  const bare = (/** @type {string} */ host) => host.replace(/[[\]]/g, "");
  return credential.edges.find((edge) => {
    const [host, ownPort] = edge.address.split(/:(?=\d+$)/);
    return [bare(host), edge.ipv6].includes(bare(ip)) && [Number(ownPort), edge.tcp_port].includes(port);
  });
}

/**
 * The candidate lines of some edges, in the credential's order.
 * @param {Credential} credential
 * @param {Edge[]} edges
 */
export function candidatesOf(credential, edges) {
  return credential.ice.candidates.filter((line) => {
    const [ip, port] = line.split(" ").slice(4);
    return edges.some((edge) => edge === edgeAt(credential, ip, Number(port)));
  });
}
