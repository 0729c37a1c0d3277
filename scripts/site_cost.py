#!/usr/bin/env python3
"""Measures what one site's idle relays cost in a fleet of 8,400, and how long their lanes are held up.

Run it in a network namespace of its own. It starts the site, and then lists 139 more of 60 relays, which never run.
"""

import argparse
import base64
import csv
import os
import re
import socket
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

PING = bytes([7 << 2, 0, 0, 0, 0]) + b"ping"
CITIES = list(csv.DictReader((Path(__file__).parent.parent / "data/cities.csv").open()))


def used_ms(threads: list[Path]) -> float:
    return sum(int((thread / "schedstat").read_text().split()[0]) for thread in threads) / 1e6


def threads_of(pid: int) -> list[Path]:
    """The lane, and then the main thread. The others come and go."""
    lanes = [it for it in Path(f"/proc/{pid}/task").iterdir() if (it / "comm").read_text().startswith("lane")]
    return [*lanes, Path(f"/proc/{pid}/task/{pid}")]


def longest_turn_ms(lane: Path, seconds: float) -> float:
    """The most processor time that the first relay's lane spends while a ping waits for it."""
    longest, end = 0.0, time.monotonic() + seconds
    with socket.socket(type=socket.SOCK_DGRAM) as prober:
        prober.settimeout(5)
        prober.connect(("127.1.0.1", 7400))
        while time.monotonic() < end:
            before = used_ms([lane])
            prober.send(PING)
            prober.recv(64)
            time.sleep(0.0003)
            longest = max(longest, used_ms([lane]) - before)
    return longest


def absent_site(number: int) -> str:
    city = CITIES[number]
    text = f'[[site]]\nid = {number}\nname = "{city["site"]}"\nposition = [{city["lat"]}, {city["lon"]}]\n'
    text += f'neighbours = ["{CITIES[number - 1]["site"]}"]\n'
    for index in range(60):
        text += f'[[site.relay]]\nnumber = {index}\naddress = "127.1.{number}.{index + 1}:7400"\nlanes = 1\nmbps = 2000.0\n'
        for key in ("exchange_key", "signing_key"):
            text += f'{key} = "{base64.urlsafe_b64encode(os.urandom(32)).decode().rstrip("=")}"\n'
    return text


def measure(program: str, pids: list[int]) -> None:
    time.sleep(10)
    threads = [threads_of(pid) for pid in pids]
    with open("fleet/directory.toml", "a") as directory:
        directory.write("".join(absent_site(number) for number in range(1, len(CITIES))))
    # It is never confirmed, since the new relays don't answer, but those that run put it in force.
    with subprocess.Popen([program, "publish"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as publish:
        turn = longest_turn_ms(threads[0][0], 25)
        publish.kill()
    if "new directory" not in Path("0.log").read_text():
        raise SystemExit("the relays did not take the directory")
    before = [used_ms(it) for it in threads]
    time.sleep(5)
    busy = [(used_ms(it) - used) / 50 for it, used in zip(threads, before, strict=True)]
    memory = [int(re.findall(r"RssAnon:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) for pid in pids]
    print(f"{len(pids)} relays, each {statistics.mean(busy):.2f}% of a core and {statistics.mean(memory) / 1024:.0f} MiB")
    print(f"longest turn {turn:.1f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=os.path.abspath)
    parser.add_argument("relays", type=int, help="how many the site has")
    args = parser.parse_args()
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        Path("hosts").write_text("".join(f"127.1.0.{index + 1} london\n" for index in range(args.relays)))
        fleet = [args.program, "fleet", "hosts", "--open-admin", "--relay-mbps", "2000", "--link-mbps", "1000"]
        subprocess.run(fleet, check=True, capture_output=True)
        relays = []
        try:
            for index in range(args.relays):
                with open(f"{index}.log", "w") as log:
                    command = [args.program, "relay", "--config", f"fleet/london-{index}/relay.toml"]
                    relays.append(subprocess.Popen(command, stdout=log, stderr=log))
            measure(args.program, [relay.pid for relay in relays])
        finally:
            for relay in relays:
                relay.kill()
                relay.wait()


if __name__ == "__main__":
    main()
