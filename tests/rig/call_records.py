"""The records that `meshline trace` merges from relays' logs. Every rig's cases read records through this."""

import json
import os
import subprocess
from pathlib import Path
from typing import Any

MESHLINE = os.path.abspath(os.environ.get("MESHLINE", "target/release/meshline"))
Record = dict[str, Any]


def records(folder: str | Path) -> list[Record]:
    """One for each call that any relay has logged a stretch of, from all logs under `folder`."""
    logs = [it for pattern in ("**/log", "**/*.log") for it in Path(folder).glob(pattern) if it.is_file()]
    lines = subprocess.check_output([MESHLINE, "trace", "--log", *logs], text=True)
    return [json.loads(line) for line in lines.splitlines()]


def ended(folder: str | Path) -> list[Record]:
    """Those that say that both parties have left."""
    return [it for it in records(folder) if it["is_complete"]]
