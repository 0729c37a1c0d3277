"""The app's backend, which is the only part that knows of both the SFU and its sidecar.

Each seat is one Meshline call: party A is the browser, and party B the SFU.
"""

import json
import socket
from http.client import HTTPConnection
from pathlib import Path
from typing import Any


def ask(connection: HTTPConnection, method: str, path: str, body: str | None) -> str:
    connection.request(method, path, body)
    response = connection.getresponse()
    text = response.read().decode()
    connection.close()
    if response.status >= 400:
        raise RuntimeError(f"{method} {path}: {text}")
    return text


def through(sdp: str, ice: dict[str, Any]) -> str:
    """Puts these ICE parameters in place of those of a description."""
    lines: list[str] = []
    for line in sdp.splitlines():
        if line.startswith("a=ice-ufrag:"):
            lines.append(f"a=ice-ufrag:{ice['ufrag']}")
        elif line.startswith("a=ice-pwd:"):
            lines.append(f"a=ice-pwd:{ice['pwd']}")
        elif line.startswith("a=mid:"):
            lines += [line, *(f"a={candidate}" for candidate in ice["candidates"])]
        elif not line.startswith(("a=candidate", "a=end-of-candidates", "a=ice-lite")):
            lines.append(line)
    return "\r\n".join([*lines, ""])


class Backend:
    def __init__(self, sidecar_socket: Path, sfu_url: str) -> None:
        self.sidecar_socket = sidecar_socket
        self.sfu_host = sfu_url.removeprefix("http://")

    def answer(self, seat: int, credential: dict[str, Any], offer: str) -> str:
        """Takes a browser's offer to the SFU, whose own credential for this call is given."""
        ice = self.party("PUT", seat, {"credential": credential})["ice"]
        answer = ask(HTTPConnection(self.sfu_host), "POST", f"/seats/{seat}", through(offer, ice))
        self.party("PUT", seat, {"description": answer})
        return answer

    def party(self, method: str, seat: int, body: dict[str, Any] | None = None) -> Any:
        """Asks the sidecar about a seat's party."""
        connection = HTTPConnection("localhost")
        connection.sock = socket.socket(socket.AF_UNIX)
        connection.sock.connect(str(self.sidecar_socket))
        return json.loads(ask(connection, method, f"/v1/parties/seat-{seat}", json.dumps(body) if body else None))
