"""One machine's part in the timetable: it runs its relay or store, strikes it, and keeps a host_record of what it did."""

import asyncio
import contextlib
import http.client
import json
import os
import shutil
import signal
import ssl
import subprocess
import time
import urllib.request

from timetable import END_AT, timetable

LINGER_S = 90  # After the end, for the last fragments to be collected.
ETCD_STATUS = "https://127.0.0.1:2379/v3/maintenance/status"
TABLE, FIRST_RULE = 77, 1000
SINK = "outside-sink"


class HostRecord:
    def __init__(self, path):
        self.file = open(path, "a", buffering=1)

    def note(self, did, **details):
        print(json.dumps({"at": time.time(), "did": did, **details}), file=self.file)

    async def keep_pulse(self):
        """The last beat tells when the power went, and a late one that the machine stalled."""
        while True:
            for _ in range(25):
                before = time.time()
                await asyncio.sleep(0.01)
                if time.time() > before + 0.06:
                    self.note("stall", since=before)
            self.note("beat")


async def ip(*lines):
    command = ["ip", "-json", "-statistics", "-force", "-batch", "-"]
    return await asyncio.to_thread(subprocess.run, command, input="\n".join(lines) + "\n", capture_output=True, text=True)


class Wire:
    """Cuts by routing into a device that leads nowhere. A `blackhole` route would tell the sender at once."""

    async def lay(self):
        await ip(f"rule flush table {TABLE}", f"link del {SINK}")  # Whatever an earlier incarnation left.
        laid = await ip(f"link add {SINK} type veth peer name outside-void", "link set outside-void up",
                        f"link set {SINK} arp off up", f"route add default dev {SINK} table {TABLE}")
        laid.check_returncode()

    async def dropped(self):
        return json.loads((await ip(f"link show {SINK}")).stdout)[0]["stats64"]["tx"]["packets"]

    async def cut(self, number, hosts, for_s):
        """Gives the number of packets that were dropped meanwhile."""
        rules = [f"pref {FIRST_RULE + number} to {host.address} table {TABLE}" for host in hosts]
        (await ip(*(f"rule add {rule}" for rule in rules))).check_returncode()
        before, _ = await asyncio.gather(self.dropped(), asyncio.sleep(for_s))
        (await ip(*(f"rule del {rule}" for rule in rules))).check_returncode()
        return await self.dropped() - before


class Server:
    """A relay or a store node, in a process group of its own, since a store runs etcd as its child."""

    def __init__(self, plan, host, program, data, out, host_record):
        self.provided, self.disk, self.old = plan.fleet / host.name.replace("/", "-"), data / "disk", data / "old"
        self.command = [program, host.role, "--config", self.disk / f"{host.role}.toml"]
        self.log, self.host_record, self.process = open(out / f"{host.role}.log", "a"), host_record, None

    def start(self):
        shutil.copytree(self.provided, self.disk, dirs_exist_ok=True)  # Its configuration and keys count as provisioned.
        self.process = subprocess.Popen(self.command, stdout=self.log, stderr=self.log, process_group=0)

    def send(self, how):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, how)

    async def stop(self, how=signal.SIGKILL, patience_s=0):
        """Says whether it went within `patience_s`."""
        if self.process.poll() is not None:
            self.host_record.note("found dead", status=self.process.returncode)
        self.send(how)
        await asyncio.sleep(patience_s)
        gone = self.process.poll() is not None
        self.send(signal.SIGKILL)
        await asyncio.to_thread(self.process.wait)
        return gone

    async def suffer(self, step):
        if step.kind in ("pause", "copy"):
            self.send(signal.SIGSTOP)
            await (copy(self.disk, self.old) if step.kind == "copy" else asyncio.sleep(step.for_s))
            self.send(signal.SIGCONT)
        elif step.kind == "drain":
            self.host_record.note("drained", in_time=await self.stop(signal.SIGTERM, step.for_s))
            self.start()
        elif step.kind == "kill":
            await asyncio.gather(self.crash(step.disk), asyncio.sleep(step.for_s))
            self.start()

    async def crash(self, disk):
        await self.stop()
        if disk == "old":
            await copy(self.old, self.disk)
        elif disk == "empty":
            await asyncio.to_thread(shutil.rmtree, self.disk)

    async def watch_seat(self):
        last, tls = None, ssl.create_default_context(cafile=self.provided / "cell-0-ca.pem")
        tls.load_cert_chain(self.provided / "cell-0.pem", self.provided / "cell-0.key")
        while True:
            seat = await asyncio.to_thread(ask_seat, tls)
            if seat != last:
                self.host_record.note("seat", seat=seat)
            last = seat
            await asyncio.sleep(0.5)


def ask_seat(tls):
    """What this machine's etcd says that it is."""
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls)).open(ETCD_STATUS, b"{}", timeout=1) as page:
            status = json.load(page)
    except (OSError, ValueError, http.client.HTTPException):
        return "away"
    if status.get("isLearner") or "leader" not in status:
        return "learner" if status.get("isLearner") else "leaderless"
    return "leader" if status["leader"] == status["header"]["member_id"] else "follower"


async def copy(source, target):
    await asyncio.to_thread(shutil.rmtree, target, ignore_errors=True)
    await asyncio.to_thread(subprocess.run, ["cp", "-a", "--sparse=always", source, target], check=True)


async def play(plan, host, program, data, out):
    """Started again after a power cut, it carries on from where the timetable then is."""
    host_record, wire = HostRecord(out / "host_record.jsonl"), Wire()
    host_record.note("boot")
    server = host.role != "callers" and Server(plan, host, program, data, out, host_record)

    async def perform(number, step):
        await plan.wait_for(step.at)
        start, unreached = time.time(), [far for near, far in step.drops if near == host]
        if unreached:
            host_record.note("step", number=number, start=start, dropped=await wire.cut(number, unreached, step.for_s))
        elif host in step.targets and not step.drops:
            await server.suffer(step)
            host_record.note("step", number=number, start=start)

    await wire.lay()
    try:
        async with asyncio.TaskGroup() as tasks:
            watchers = [tasks.create_task(host_record.keep_pulse())]
            if server:
                server.start()
            if host.role == "store":
                watchers.append(tasks.create_task(server.watch_seat()))
            for number, step in enumerate(timetable(plan)):
                if step.at > plan.now() and step.kind != "power":
                    tasks.create_task(perform(number, step))
            await plan.wait_for(END_AT)
            host_record.note("end", running=not server or server.process.poll() is None)
            await asyncio.sleep(LINGER_S if server else 0)
            for watcher in watchers:
                watcher.cancel()
    finally:
        if server:
            server.send(signal.SIGKILL)
        await ip(f"rule flush table {TABLE}", f"link del {SINK}")
