# As process 1, `relay --join` loses an early SIGTERM

Status: open.

**Found by** a tester of what relays assume about hosts and networks, in 0.3.0. [The report](../../experiments/what-relays-assume-about-hosts.md) has the method.

**Seen.** As process 1 of a container, `relay --join` loses a SIGTERM that comes while it joins, and a start took 4 to 5 s. It was ready for calls 30 s later. Kubernetes would kill it after 60 s, with no drain.

**Proposed fix.** `shareProcessNamespace: true` in `daemonset.yaml`, and `--init` for Docker. Or handle signals before the join.

**Tests.** Among [the findings' cases](../../../tests/outside/findings/README.md): `hosts/pod.py early-sigterm`.
