# As process 1, `relay --join` loses an early SIGTERM

Status: mended.

**Found by** a tester of what relays assume about hosts and networks, in 0.3.0. [The report](../../experiments/what-relays-assume-about-hosts.md) has the method.

**Seen.** As process 1 of a container, `relay --join` loses a SIGTERM that comes while it joins, and a start took 4 to 5 s. It was ready for calls 30 s later. Kubernetes would kill it after 60 s, with no drain.

**The tester proposed:** `shareProcessNamespace: true` in `daemonset.yaml`, and `--init` for Docker. Or handle signals before the join.

**Fix.** `relay --join` notes SIGTERM and SIGINT from its start (`daemon/src/early_stop.rs`), and so does `relay --config` as process 1. A join that is under way gets 5 s more. If that lists the relay, it starts, drains and leaves. Otherwise it exits with 0.

**Tests.** `a_sigterm_during_a_join_ends_the_relay_cleanly` (fleet). Among [the findings' cases](../../../tests/outside/findings/README.md): `hosts/pod.py early-sigterm`.
