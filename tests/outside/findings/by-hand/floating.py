"""Floating addresses, added to a running fleet by the steps of docs/operate/floating-addresses.md."""
import time

from byhand import CONTROL, edit, host, main, meshline, ready, relay, write

LINES = [("192.0.2.1", "london"), ("192.0.2.2", "london"), ("198.51.100.1", "paris"), ("198.51.100.2", "paris"), ("203.0.113.1", "dublin")]
NAMES = ["london-0", "london-1", "paris-0", "paris-1", "dublin-0"]


def fleet(second):
    hosts = [host(address) for address, _ in LINES]
    write("hosts", "".join(f"{address} {site}\n" for address, site in LINES))
    meshline("fleet", "hosts", "--open-admin", "--turn", "--unsigned-names", must=True)
    relays = [relay(name, it) for name, it in zip(NAMES, hosts, strict=False)]
    ready()
    edit("hosts", "192.0.2.1 london", "192.0.2.1 london floating=192.0.2.101")
    edit("hosts", "192.0.2.2 london", "192.0.2.2 london floating=" + ("192.0.2.102" if CONTROL else second))
    meshline("fleet", "hosts", must=True)
    published = meshline("publish", "--wait")[0]
    time.sleep(9)
    return hosts, relays, published


def crash_and_start(relays, hosts, n):
    relays[n].kill()
    relays[n].wait()
    relays[n] = relay(NAMES[n], hosts[n])
    time.sleep(5)
    return relays[n].poll()


def sibling():
    """One wrong address on london/1's line must not keep london/0 from starting."""
    hosts, relays, published = fleet("192.0.2.254")
    checked = meshline("relay", "--check", "--config", "fleet/london-0/relay.toml", host=hosts[0])[0]
    code = crash_and_start(relays, hosts, 0)
    return code is not None, f"publish --wait gave {published} and relay --check {checked}; london/0, whose own line is right, " + ("runs" if code is None else f"exits with {code} at its start")


def mended():
    """A relay that was down when the mistake was mended must come back."""
    hosts, relays, _ = fleet("192.0.2.254")
    relays[1].kill()
    if not CONTROL:
        edit("hosts", "192.0.2.254", "192.0.2.102")
    meshline("fleet", "hosts", must=True)
    meshline("publish", must=True)
    codes = [crash_and_start(relays, hosts, 1) for _ in range(3)]
    return codes[-1] is not None, f"with the mended directory in force elsewhere, three starts of london/1 gave {codes}"


def elsewhere():
    """An address of another network must be named as the cause."""
    _, _, published = fleet("192.0.3.102")
    code, status = meshline("status", "london")
    logs = [line for name in NAMES[:2] for line in open(name + ".log") if "192.0.3.102" in line]
    is_bug = "no relay is known to hold" in status and not logs and "float" not in status
    return is_bug, f"publish --wait gave {published} and status {code}, which {'says only' if is_bug else 'does not say just'} `no relay is known to hold`; {len(logs)} lines of the logs name 192.0.3.102"


main({"sibling": sibling, "mended": mended, "elsewhere": elsewhere})
