// Mints the two credentials of a call, for a backend that does not use `meshline minter`. Run `npm ci` first.
//
//     node mint.mjs URL[,URL...] ISSUER_KEY FROM_SITE TO_SITE A.json B.json [VIDEO_KBPS]
//
// Each URL is a relay's admin address, from which the directory is fetched. The key that signs it is read from `publisher.pub`,
// and the ICE key, for browsers, from `ice.key`, both beside the issuer's.

import { createHash, createHmac, createPrivateKey, createPublicKey, randomBytes, sign, verify } from "node:crypto";
import { chmodSync, readFileSync, statSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { SignJWT } from "jose";
import { parse } from "smol-toml";

const EDGES_BY_SITE = [4, 2, 1]; // at the home site, then at each of its nearest neighbours
const SPARES = 16; // more at the home site, for when its edges are all stopped
const REGION_KM = 1000; // cells that are no farther than the nearest plus this share its calls
const PKCS8_ED25519 = Buffer.from("302e020100300506032b657004220420", "hex"); // what precedes a bare seed

// Meshline's rendezvous hash. Only the eight heaviest running relays of a site take a new call.
function mix(a, b) {
  const word = (x) => BigInt.asUintN(64, x);
  let x = a ^ word(BigInt(b + 1) * 0x9e3779b97f4a7c15n);
  x = word((x ^ (x >> 30n)) * 0xbf58476d1ce4e5b9n);
  x = word((x ^ (x >> 27n)) * 0x94d049bb133111ebn);
  return x ^ (x >> 31n);
}

const ranked = (items, callId, key) => [...items].sort((a, b) => Number(mix(callId, key(b)) - mix(callId, key(a))));

// The first `spread` neighbours share a site's calls. Relays work out the same order.
function fallbackSites({ id, neighbours = [], spread = 1 }, callId) {
  const equals = neighbours.slice(0, spread);
  const first = Number(mix(callId, id) % BigInt(Math.max(equals.length, 1)));
  return [...equals.slice(first), ...equals.slice(0, first), ...neighbours.slice(spread)];
}

// Each of a relay's lanes has an equal range of the id's lowest 16 bits.
const laneOf = (relay, callId) => (Number(callId & 0xffffn) * (relay.lanes ?? 1)) >> 16;

/**
 * How the call reaches a site's relays, best first.
 * @param {{id: number, name: string, relay?: object[]}} site
 * @param {bigint} callId
 * @param {number} skip how many of the best to leave out
 * @param {number} count
 */
function relaysAt(site, callId, skip, count) {
  const relays = ranked(site.relay ?? [], callId, (relay) => (site.id << 8) | relay.number);
  return relays.slice(skip, skip + count).map((relay) => ({
    name: `${site.name}/${relay.number}`,
    id: { site: site.id, index: relay.number },
    address: relay.address.replace(/\d+$/, (port) => Number(port) + laneOf(relay, callId)),
    ipv6: relay.ipv6,
    tcp_port: relay.tcp_port,
    web: relay.web,
    key: relay.exchange_key,
  }));
}

function edgesNear(sites, home, callId) {
  const withRelays = fallbackSites(sites.get(home), callId).filter((name) => sites.get(name).relay?.length);
  const names = [home, ...withRelays].slice(0, EDGES_BY_SITE.length);
  return names.flatMap((name, place) => relaysAt(sites.get(name), callId, 0, EDGES_BY_SITE[place]));
}

function distanceKm(...sites) {
  const [[latA, lonA], [latB, lonB]] = sites.map(({ position = [0, 0] }) => position.map((it) => (it * Math.PI) / 180));
  const cosine = Math.sin(latA) * Math.sin(latB) + Math.cos(latA) * Math.cos(latB) * Math.cos(lonA - lonB);
  return 6371 * Math.acos(Math.max(-1, Math.min(cosine, 1)));
}

// Where the call's messages are stored. Both tokens must name the same cell, for the call's whole life.
function cellNear(sites, home, cells, callId) {
  const km = (cell) => distanceKm(sites.get(home), sites.get(cell.proxies[0].replace(/\/\d+$/, "")));
  const near = cells.filter((cell) => km(cell) <= Math.min(...cells.map(km)) + REGION_KM);
  return ranked(near, callId, (cell) => cell.id)[0]?.id ?? null;
}

/**
 * The floating address of each site whose first edge has any. It may be two, joined by `+`.
 * @param {Map<string, any>} sites @param {any[]} edges @param {bigint} callId
 * @returns {Map<number, string | undefined>}
 */
function floatingBySite(sites, edges, callId) {
  return new Map(edges.toReversed().map(({ name, id }) => {
    const { floating = [] } = sites.get(name.replace(/\/\d+$/, "")).relay.find((it) => it.number === id.index);
    return [id.site, floating[Number(mix(callId, 0) % BigInt(floating.length || 1))]];
  }));
}

// UDP at each edge's address, then at its IPv6 address, and then TCP at each edge's two.
// For UDP, a site's floating address stands for all its edges.
function candidates(edges, floating) {
  const places = edges.map((edge) => {
    const [ip, port] = edge.address.replace(/[[\]]/g, "").split(/:(?=\d+$)/);
    return { ...edge, ip, port };
  });
  const udp = places.flatMap((place) => {
    const [ip, ipv6] = floating.get(place.id.site)?.split("+") ?? [];
    return !ip ? [place] : places.find((it) => it.id.site === place.id.site) === place ? [{ ...place, ip, ipv6 }] : [];
  });
  const found = [
    ...udp.map(({ ip, port }) => ["udp", ip, port]),
    ...udp.map(({ ipv6, port }) => ["udp", ipv6, port]),
    ...places.flatMap(({ ipv6, ip, tcp_port }) => [ipv6, ip].map((host) => ["tcp", host, tcp_port])),
  ];
  return found.filter(([, ip, port]) => ip && port).map(([protocol, ip, port], n) => {
    const line = `candidate:${n + 1} 1 ${protocol} ${2130706431 - 256 * n} ${ip} ${port} typ host`;
    return protocol === "tcp" ? `${line} tcptype passive` : line;
  });
}

// What a browser needs. The ufrag holds the token's claims and their signature, and the password is their HMAC.
function icePart(issuer, iceKey, claims, user, callId, edges, floating) {
  const bytes = Buffer.alloc(user ? 33 : 24);
  bytes.set([user ? 2 : 1, Number(claims.party === "b"), claims.home, claims.peer_home]);
  bytes.writeUInt32BE(claims.video_kbps, 4);
  bytes.writeBigUInt64BE(callId, 8);
  bytes.writeBigUInt64BE(BigInt(claims.exp), 16);
  if (user) createHash("sha256").update(user).digest().copy(bytes, 25);
  const ufrag = bytes.toString("base64");
  const pwd = createHmac("sha256", iceKey).update(ufrag).digest().toString("base64", 0, 18);
  const key = Buffer.from(issuer.export({ format: "jwk" }).x, "base64url");
  const signature = Buffer.concat([key.subarray(0, 2), sign(null, Buffer.from(`meshline ufrag ${ufrag}`), issuer)]);
  return { ufrag: ufrag + signature.toString("base64"), pwd, candidates: candidates(edges, floating) };
}

// The newest directory that any of a few relays has. A backend keeps one, and calls `refresh` every few seconds.
class Directory {
  #urls; #publisher; #contents; #version = ""; #tags = {};

  constructor(urls, publisher) {
    this.#urls = urls;
    this.#publisher = createPublicKey({ key: { kty: "OKP", crv: "Ed25519", x: publisher.toString("base64url") }, format: "jwk" });
  }

  async refresh() {
    // A relay may have nothing new (304), or be down, or lie.
    await Promise.allSettled(this.#urls.map(async (url) => {
      const headers = { "if-none-match": this.#tags[url] ?? "" };
      const response = await fetch(`${url}/v1/directory`, { headers, signal: AbortSignal.timeout(5000) });
      if (response.ok && this.#accept(await response.text())) this.#tags[url] = response.headers.get("etag");
    }));
    if (!this.#contents) throw new Error("no relay gave a directory that the publisher had signed");
    return this.#contents;
  }

  // The first line is signed, and has the hash of the rest. Says whether the file is genuine.
  #accept(file) {
    const [, statement, signature, text] = file.match(/^([^\n]*) signature=(\S+)\n(.*)$/s);
    const { serial, sha256 } = Object.fromEntries(statement.split(" ").map((word) => word.split("=")));
    const digest = createHash("sha256").update(text).digest();
    const isSigned = verify(null, Buffer.from(statement), this.#publisher, Buffer.from(signature, "base64url"));
    if (!isSigned || digest.toString("base64url") !== sha256) return false;
    const version = serial.padStart(20, "0") + digest.toString("hex");
    if (version > this.#version) [this.#version, this.#contents] = [version, parse(text)];
    return true;
  }
}

// Returns the credentials of parties A and B. Each may send audio, and up to `videoKbps` of video.
// Name their `users`, and the operator can deny them. Set `pages` if they are web pages that use `clients/js`.
async function mint(directory, issuer, iceKey, [siteA, siteB], videoKbps = 0, validS = 3600, users = [], pages = false) {
  const sites = new Map(directory.site.map((site) => [site.name, site]));
  const [call, secret] = [randomBytes(12).toString("hex"), randomBytes(32).toString("base64url")];
  const callId = createHash("sha256").update(call).digest().readBigUInt64BE();
  const cell = cellNear(sites, siteA, (directory.cell ?? []).filter((it) => !it.retiring), callId);
  const since = Math.floor(Date.now() / 1000);
  const exp = since + validS;

  async function credential(party, home, peerHome) {
    const claims = { call, party, video_kbps: videoKbps, exp, home: sites.get(home).id, peer_home: sites.get(peerHome).id, cell };
    const [aud, sub] = [directory.audience, users[Number(party === "b")]];
    const edges = edgesNear(sites, home, callId);
    const named = edges.map(({ id }) => 256 * id.site + id.index);
    const { one_file } = directory.cell?.find((it) => it.id === cell) ?? {};
    const more = { aud, sub, since, one_file, first_exp: exp, edges: named, pages: pages || undefined };
    const token = await new SignJWT({ ...claims, ...more }).setProtectedHeader({ alg: "EdDSA" }).sign(issuer);
    const spares = relaysAt(sites.get(home), callId, EDGES_BY_SITE[0], SPARES);
    const ice = icePart(issuer, iceKey, claims, sub, callId, edges, pages ? new Map() : floatingBySite(sites, edges, callId));
    return { call, party, token, secret, edges, spares, ice };
  }

  return [await credential("a", siteA, siteB), await credential("b", siteB, siteA)];
}

const [urls, keyFile, siteA, siteB, fileA, fileB, videoKbps = "0"] = process.argv.slice(2);
if (!fileB) {
  console.error("usage: node mint.mjs URL[,URL...] ISSUER_KEY FROM_SITE TO_SITE A.json B.json [VIDEO_KBPS]");
  process.exit(2);
}
const readKey = (file) => Buffer.from(readFileSync(file, "utf8").trim(), "base64url");
const [seed, iceKey, publisher] = [keyFile, ...["ice.key", "publisher.pub"].map((name) => join(dirname(keyFile), name))].map(readKey);
const issuer = createPrivateKey({ key: Buffer.concat([PKCS8_ED25519, seed]), format: "der", type: "pkcs8" });
const directory = await new Directory(urls.split(","), publisher).refresh();
const credentials = await mint(directory, issuer, iceKey, [siteA, siteB], Number(videoKbps));
[fileA, fileB].forEach((output, party) => {
  // A file that is there keeps its mode. That of a device, such as /dev/stdout, is not ours to change.
  if (statSync(output, { throwIfNoEntry: false })?.isFile()) chmodSync(output, 0o600);
  writeFileSync(output, JSON.stringify(credentials[party], null, 2), { mode: 0o600 });
});
