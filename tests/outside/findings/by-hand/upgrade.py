"""A browser that is given the minting service's iceServers also allocates by TCP at both relays, and keeps those allocations unused."""
import ctypes
import os
import socket
import time

from byhand import CONTROL, Turn, call, enter, host, main, meshline, ready, relay, talk, write


def idle_tcp():
    hosts = [host(it) for it in ("192.0.2.1", "192.0.2.2", "198.51.100.1", "198.51.100.2", "198.51.100.3")]
    caller = host("198.18.1.5")
    write("hosts", "192.0.2.1 london floating=192.0.2.101\n192.0.2.2 london floating=192.0.2.102\n198.51.100.1 paris\n198.51.100.2 dublin\n198.51.100.3 madrid\n")
    meshline("fleet", "hosts", "--open-admin", "--turn", "--unsigned-names", must=True)
    relays = [relay(name, it) for name, it in zip(("london-0", "london-1", "paris-0", "dublin-0", "madrid-0"), hosts, strict=False)]
    ready()
    time.sleep(3)
    router = os.open("/proc/self/ns/net", os.O_RDONLY)
    enter(caller)
    calls = [call(Turn("192.0.2.101", "ada"), Turn("198.51.100.1", "bob"))]
    if not CONTROL:
        unused = Turn("192.0.2.2", "ada", kind=socket.SOCK_STREAM)
        assert not unused.allocate()
    assert ctypes.CDLL(None).setns(router, 0) == 0
    talk(calls, 8, {1: relays[1].terminate})  # the first half of `systemctl restart`
    has_exited = relays[1].poll() is not None
    if has_exited:
        relay("london-1", hosts[1])
    talk(calls, 22)
    gap = talk(calls, 5, {1: relays[0].kill})[0]
    state = "was restarted" if has_exited else "still waits for one unused allocation"
    return gap > 1, f"30 s after SIGTERM london/1 {state}; london/0 was then killed, and the call at its floating address had a gap of {gap} s of 4"


main({"idle-tcp": idle_tcp})
