#!/usr/bin/env python3
"""The example backends. $PYTHON needs examples/python/requirements.txt. Usage: backends.py CASE [--control]"""
from rig.parties import *
import base64

PYTHON = os.environ.get("PYTHON", sys.executable)


def mint(fleet, kind, urls=None, seconds=20):
    files = [fleet.folder / f"{next(NUMBERS)}.json" for _ in "ab"]
    urls = urls or ",".join(f"http://{fleet.hosts[name]}:9400" for name in fleet.relays)
    program = [PYTHON, "examples/python/mint.py"] if kind == "python" else ["node", "examples/javascript/mint.mjs"]
    try:
        done = subprocess.run([*program, urls, fleet.home / "issuer.key", "london", "paris", *files], capture_output=True, text=True, timeout=seconds)
    except subprocess.TimeoutExpired:
        return f"no credential in {seconds} s"
    if "ModuleNotFound" in done.stderr:
        raise SetUp(done.stderr)
    return "minted" if done.returncode == 0 else [line for line in done.stderr.splitlines() if "Error" in line][-1]


def toml(folder, is_control, edit="inline"):
    """The operator writes a link as an inline table over two lines (control: on one), and publishes."""
    fleet = Fleet(folder)
    file, gap = fleet.home / "directory.toml", " " if is_control else "\n         "
    head, rest = file.read_text().split("\n", 1)
    text = {"inline": f'{head}\nlink = [{{ between = ["london", "paris"],{gap}price = 2 }}]\n{rest}', "bom": f"\ufeff{head}\n{rest}\n# x\n", "crlf": f"{head}\n{rest}\n# x\n".replace("\n", "\r\n"),
            "bom2": f"\ufeff{rest}\n# x\n"}[edit]
    file.write_bytes(text.encode())
    refused = subprocess.run([PROGRAM, "publish", "--directory", file, "--wait"], capture_output=True, text=True)
    if refused.returncode and (is_control or "TOML 1.0" not in refused.stderr):
        raise SetUp(refused.stderr)
    said = {kind: mint(fleet, kind) for kind in ("python", "javascript")}
    return set(said.values()) != {"minted"}, said


def trickle(folder, is_control):
    """One of the relays is behind a path that passes a byte a second (control: nothing)."""
    fleet, server = Fleet(folder), socket.create_server(("127.0.0.1", 0))

    def forward(near):
        with contextlib.suppress(OSError), socket.create_connection((fleet.hosts[fleet.relays[0]], 9400)) as far:
            far.sendall(near.recv(4096))
            for _ in range(100):
                sleep(1), is_control or near.send(far.recv(1))

    background(lambda: [background(forward, server.accept()[0]) for _ in range(2)])
    urls = f"http://{fleet.hosts[fleet.relays[1]]}:9400,http://127.0.0.1:{server.getsockname()[1]}"
    said = {kind: mint(fleet, kind, urls) for kind in ("python", "javascript")}
    return set(said.values()) != {"minted"}, said


main({"toml": toml, "trickle": trickle})
