#!/usr/bin/env python3
"""A power cut of two stores (or --all three) for a moment, AGE_S (default 8) after they first started. Nothing is lost, so the receiver must end settled.
--control kills the stores, but their disks keep what was not synced. Needs root, for loop devices. ext4 is mounted with its default options."""
import asyncio, os, random, shutil, subprocess, sys, tempfile, time
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from check import own_network
from conversation import B
from judge import Verdicts
from smalldisk import ImageDisk, Mount
from stories.memory import fetch, left
from testbed import Testbed
AGE_S, bad = float(os.environ.get("AGE_S", 8)), []

class Plain(ImageDisk):
    def __init__(self, folder, image):
        if not image.exists(): subprocess.run(["mkfs.ext4", "-q", image, "512M"], check=True, capture_output=True)
        Mount.__init__(self, folder, ["--mount"], "-o", "loop", image.resolve()); self.image = image

async def story(tb):
    async with tb.fleet(stores=3, relays_per_site=1) as (fleet, lg):
        disks = {}
        def plug_in(name):
            new = not (image := fleet.home(name).with_suffix(".image")).exists()
            disks[name] = Plain(fleet.home(name), image)
            if new:
                subprocess.run([*disks[name].enter, "sync", "-f", fleet.home(name)], check=True)
                subprocess.run(["find", fleet.home(name), "-mindepth", "1", "-delete"], check=True)
        for name in fleet.stores: plug_in(name)
        for name in fleet.stores: fleet.start(name, *disks[name].enter)
        await fleet.start_all()
        victims = fleet.stores[: 3 if "--all" in sys.argv else 2]
        for turn in range(int(os.environ.get("CUTS", 1))):
            await asyncio.sleep(AGE_S)
            if "--written-back" in sys.argv:  # As the kernel does after vm.dirty_expire_centisecs.
                for name in fleet.stores: subprocess.run([*disks[name].enter, "sync", "-f", fleet.home(name)], check=True)
                await asyncio.sleep(10)
            it = await left(tb, lg, "waiting", "P9")
            await asyncio.gather(*map(fleet.stop, victims))
            for name in victims:
                with disks.pop(name) as disk:
                    if "--control" not in sys.argv: disk.lose_power()
                plug_in(name)
                print(name, {f: p.read_bytes()[:32] if (p := disks[name].inside / f).exists() else None for f in ("data/held", "data/origin", "served")})
            for name in victims: fleet.start(name, *disks[name].enter)
            assert await fleet.serving(fleet.hosts, 40)
            await fetch([it])
            end, errors = it.lives[B][0].saw("ended"), [e["message"] for e in it.lives[B][0].saw("error")]
            print("got", len(it.handed(B)), "of 3; settled:", [e["settled"] for e in end], errors, flush=True)
            bad.append(not end or not end[0]["settled"])
    for disk in disks.values():
        with disk: disk.image.unlink()

own_network()
out = Path(tempfile.mkdtemp()) / "story"
asyncio.run(story(Testbed(Path(os.environ["MESHLINE"]).resolve(), out, random.Random(1), Verdicts())))
shutil.rmtree(out.parent); sys.exit(int(any(bad)))
