#!/usr/bin/env python3
"""Puts three browsers at three sites in one call through an SFU, makes something fail, and prints the gaps in their audio.

It needs Go and Chromium, and exits with 1 if a gap reaches the limit.
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import pairwise
from pathlib import Path
from typing import Any

from backend import Backend

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
SFU = ROOT / "target/tools/sfu"
SFU_SITE, SITES = "frankfurt", ["london", "new-york", "madrid"]
FAULTS = {
    "crash": "the SFU's edge is killed",
    "pause": "the SFU's edge freezes",
    "drain": "the SFU's edge drains",
    "outage": "all relays of the SFU's site are killed",
    "sidecar": "the sidecar is killed and started again",
}
FAULT_S = 3


def wait_for(what: str, is_done: Callable[[], object]) -> None:
    limit = time.monotonic() + 120
    while not is_done():
        if time.monotonic() > limit:
            sys.exit(f"gave up waiting for {what}")
        time.sleep(0.1)


class Room:
    """All the processes. They end with `stack`."""

    def __init__(self, stack: contextlib.ExitStack, meshline: str) -> None:
        self.stack, self.meshline = stack, meshline
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory(ignore_cleanup_errors=True)))
        self.credentials: list[list[Any]] = []
        # For each seat and each voice that it hears: when its packets came, and how much sound they held.
        self.arrivals: dict[tuple[int, int], list[float]] = {(seat, it): [] for seat in range(3) for it in range(2)}
        self.energy = dict.fromkeys(self.arrivals, 0.0)

        subprocess.run(["go", "build", "-buildvcs=false", "-o", SFU], cwd=HERE, check=True)
        self.start(meshline, "lab", "up", HERE / "world.toml", "--dir", self.folder / "lab")
        sfu_url = self.first_line(self.start(SFU))
        self.backend = Backend(self.start_sidecar(), sfu_url)
        wait_for("the relays", (self.folder / "lab/cluster.json").exists)
        for site in SITES:
            files = [self.folder / f"{site}-{party}.json" for party in "ab"]
            self.lab("call", "--from", site, "--to", SFU_SITE, *files)
            self.credentials.append([json.loads(file.read_text()) for file in files])

    def start(self, *command: str | Path, errors: int | None = None) -> subprocess.Popen[str]:
        process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=errors, text=True)
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        return process

    @staticmethod
    def first_line(process: subprocess.Popen[str]) -> str:
        return next(process.stdout or iter(()), "").strip() or sys.exit(f"{process.args!r} did not start")

    def start_sidecar(self) -> Path:
        self.sidecar = self.start(self.meshline, "sidecar", "--dir", self.folder / "sidecar")
        return Path(json.loads(self.first_line(self.sidecar))["socket"])

    def start_browser(self, url: str, seat: int) -> None:
        flags = "--headless --disable-gpu --no-proxy-server --autoplay-policy=no-user-gesture-required"
        flags += " --use-fake-device-for-media-stream --use-fake-ui-for-media-stream"
        flags += " --no-sandbox" if os.getuid() == 0 else ""
        own = [f"--user-data-dir={self.folder}/{seat}", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*"]
        self.start("chromium", *flags.split(), *own, f"{url}/?{seat}", errors=subprocess.DEVNULL)

    def lab(self, verb: str, *arguments: str | Path) -> None:
        command: list[str | Path] = [self.meshline, "lab", verb, "--dir", self.folder / "lab", *arguments]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def serve(self, path: str, seat: int, body: Any) -> Any:
        """Answers a page."""
        if path == "credential":
            return self.credentials[seat][0]
        if path == "offer":
            return {"type": "answer", "sdp": self.backend.answer(seat, self.credentials[seat][1], body["sdp"])}
        for voice, report in enumerate(body):
            self.arrivals[seat, voice] += report["arrivals"]
            self.energy[seat, voice] = report["energy"]
        return None

    def wait_until_all_hear(self) -> None:
        since, energy = time.time(), dict(self.energy)
        wait_for("packets of every voice", lambda: all(it and it[-1] > since for it in self.arrivals.values()))
        wait_for("sound of every voice", lambda: all(self.energy[it] > energy[it] for it in energy))

    def suffer(self, fault: str, seat: int) -> float:
        """Hits the SFU's leg of a seat's call, and returns when that was."""
        own = self.credentials[seat][1]["edges"]
        wait_for("standbys", lambda: self.backend.party("GET", seat)["standbys"] == len(own) - 1)
        # A relay that has just started is a last resort for 5 s.
        time.sleep(6)
        address, began = self.backend.party("GET", seat)["edge"], time.time()
        if fault == "sidecar":
            self.sidecar.kill()
            self.sidecar.wait()
            self.start_sidecar()
        else:
            target = SFU_SITE if fault == "outage" else next(it["name"] for it in own if it["address"] == address)
            self.lab("fault", f'kind = "{fault}", target = "{target}", for_s = {FAULT_S}')
            wait_for("another edge", lambda: self.backend.party("GET", seat)["edge"] != address)
        time.sleep(FAULT_S)
        self.wait_until_all_hear()
        return began

    def gaps(self, start: float, end: float) -> list[int]:
        """The longest gap of each voice at each seat that ended between these times, in ms."""
        each = ([b - a for a, b in pairwise(it) if start < b < end] for it in self.arrivals.values())
        return [round(1000 * max(it, default=0)) for it in each]


def serve_pages(room: Room) -> str:
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            package = ROOT / "clients/js/src"
            scripts = {f"/meshline/{it.relative_to(package)}": it for it in package.rglob("*.js")}
            file = scripts.get(self.path, HERE / "page.html")
            self.reply("text/javascript" if file.suffix == ".js" else "text/html", file.read_text())

        def do_POST(self) -> None:
            _, path, seat = self.path.split("/")
            body = json.loads(self.rfile.read(int(self.headers["content-length"])))
            self.reply("application/json", json.dumps(room.serve(path, int(seat), body)))

        def reply(self, kind: str, text: str) -> None:
            with contextlib.suppress(ConnectionError):
                self.send_response_only(200)
                self.send_header("content-type", kind)
                self.end_headers()
                self.wfile.write(text.encode())

    ThreadingHTTPServer.request_queue_size = 64
    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=["crash"] * 3)
    parser.add_argument("--limit-ms", type=int, default=200)
    parser.add_argument("--meshline", default=str(ROOT / "target/release/meshline"))
    options, longest = parser.parse_args(), 0
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with contextlib.ExitStack() as stack:
        room = Room(stack, options.meshline)
        url = serve_pages(room)
        for seat in range(len(SITES)):
            room.start_browser(url, seat)
        room.wait_until_all_hear()
        print(f"Browsers in {', '.join(SITES)} hear each other through an SFU in {SFU_SITE}.", flush=True)
        for turn, fault in enumerate(options.faults):
            began = room.suffer(fault, turn % len(SITES))
            usual, gaps = max(room.gaps(began - FAULT_S, began)), room.gaps(began, time.time())
            print(f"{FAULTS[fault]}: longest gaps {gaps} ms, and {usual} before it", flush=True)
            longest = max(longest, *gaps)
    sys.exit(longest >= options.limit_ms)


if __name__ == "__main__":
    main()
