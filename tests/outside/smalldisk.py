"""Small disks, seen only by the programs that are put on them: one that can be filled, and one that can lose power."""

import contextlib
import shutil
import subprocess
from pathlib import Path

from calls import PromptReader


class Mount:
    def __init__(self, folder, namespaces, *arguments):
        """Lays a file system over `folder`, and copies onto it what was there."""
        script = 'cd "$0" && mount "$@" "$0" && cp -a . "$0" && echo && exec cat'
        command = ["unshare", *namespaces, "sh", "-c", script, folder.resolve(), *arguments]
        self.holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        if not self.holder.stdout.readline():
            raise RuntimeError(f"could not mount {arguments}")
        self.enter = ["nsenter", "--target", str(self.holder.pid), "--mount"]
        self.inside = Path(f"/proc/{self.holder.pid}/root{folder.resolve()}")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.holder.communicate()


class SmallDisk(Mount):
    """It needs user namespaces, but not root."""

    def __init__(self, folder, mib):
        super().__init__(folder, ["--map-root-user", "--mount"], "-t", "tmpfs", "-o", f"size={mib}m", "small")
        self.enter += ["--user", "--preserve-credentials"]

    def fill(self):
        with open(self.inside / "ballast", "ab", buffering=0) as file, contextlib.suppress(OSError):
            while file.write(bytes(1 << 20)):
                pass

    def free(self):
        (self.inside / "ballast").unlink()


class ImageDisk(Mount):
    """An ext4 image, which needs root. It has only what the kernel has written to its device, as a disk would after a power cut."""

    def __init__(self, folder, image, mib=8):
        if not image.exists():
            subprocess.run(["mkfs.ext4", "-q", image, f"{mib}M"], check=True, capture_output=True)
        super().__init__(folder, ["--mount"], "-o", "loop,commit=600", image.resolve())
        self.image = image

    def lose_power(self):
        """What is written later, as it is unmounted, goes to a file that no longer has a name."""
        subprocess.run(["cp", "--sparse=always", self.image, self.image.with_suffix(".cut")], check=True)
        self.image.with_suffix(".cut").rename(self.image)


class OnDisk(PromptReader):
    def __init__(self, disk):
        self.disk = disk

    def launch(self, command, **streams):
        return super().launch(self.disk.enter + command, **streams)


def move_in(party):
    """Gives a party a folder of its own, over which a disk can be laid."""
    folder = party.path.with_suffix(".disk")
    folder.mkdir()
    shutil.copy(f"{party.path}.json", folder)
    party.path = folder / party.name
    return folder
