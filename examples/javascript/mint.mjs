// Mints the two credentials of a call, as an app's backend would. Run `npm ci` first.
//
//     node mint.mjs DIRECTORY ISSUER_KEY FROM_SITE TO_SITE A.json B.json [VIDEO_KBPS]

import { createHash, createPrivateKey, randomBytes } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { SignJWT } from "jose";
import { parse } from "smol-toml";

const EDGES_BY_SITE = [4, 2, 1]; // at the home site, then at each of its nearest neighbours
const PKCS8_ED25519 = Buffer.from("302e020100300506032b657004220420", "hex"); // what precedes a bare seed

// Meshline's rendezvous hash. Only the eight heaviest relays of a site take a new call.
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

function edgesNear(sites, home, callId, lane) {
  const names = [home, ...fallbackSites(sites.get(home), callId)].slice(0, EDGES_BY_SITE.length);
  return names.flatMap((name, place) => {
    const site = sites.get(name);
    const relays = ranked(site.relay ?? [], callId, (relay) => (site.id << 8) | relay.number);
    return relays.slice(0, EDGES_BY_SITE[place]).map((relay) => ({
      name: `${name}/${relay.number}`,
      id: { site: site.id, index: relay.number },
      address: relay.address.replace(/\d+$/, (port) => Number(port) + lane),
      ipv6: relay.ipv6,
      tcp_port: relay.tcp_port,
      key: relay.exchange_key,
    }));
  });
}

// Returns the credentials of parties A and B. Each may send audio, and up to `videoKbps` of video.
async function mint(directory, issuer, [siteA, siteB], videoKbps = 0, validFor = "1h") {
  const sites = new Map(directory.site.map((site) => [site.name, site]));
  const [call, secret] = [randomBytes(12).toString("hex"), randomBytes(32).toString("base64url")];
  const callId = createHash("sha256").update(call).digest().readBigUInt64BE();
  const lane = Number(callId % BigInt(directory.lanes ?? 1));
  const cell = ranked(directory.cell ?? [], callId, (cell) => cell.id)[0]?.id ?? null;

  async function credential(party, home, peerHome) {
    const claims = { call, party, video_kbps: videoKbps, home: sites.get(home).id, peer_home: sites.get(peerHome).id, cell };
    const token = await new SignJWT(claims).setProtectedHeader({ alg: "EdDSA" }).setExpirationTime(validFor).sign(issuer);
    return { call, party, token, secret, edges: edgesNear(sites, home, callId, lane) };
  }

  return [await credential("a", siteA, siteB), await credential("b", siteB, siteA)];
}

const [directoryFile, keyFile, siteA, siteB, fileA, fileB, videoKbps = "0"] = process.argv.slice(2);
if (!fileB) {
  console.error("usage: node mint.mjs DIRECTORY ISSUER_KEY FROM_SITE TO_SITE A.json B.json [VIDEO_KBPS]");
  process.exit(2);
}
const seed = Buffer.from(readFileSync(keyFile, "utf8").trim(), "base64url");
const issuer = createPrivateKey({ key: Buffer.concat([PKCS8_ED25519, seed]), format: "der", type: "pkcs8" });
const credentials = await mint(parse(readFileSync(directoryFile, "utf8")), issuer, [siteA, siteB], Number(videoKbps));
[fileA, fileB].forEach((output, party) => writeFileSync(output, JSON.stringify(credentials[party], null, 2), { mode: 0o600 }));
