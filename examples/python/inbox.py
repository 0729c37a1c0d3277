#!/usr/bin/env python3
"""Joins a call, and stores each of its messages in SQLite exactly once, however often this program or `connect` is killed.

    examples/python/inbox.py CREDENTIAL FOLDER
"""

import json
import os
import sqlite3
import subprocess
import sys
from pathlib import Path


def main(credential: str, folder: Path) -> int:
    folder.mkdir(exist_ok=True)
    inbox = sqlite3.connect(folder / "inbox.db")
    inbox.execute("CREATE TABLE IF NOT EXISTS messages (stream, seq, body, body_base64, PRIMARY KEY (stream, seq))")
    command = [os.environ.get("MESHLINE", "meshline"), "connect", credential, "--audio-in", "0", "--audio-out", "9"]
    command += ["--receipts", "--window", "256", "--state", str(folder / "state")]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, encoding="utf-8") as call:
        assert call.stdin and call.stdout
        for line in call.stdout:
            # A line without its end was cut short by a kill, and comes again.
            event = json.loads(line) if line.endswith("\n") else {}
            if event.get("event") == "control":
                # A kill between the commit and the receipt brings the message again, with the same key.
                with inbox:
                    row = [event.get(key) for key in ("stream", "seq", "body", "body_base64")]
                    inbox.execute("INSERT OR IGNORE INTO messages VALUES (?, ?, ?, ?)", row)
                print(json.dumps({"done": event["seq"]}), file=call.stdin, flush=True)
    return call.returncode


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    sys.exit(main(sys.argv[1], Path(sys.argv[2])))
