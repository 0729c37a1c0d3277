"""A sidecar whose folder fails, or that is given a bad credential."""

from pathlib import Path

from rig.sidecars import Sidecar
from rig.stock import CONTROL, Fleet, Ice, connected, loop, main, now, pair

CALLS = 12


def restart(is_folder_lost: bool) -> tuple[bool, str]:
    """It restarts with empty files or none, and takes new calls while the server still sends for the old. Control: its files are whole."""
    with Fleet() as fleet:
        sidecar, credentials = Sidecar(), [fleet.call("london", "paris") for _ in range(2 * CALLS)]
        calls = [(ours, Ice(theirs)) for ours, theirs in credentials]
        # With few ports in this namespace, a few calls share one as often as hundreds would.
        Path("/proc/sys/net/ipv4/ip_local_port_range").write_text(f"21000 {21000 + 4 * CALLS - 1}")
        connected([it for ours, browser in calls[:CALLS] for it in pair(sidecar.serve(ours), browser)])
        sidecar.kill()
        for file in [] if CONTROL else Path(sidecar.folder).glob("parties/*"):
            file.unlink() if is_folder_lost else file.write_text("")
        sidecar.start()
        parties = connected([it for ours, browser in calls[CALLS:] for it in pair(sidecar.serve(ours), browser)], 40)
        loop.run(3)
        foreign = [len(it.foreign) for it in parties if it.foreign]
        return bool(foreign), f"packets of other calls that parties got: {foreign}"


def full_disk() -> tuple[bool, str]:
    """A party is added while the disk is full, and the sidecar restarts after there is room again. Control: it is never full."""
    with Fleet() as fleet:
        sidecar = Sidecar()
        draft = Path(sidecar.folder, "parties/draft")
        if not CONTROL:
            draft.symlink_to("/dev/full")
        server, _ = connected(sidecar.call(fleet))
        draft.unlink(missing_ok=True)
        loop.run(4)
        sidecar.kill()
        sidecar.start()
        loop.run(4)
        return not server.heard(now() - 2), f"after the restart it is {server.status().get('state', 'gone')}"


def bad_renewal() -> tuple[bool, str]:
    """An admitted call is renewed with a password that no relay takes. Control: with the right one."""
    with Fleet() as fleet:
        sidecar = Sidecar()
        server, _ = connected(sidecar.call(fleet))
        status, _ = sidecar.ask("PUT", server.name, credential={"ice": server.credential["ice"] | ({} if CONTROL else {"pwd": "x" * 24})})
        loop.run(38)
        is_wrong = status != (200 if CONTROL else 422) or not server.heard(now() - 2)
        return is_wrong, f"the renewal got {status}, and the party is {server.status()['state']}"


main({"damaged-files": lambda: restart(False), "lost-folder": lambda: restart(True), "full-disk": full_disk, "bad-renewal": bad_renewal})
