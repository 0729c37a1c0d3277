"""Mints the two credentials of a call, for a backend that does not use `meshline minter`. Needs PyJWT and cryptography.

    python3 mint.py URL[,URL...] ISSUER_KEY FROM_SITE TO_SITE A.json B.json [VIDEO_KBPS]

Each URL is a relay's admin address, from which the directory is fetched. The key that signs it is read from `publisher.pub`,
and the ICE key, for browsers, from `ice.key`, both beside the issuer's.
"""

import base64
import hashlib
import hmac
import json
import math
import queue
import secrets
import struct
import sys
import threading
import time
import tomllib
import urllib.request
from collections.abc import Iterator
from http.client import HTTPException
from itertools import islice
from pathlib import Path
from typing import Any

import jwt
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

EDGES_BY_SITE = (4, 2, 1)  # at the home site, then at each of its nearest neighbours
SPARES = 16  # more at the home site, for when its edges are all stopped
REGION_KM = 1000  # cells that are no farther than the nearest plus this share its calls
WORD = 2**64


def mix(a, b):
    """Meshline's rendezvous hash. Only the eight heaviest running relays of a site take a new call."""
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


def relays_at(site: dict[str, Any], call_id: int) -> Iterator[dict[str, Any]]:
    """How the call reaches each of a site's relays, best first."""
    for relay in sorted(site.get("relay", []), key=lambda relay: -mix(call_id, site["id"] << 8 | relay["number"])):
        host, port = relay["address"].rsplit(":", 1)
        # Each of a relay's lanes has an equal range of the id's lowest 16 bits.
        lane = (call_id & 0xFFFF) * relay.get("lanes", 1) >> 16
        yield {
            "name": f"{site['name']}/{relay['number']}",
            "id": {"site": site["id"], "index": relay["number"]},
            "address": f"{host}:{int(port) + lane}",
            "key": relay["exchange_key"],
            **{key: relay[key] for key in ("ipv6", "tcp_port", "web") if key in relay},
        }


def edges_near(sites, home, call_id):
    with_relays = (name for name in fallback_sites(sites[home], call_id) if sites[name].get("relay"))
    for name, count in zip([home, *with_relays], EDGES_BY_SITE):
        yield from islice(relays_at(sites[name], call_id), count)


def distance_km(a, b):
    (lat_a, lon_a), (lat_b, lon_b) = (map(math.radians, site.get("position", (0, 0))) for site in (a, b))
    cosine = math.sin(lat_a) * math.sin(lat_b) + math.cos(lat_a) * math.cos(lat_b) * math.cos(lon_a - lon_b)
    return 6371 * math.acos(max(-1, min(cosine, 1)))


def cell_near(sites, home, cells, call_id):
    """Where the call's messages are stored. Both tokens must name the same cell, for the call's whole life."""
    km = {cell["id"]: distance_km(sites[home], sites[cell["proxies"][0].rsplit("/", 1)[0]]) for cell in cells if not cell.get("retiring")}
    near = [id for id in km if km[id] <= min(km.values()) + REGION_KM]
    return max(near, key=lambda id: mix(call_id, id), default=None)


def floating_by_site(sites: dict[str, Any], edges: list[dict[str, Any]], call_id: int) -> dict[int, str]:
    """The floating address of each site whose first edge has any. It may be two, joined by `+`."""
    found = {}
    for edge in reversed(edges):
        relays = sites[edge["name"].rsplit("/", 1)[0]]["relay"]
        own = next(it for it in relays if it["number"] == edge["id"]["index"]).get("floating") or [""]
        found[edge["id"]["site"]] = own[mix(call_id, 0) % len(own)]
    return found


def candidates(edges, floating):
    """UDP at each edge's address, then at its IPv6 address, and then TCP at each edge's two.

    For UDP, a site's floating address stands for all its edges.
    """
    places = [(*edge["address"].replace("[", "").replace("]", "").rsplit(":", 1), edge) for edge in edges]
    udp, sites = [], [edge["id"]["site"] for edge in edges]
    for n, (ip, port, edge) in enumerate(places):
        if not floating.get(sites[n]):
            udp.append((ip, edge.get("ipv6"), port))
        elif sites.index(sites[n]) == n:
            udp.append((*floating[sites[n]].partition("+")[::2], port))
    found = [("udp", ip, port, "") for ip, _, port in udp]
    found += [("udp", ipv6, port, "") for _, ipv6, port in udp if ipv6]
    for ip, _, edge in places:
        if "tcp_port" in edge:
            found += [("tcp", host, edge["tcp_port"], " tcptype passive") for host in (edge.get("ipv6"), ip) if host]
    return [
        f"candidate:{n + 1} 1 {protocol} {2130706431 - 256 * n} {ip} {port} typ host{more}"
        for n, (protocol, ip, port, more) in enumerate(found)
    ]


def ice_part(issuer, ice_key, claims, call_id, edges, floating):
    """What a browser needs. The ufrag holds the token's claims and their signature, and the password is their HMAC."""
    fields = [claims[key] for key in ("home", "peer_home", "video_kbps")]
    user = b"\0" + hashlib.sha256(claims["sub"].encode()).digest()[:8] if claims.get("sub") else b""
    packed = struct.pack(">BBBBIQQ", 2 if user else 1, claims["party"] == "b", *fields, call_id, claims["exp"])
    ufrag = base64.b64encode(packed + user)
    pwd = base64.b64encode(hmac.digest(ice_key, ufrag, "sha256")[:18])
    key = issuer.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw)
    ufrag += base64.b64encode(key[:2] + issuer.sign(b"meshline ufrag " + ufrag))
    return {"ufrag": ufrag.decode(), "pwd": pwd.decode(), "candidates": candidates(edges, floating)}


def decode(text):
    return base64.urlsafe_b64decode(text.strip() + "==")


class Directory:
    """The newest directory that any of a few relays has. A backend keeps one, and calls `refresh` every few seconds."""

    def __init__(self, urls, publisher):
        self.urls, self.publisher = urls, Ed25519PublicKey.from_public_bytes(publisher)
        self.version, self.tags, self.contents = (-1, b""), {}, None
        self.asking, self.answers, self.text = {}, queue.SimpleQueue(), None

    def refresh(self):
        # A relay may answer as slowly as it likes, so each has a thread, and only one.
        for url in self.urls:
            if url not in self.asking or not self.asking[url].is_alive():
                self.asking[url] = threading.Thread(target=self.fetch, args=[url], daemon=True)
                self.asking[url].start()
        deadline = time.monotonic() + 5
        for thread in self.asking.values():
            thread.join(max(0, deadline - time.monotonic()))
        while not self.answers.empty():
            url, file, tag = self.answers.get()
            try:
                self.accept(file)
                self.tags[url] = tag
            except (ValueError, InvalidSignature):
                continue  # The relay lies.
        if self.text is not None:
            # If this fails, the one that is held is out of date, so the error is not caught.
            self.contents, self.text = tomllib.loads(self.text), None
        if not self.contents:
            raise RuntimeError("no relay gave a directory that the publisher had signed")
        return self.contents

    def fetch(self, url):
        request = urllib.request.Request(f"{url}/v1/directory", headers={"If-None-Match": self.tags.get(url, "")})
        try:
            with urllib.request.urlopen(request, timeout=5) as response:
                self.answers.put((url, response.read().decode(), response.headers.get("ETag", "")))
        except (OSError, HTTPException, ValueError):
            pass  # It has nothing new (304), or it is down.

    def accept(self, file):
        """The first line is signed, and has the hash of the rest."""
        head, text = file.split("\n", 1)
        statement, signature = head.split(" signature=")
        self.publisher.verify(decode(signature), statement.encode())
        fields = dict(word.split("=") for word in statement.split()[2:])
        version = int(fields["serial"]), hashlib.sha256(text.encode()).digest()
        if version[1] != decode(fields["sha256"]):
            raise ValueError("the text is not the one that was signed")
        if version > self.version:
            self.version, self.text = version, text


def mint(directory, issuer, ice_key, homes, video_kbps=0, valid_s=3600, users=(None, None), pages=False):
    """Returns the credentials of parties A and B. Each may send audio, and up to `video_kbps` of video.

    Name their `users`, and the operator can deny them. Set `pages` if they are web pages that use `clients/js`.
    """
    sites = {site["name"]: site for site in directory["site"]}
    call, secret = secrets.token_hex(12), secrets.token_urlsafe(32)
    call_id = int.from_bytes(hashlib.sha256(call.encode()).digest()[:8], "big")
    cell = cell_near(sites, homes[0], directory.get("cell", []), call_id)
    since = int(time.time())

    def credential(party, home, peer_home):
        edges = list(edges_near(sites, home, call_id))
        claims = {
            "call": call,
            "party": party,
            "video_kbps": video_kbps,
            "exp": since + valid_s,
            "since": since,
            "first_exp": since + valid_s,
            "pages": pages or None,
            "edges": [256 * edge["id"]["site"] + edge["id"]["index"] for edge in edges],
            "home": sites[home]["id"],
            "peer_home": sites[peer_home]["id"],
            "cell": cell,
            "one_file": next((it.get("one_file") for it in directory.get("cell", []) if it["id"] == cell), None),
            "aud": directory.get("audience"),
            "sub": users[party == "b"],
        }
        token = jwt.encode({key: value for key, value in claims.items() if value is not None}, issuer, algorithm="EdDSA")
        ice = ice_part(issuer, ice_key, claims, call_id, edges, {} if pages else floating_by_site(sites, edges, call_id))
        spares = list(islice(relays_at(sites[home], call_id), EDGES_BY_SITE[0], EDGES_BY_SITE[0] + SPARES))
        return {"call": call, "party": party, "token": token, "secret": secret, "edges": edges, "spares": spares, "ice": ice}

    return credential("a", *homes), credential("b", *reversed(homes))


if __name__ == "__main__":
    if len(sys.argv) not in (7, 8):
        sys.exit(__doc__)
    urls, key_file, site_a, site_b, *outputs = sys.argv[1:7]
    video_kbps = int(sys.argv[7]) if len(sys.argv) == 8 else 0
    files = Path(key_file), Path(key_file).with_name("ice.key"), Path(key_file).with_name("publisher.pub")
    seed, ice_key, publisher = (decode(file.read_text()) for file in files)
    directory, issuer = Directory(urls.split(","), publisher).refresh(), Ed25519PrivateKey.from_private_bytes(seed)
    for output, credential in zip(outputs, mint(directory, issuer, ice_key, (site_a, site_b), video_kbps)):
        Path(output).touch(mode=0o600)
        # A file that was there keeps its mode. That of a device, such as /dev/stdout, is not ours to change.
        if Path(output).is_file():
            Path(output).chmod(0o600)
        Path(output).write_text(json.dumps(credential, indent=2))
