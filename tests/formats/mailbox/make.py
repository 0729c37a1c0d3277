"""Has the program at $MESHLINE store a call's mail, and keeps what it wrote as the samples in FOLDER.

Usage, from the repository's root: clients/js/test/isolated python3 tests/formats/mailbox/make.py FOLDER
"""

import importlib
import json
import sys
import tarfile
import time
from base64 import urlsafe_b64decode
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).parents[2] / "outside/findings/restores"))
rig: Any = importlib.import_module("rig")


def claims(credential: Path) -> str:
    body = json.loads(credential.read_text())["token"].split(".")[1]
    return urlsafe_b64decode(body + "==").decode() + "\n"


def pack(archive: Path, root: Path, files: list[Path]) -> None:
    with tarfile.open(archive, "w:gz") as tar:
        for file in sorted(files):
            entry = tar.gettarinfo(file, str(file.relative_to(root)))
            entry.uname = entry.gname = ""
            with file.open("rb") as contents:
                tar.addfile(entry, contents)


def cell(out: Path) -> None:
    with rig.Fleet() as fleet:
        fleet.start_all()
        _, credential = rig.leave_mail(fleet)
        time.sleep(3)
        mail = fleet.keys(fleet.stores[0])
        fleet.kill(*fleet.address)
        # etcd allocates 64 MB for each file of its log.
        for log in fleet.out.glob("store-*/data/member/wal/*.wal"):
            log.write_bytes(log.read_bytes().rstrip(b"\0") + bytes(64))
        files = [*fleet.out.glob("store-*/**/*"), *fleet.out.glob("london-0/**/cell-0.*")]
        files = [it for it in files if it.is_file() and it.name != "reserve" and it.suffix != ".tmp"]
        pack(out / "cell.tar.gz", fleet.out, files)
        (out / "cell-keys.txt").write_text("".join(f"{key.hex()} {value.hex()}\n" for key, value in mail.items()))
        (out / "cell-claims.json").write_text(claims(credential))


def one_file(out: Path) -> None:
    with rig.Fleet(stores=0) as fleet:
        fleet.start_all()
        sender, receiver = fleet.mint()
        fleet.join(sender).send(["one", "two", "three"])
        time.sleep(6)
        fleet.kill(*fleet.address)
        [file] = fleet.out.rglob("mail.redb")
        pack(out / "file.tar.gz", file.parent, [file])
        (out / "file-claims.json").write_text(claims(receiver))


if __name__ == "__main__":
    folder = Path(sys.argv[1])
    folder.mkdir(exist_ok=True)
    cell(folder)
    one_file(folder)
