"""A request to the minting service or to a sidecar, which does not block the loop that feeds the calls."""

import asyncio
import json
from collections.abc import Awaitable
from typing import Any

Connection = Awaitable[tuple[asyncio.StreamReader, asyncio.StreamWriter]]


async def ask(connection: Connection, request: str, body: object = None, token: str = "") -> Any:
    reader, writer = await connection
    text = json.dumps(body) if body else ""
    head = [f"{request} HTTP/1.1", "Host: localhost", "Connection: close", "Content-Type: application/json"]
    head += [f"Content-Length: {len(text)}", *[f"Authorization: Bearer {token}"] * bool(token)]
    writer.write("\r\n".join([*head, "", text]).encode())
    status, _, answer = (await reader.read()).partition(b"\r\n\r\n")
    writer.close()
    if not status.startswith(b"HTTP/1.1 2"):
        raise RuntimeError(f"{request} was answered with {status!r} {answer!r}")
    return json.loads(answer or "{}")
