"""What these cases add to the rig."""
import asyncio

import contextlib
import subprocess
import threading
import time

from pathlib import Path
from rig.base import PROGRAM, need, start_process


def stop(fleet, *names):
    for name in names:
        fleet.running[name].terminate()
    for name in names:
        fleet.running[name].wait(60)
    fleet.kill(*names)


def copy(source, target):
    subprocess.run(["cp", "-a", "--sparse=always", source, target], check=True)


def command(*words, program=PROGRAM):
    done = subprocess.run([program, *map(str, words)], capture_output=True, text=True)
    return done.returncode, (done.stdout + done.stderr).strip()


def distance(fleet, ms):
    """Puts a proxy before each store's peer port, which delays each direction by so many ms."""
    tasks = []

    async def pump(reader, writer):
        loop = asyncio.get_running_loop()
        with contextlib.suppress(OSError):
            while data := await reader.read(1 << 16):
                loop.call_later(ms / 1000, lambda data=data: writer.is_closing() or writer.write(data))
        loop.call_later(ms / 1000 + 0.001, writer.close)

    async def serve(reader, writer):
        tasks.append(asyncio.current_task())
        try:
            theirs = await asyncio.open_connection(writer.get_extra_info("sockname")[0], 2390)
        except OSError:
            return writer.close()
        await asyncio.gather(pump(reader, theirs[1]), pump(theirs[0], writer))

    async def run():
        await (await asyncio.start_server(serve, [fleet.address[it] for it in fleet.stores], 2380)).serve_forever()

    for name in fleet.stores:
        before, after = fleet.file(name).read_text().split("[listen]")
        fleet.file(name).write_text(before + "[listen]" + after.replace(":2380", ":2390", 1))
    threading.Thread(target=lambda: asyncio.run(run()), daemon=True).start()


def small_disk(folder, mib=400):
    script = f'cd "$0" && mount -t tmpfs -o size={mib}m small "$0" && cp -a . "$0" && echo && exec cat'
    holder = start_process(["unshare", "--mount", "sh", "-c", script, folder], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    need(holder.stdout.readline(), "no tmpfs")
    return ["nsenter", "--target", str(holder.pid), "--mount"], Path(f"/proc/{holder.pid}/root{folder}")


def keep_full(path):
    """Fills a file system, and takes whatever space comes free, for some minutes."""
    def fill():
        with open(path / "ballast", "ab", buffering=0) as file:
            for _ in range(2000):
                try:
                    file.write(bytes(1 << 20))
                except OSError:
                    time.sleep(0.2)

    threading.Thread(target=fill, daemon=True).start()
