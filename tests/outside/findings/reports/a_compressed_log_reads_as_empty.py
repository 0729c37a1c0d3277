"""`meshline trace --log` of a log in `bzip2` or `zip` prints nothing, and exits with 0. The control is plain text."""
import bz2
import zipfile
import subprocess

from rig.base import CONTROL, MESHLINE, named_case, play, scratch_folder


def story():
    path, line = scratch_folder() + "/relay.log.1", open("tests/formats/records/stretch.jsonl", "rb").read()
    opener = named_case({"bzip2": bz2.open, "zip": None})
    if CONTROL or opener:
        with (open if CONTROL else opener)(path, "wb") as file:
            file.write(line)
    else:
        with zipfile.ZipFile(path, "w", zipfile.ZIP_DEFLATED) as file:
            file.writestr("relay.log", line)
    done = subprocess.run([MESHLINE, "trace", "--log", path], capture_output=True, text=True)
    return not (done.stdout or done.stderr), f"exit {done.returncode}, {len(done.stdout.splitlines())} records, warning {done.stderr.strip()!r}"


play(story)
