"""Mints the two credentials of a call, as an app's backend would. Needs PyJWT and cryptography.

    python3 mint.py DIRECTORY ISSUER_KEY FROM_SITE TO_SITE A.json B.json [VIDEO_KBPS]

The ICE key, for browsers, is read from `ice.key` beside the issuer's.
"""

import base64
import hashlib
import hmac
import json
import secrets
import struct
import sys
import time
import tomllib
from pathlib import Path

import jwt
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

EDGES_BY_SITE = (4, 2, 1)  # at the home site, then at each of its nearest neighbours
WORD = 2**64


def mix(a, b):
    """Meshline's rendezvous hash. Only the eight heaviest relays of a site take a new call."""
    x = a ^ ((b + 1) * 0x9E3779B97F4A7C15 % WORD)
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9 % WORD
    x = (x ^ x >> 27) * 0x94D049BB133111EB % WORD
    return x ^ x >> 31


def fallback_sites(home, call_id):
    """The first `spread` neighbours share a site's calls. Relays work out the same order."""
    neighbours = home.get("neighbours", [])
    equals = neighbours[: home.get("spread", 1)]
    first = mix(call_id, home["id"]) % max(len(equals), 1)
    return equals[first:] + equals[:first] + neighbours[len(equals) :]


def edges_near(sites, home, call_id, lane):
    for name, count in zip([home, *fallback_sites(sites[home], call_id)], EDGES_BY_SITE):
        site = sites[name]
        ranked = sorted(site.get("relay", []), key=lambda relay: -mix(call_id, site["id"] << 8 | relay["number"]))
        for relay in ranked[:count]:
            host, port = relay["address"].rsplit(":", 1)
            yield {
                "name": f"{name}/{relay['number']}",
                "id": {"site": site["id"], "index": relay["number"]},
                "address": f"{host}:{int(port) + lane}",
                "key": relay["exchange_key"],
                **{key: relay[key] for key in ("ipv6", "tcp_port", "web") if key in relay},
            }


def candidates(edges):
    """UDP at each edge's address, then at its IPv6 address, and then TCP at each edge's two."""
    places = [(*edge["address"].replace("[", "").replace("]", "").rsplit(":", 1), edge) for edge in edges]
    found = [("udp", ip, port, "") for ip, port, _ in places]
    found += [("udp", edge["ipv6"], port, "") for _, port, edge in places if "ipv6" in edge]
    for ip, _, edge in places:
        if "tcp_port" in edge:
            found += [("tcp", host, edge["tcp_port"], " tcptype passive") for host in (edge.get("ipv6"), ip) if host]
    return [
        f"candidate:{n + 1} 1 {protocol} {2130706431 - 256 * n} {ip} {port} typ host{more}"
        for n, (protocol, ip, port, more) in enumerate(found)
    ]


def ice_part(ice_key, claims, call_id, edges):
    """What a browser needs. The ufrag holds the token's claims, and the password is their HMAC."""
    fields = [claims[key] for key in ("home", "peer_home", "video_kbps")]
    ufrag = base64.b64encode(struct.pack(">BBBBIQQ", 1, claims["party"] == "b", *fields, call_id, claims["exp"]))
    pwd = base64.b64encode(hmac.digest(ice_key, ufrag, "sha256")[:18])
    return {"ufrag": ufrag.decode(), "pwd": pwd.decode(), "candidates": candidates(edges)}


def read_key(path):
    return base64.urlsafe_b64decode(path.read_text().strip() + "=")


def mint(directory, issuer, ice_key, homes, video_kbps=0, valid_s=3600):
    """Returns the credentials of parties A and B. Each may send audio, and up to `video_kbps` of video."""
    sites = {site["name"]: site for site in directory["site"]}
    call, secret = secrets.token_hex(12), secrets.token_urlsafe(32)
    call_id = int.from_bytes(hashlib.sha256(call.encode()).digest()[:8], "big")
    lane = call_id % directory.get("lanes", 1)
    cell = max((cell["id"] for cell in directory.get("cell", [])), key=lambda id: mix(call_id, id), default=None)

    def credential(party, home, peer_home):
        claims = {
            "call": call,
            "party": party,
            "video_kbps": video_kbps,
            "exp": int(time.time()) + valid_s,
            "home": sites[home]["id"],
            "peer_home": sites[peer_home]["id"],
            "cell": cell,
        }
        token = jwt.encode(claims, issuer, algorithm="EdDSA")
        edges = list(edges_near(sites, home, call_id, lane))
        ice = ice_part(ice_key, claims, call_id, edges)
        return {"call": call, "party": party, "token": token, "secret": secret, "edges": edges, "ice": ice}

    return credential("a", *homes), credential("b", *reversed(homes))


if __name__ == "__main__":
    if len(sys.argv) not in (7, 8):
        sys.exit(__doc__)
    directory_file, key_file, site_a, site_b, *outputs = sys.argv[1:7]
    video_kbps = int(sys.argv[7]) if len(sys.argv) == 8 else 0
    directory = tomllib.loads(Path(directory_file).read_text())
    issuer = Ed25519PrivateKey.from_private_bytes(read_key(Path(key_file)))
    ice_key = read_key(Path(key_file).with_name("ice.key"))
    for output, credential in zip(outputs, mint(directory, issuer, ice_key, (site_a, site_b), video_kbps)):
        Path(output).touch(mode=0o600)
        Path(output).write_text(json.dumps(credential, indent=2))
