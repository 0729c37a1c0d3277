"""`meshline sidecar`, and an ICE-lite server behind it that has one port for all its connections."""

import http.client
import json
import socket
import subprocess
from typing import Any

from .stock import MESHLINE, Fleet, Ice, Talker, attribute, attributes, end_process, loop, need, pair, receive, scratch_folder, start_process, stun

USERNAME, MAPPED_ADDRESS, PASSWORD = 6, 0x20, "p" * 22


class Sidecar:
    """The process, and its server. A connection goes on sending to the last address that checked it."""

    def __init__(self, *flags: str, folder: str | None = None, ip: str = "127.0.0.1") -> None:
        self.folder, self.flags = folder or scratch_folder(), flags
        self.connections: dict[str, Connection] = {}
        self.sock = socket.socket(socket.AF_INET6 if ":" in ip else socket.AF_INET, socket.SOCK_DGRAM)
        self.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 21)
        self.sock.bind((ip, 0))
        loop.watch(self.sock, lambda: [self.handle(*it) for it in receive(self.sock) if it[0]])
        self.start()

    def start(self) -> None:
        self.process = start_process([MESHLINE, "sidecar", "--dir", self.folder, *self.flags], stdout=subprocess.PIPE)
        need(self.process.stdout.readline(), "the sidecar did not start")

    def kill(self) -> None:
        end_process(self.process)

    def ask(self, method: str, name: str, **body: Any) -> tuple[int, Any]:
        client = http.client.HTTPConnection("localhost")
        with socket.socket(socket.AF_UNIX) as client.sock:
            client.sock.connect(f"{self.folder}/api.sock")
            client.request(method, f"/v1/parties/{name}", json.dumps(body) if body else None)
            answer = client.getresponse()
            return answer.status, json.loads(answer.read() or "null")

    def serve(self, credential: dict[str, Any]) -> "Connection":
        name = f"party{len(self.connections)}"
        self.connections[name] = Connection(self, name, credential)
        ip, port = self.sock.getsockname()[:2]
        server = {"ufrag": name, "pwd": PASSWORD, "candidates": [f"candidate:1 1 udp 1 {ip} {port} typ host"]}
        status, answer = self.ask("PUT", name, credential=credential, server=server)
        need(status == 200, f"the sidecar answered {answer}")
        return self.connections[name]

    def call(self, fleet: Fleet, *flags: str) -> list[Any]:
        """The server's connection in London, and a browser in Paris."""
        ours, theirs = fleet.call("london", "paris", *flags)
        return pair(self.serve(ours), Ice(theirs))

    def handle(self, data: bytes, source: Any, at: float) -> None:
        if data[:2] == b"\0\1":
            self.connections[dict(attributes(data[20:]))[USERNAME].decode().partition(":")[0]].address = source
            self.sock.sendto(stun(0x101, attribute(MAPPED_ADDRESS, b"\0\1" + bytes(6)), PASSWORD.encode(), data[8:20]), source)
        elif owners := [it for it in self.connections.values() if it.address == source]:
            owners[-1].take(data, at)


class Connection(Talker):
    def __init__(self, sidecar: Sidecar, name: str, credential: dict[str, Any]) -> None:
        super().__init__()
        self.sidecar, self.name, self.credential = sidecar, name, credential
        self.address: Any = None

    def is_ready(self) -> bool:
        return bool(self.address)

    def put(self, data: bytes) -> None:
        self.sidecar.sock.sendto(data, self.address)

    def status(self) -> dict[str, Any]:
        return self.sidecar.ask("GET", self.name)[1]
