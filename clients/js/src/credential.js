// What the app's backend gives a party.

import { USUAL_DEADLINE_MS } from "./age.js";
import { fromBase64 } from "./seal.js";

/**
 * @typedef {object} Credential
 * @property {string} call
 * @property {"a" | "b"} party
 * @property {string} token
 * @property {string} secret
 * @property {Edge[]} edges Best first.
 * @property {{ufrag: string, pwd: string, candidates: string[]}} ice
 * @property {string[]} [floating_candidates] For a party without this package, in place of those in `ice`.
 * @property {RTCIceServer[]} [iceServers] The fleet's TURN servers, for a network that gives no other way to an edge.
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
 * @returns {{exp?: number, sub?: string, cell?: number, one_file?: boolean, pages?: boolean, since?: number, edges?: number[], deadline_ms?: number} | undefined}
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

/** Whether the mailbox can acknowledge a message that the other party has yet to get. @param {Credential} credential */
export const hasStoredMail = (credential) => hasMailbox(credential) && claimsOf(credential)?.one_file !== true;

/** The app's name for the holder, if the token has one. @param {Credential} credential */
export const userOf = (credential) => claimsOf(credential)?.sub;

/** The greatest age at which media is played, in ms. @param {Credential} credential */
export const deadlineOf = (credential) => claimsOf(credential)?.deadline_ms ?? USUAL_DEADLINE_MS;

/** When the call's first token was minted, in ms by the backend's clock. Earlier tokens don't say. @param {Credential} credential */
export function mintedAt(credential) {
  const since = claimsOf(credential)?.since;
  return since === undefined ? undefined : since * 1000;
}

/** Whether the token has expired by this machine's clock, which may be wrong. @param {Credential} credential */
export const hasLapsed = (credential) => Date.now() / 1000 >= (claimsOf(credential)?.exp ?? Infinity);

/** A call lasts at most a day beyond its token's expiry, and its mail is kept for a day. */
const VOID_AFTER_S = 2 * 86_400;

/** Whether the token is too old to collect anything, by this machine's clock. @param {Credential} credential */
export const isVoid = (credential) => Date.now() / 1000 >= (claimsOf(credential)?.exp ?? Infinity) + VOID_AFTER_S;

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

/** The most relays that a page remembers beside those of its credential: two credentials' worth. */
const MOST_LEARNED = 16;

/** The priority of a credential's first candidate, and one that ranks below all of them (RFC 8445, section 5.1.2.1). */
const TOP_PRIORITY = 2_130_706_431;
const LOW_PRIORITY = TOP_PRIORITY - (64 << 8);

/**
 * An edge's candidates, without their foundation and component.
 * @param {Edge} edge
 * @param {number} priority That of UDP.
 * @param {number} tcpPriority
 */
function linesOf({ address, ipv6, tcp_port }, priority, tcpPriority) {
  const [host, port] = address.split(/:(?=\d+$)/);
  const ips = [host.replace(/[[\]]/g, ""), ...(ipv6 ? [ipv6] : [])];
  return ips.flatMap((ip) => [
    `udp ${priority} ${ip} ${port} typ host`,
    ...(tcp_port ? [`tcp ${tcpPriority} ${ip} ${tcp_port} typ host tcptype passive`] : []),
  ]);
}

/**
 * The candidates at the edges' own addresses, by which this package fails over. A credential that is not for pages may have
 * floating addresses in their place.
 * @param {Credential} credential
 */
function ownCandidates(credential) {
  const { edges, ice } = credential;
  if (candidatesOf(credential, edges).length === ice.candidates.length) return ice.candidates;
  const priority = (/** @type {number} */ rank) => TOP_PRIORITY - (rank << 8);
  const lines = edges.flatMap((edge, rank) => linesOf(edge, priority(rank), priority(edges.length + rank)));
  return lines.map((line, n) => `candidate:${n + 1} 1 ${line}`);
}

/**
 * Adds the relays that an edge has `told` of to those that were `learned` before. Its word replaces that of an earlier edge.
 * @param {Edge[]} learned
 * @param {Edge[]} told
 */
export function learn(learned, told) {
  const isSame = (/** @type {Edge} */ a, /** @type {Edge} */ b) => JSON.stringify(a) === JSON.stringify(b);
  const fresh = told.map((edge) => learned.find((it) => isSame(it, edge)) ?? edge);
  return [...fresh, ...learned.filter((it) => !told.some(({ name }) => name === it.name))].slice(0, MOST_LEARNED);
}

/**
 * The edges and candidates of a credential, and after those of each site, the ones that have been `learned` since.
 * @param {Credential} credential
 * @param {Edge[]} learned
 */
export function withEdges(credential, learned) {
  const { edges, ice } = credential;
  const added = learned.filter((edge) => !edges.some(({ name }) => name === edge.name));
  const lines = added.flatMap((edge) => linesOf(edge, LOW_PRIORITY, LOW_PRIORITY - 256));
  const all = [...edges, ...added];
  const rank = (/** @type {Edge} */ edge) => all.findIndex(({ id }) => id.site === edge.id.site);
  return {
    edges: added.length > 0 ? [...all].sort((a, b) => rank(a) - rank(b)) : all,
    ice: { ...ice, candidates: [...ownCandidates(credential), ...lines.map((line, n) => `candidate:n${n} 1 ${line}`)] },
  };
}
