"""A small disk that can be filled, seen only by the programs that are put on it. It needs user namespaces, but not root."""

import contextlib
import subprocess
from pathlib import Path


class SmallDisk:
    def __init__(self, folder, mib):
        """Lays the disk over `folder`, and copies onto it what was there."""
        folder = folder.resolve()
        script = f'cd "$0" && mount -t tmpfs -o size={mib}m small "$0" && cp -a . "$0" && echo && exec cat'
        self.holder = subprocess.Popen(["unshare", "-rm", "sh", "-c", script, folder], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        if not self.holder.stdout.readline():
            raise RuntimeError("could not mount a tmpfs in a user namespace")
        self.enter = ["nsenter", "--target", str(self.holder.pid), "--user", "--mount", "--preserve-credentials"]
        self.ballast = Path(f"/proc/{self.holder.pid}/root{folder}/ballast")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.holder.communicate()

    def fill(self):
        with open(self.ballast, "ab", buffering=0) as file, contextlib.suppress(OSError):
            while file.write(bytes(1 << 20)):
                pass

    def free(self):
        self.ballast.unlink()
