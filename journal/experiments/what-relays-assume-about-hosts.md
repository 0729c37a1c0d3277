# What Meshline assumes about hosts, networks and standards

A tester's report on 0.3.0, as it was written. The bugs' entries say what has been mended since.

All figures are from the unchanged program (`bf85ed7c`), unless they say "patched": that is a trial patch. The network is that of `tests/stacks/sites.py`, with Linux routers and no added delay.
The three cores were busy for most runs, so only counts and outcomes are given as results. Most cases were run once, and each has a control.

**Most faults are in the host code of floating addresses.** Such an address is not an address of the host, and the kernel and firewalls treat it differently in ways that no probe sees.

- 1: [At a floating address, TURN loses large IPv4 packets on a narrow path](../bugs/floating/bug-large-packets-were-lost-on-a-narrow-path.md)
- 2: [Ordinary clients can turn failover off, and keep a relay from starting](../bugs/floating/bug-many-routes-turned-failover-off.md)
- 3: [With ufw, or a second network card, a floating address is dead and all says that it is well](../bugs/floating/bug-a-dead-address-was-reported-as-well.md)
- 4: [After `ifdown` and `ifup` of a VLAN, bond or bridge, a relay never floats again](../bugs/floating/bug-a-device-that-was-made-again-never-floated.md)
- 5: [A crowd of TCP clients is cut off, though the relay has room](../bugs/turn/bug-a-crowd-on-tcp-was-cut-off.md)

## 6. Smaller faults

| case | what happens | mend (not built) |
|---|---|---|
| `pod.py early-sigterm` | As process 1 of a container, `relay --join` loses a SIGTERM that comes while it joins, and a start took 4 to 5 s. It was ready for calls 30 s later. Kubernetes would kill it after 60 s, with no drain | `shareProcessNamespace: true` in `daemonset.yaml`, and `--init` for Docker. Or handle signals before the join |
| `turns.py busy-ports` | A floating address has 4,536 ports for up to 4,096 allocations, but `ports.rs` draws at random as if a quarter were used. At a tenth of that size, with 400 of 410 in use, 16 of 300 new clients got 508 | Draw once, and then walk to the next free port. That deletes `DRAWS` |
| `floats.py no-gratuitous-arp` | If the router ignores gratuitous ARP, the address moves after 23 s. The call went on then | Say so in the manual. Also sending an ordinary request for the router, from the floating address, may help |
| `floats.py rules-deleted` | A deleted routing rule is back at the next look, up to 250 ms later. In two runs of ten deletions the gaps were 20 to 240 ms, and four reached 200. It goes by chance, so it has no case | Give rules the protocol `kernel`, which systemd-networkd is meant to leave alone |
| none | A chain whose two certificates have no line break between them is "reloaded", and clients then can't verify it | Refuse that file |

## What held

- **The DaemonSet's steps,** played as user 65534 and process 1, with no capabilities, a root-owned volume and a linked secret: the first start, the probe, SIGTERM (1.1 s), and a restart after leaving, after a kill, and on a new volume.
- **TLS:** chains; RSA, P-256, P-384 and P-521; one file for all; CRLF; TLS 1.2; ALPN. A reversed chain is refused clearly. A renewal that writes the certificate before the key ends well.
- **TCP:** a half-closed connection frees its allocation. A client that did not read for 8 s hurt no other call, and went on afterwards.
- **35 minutes by TURN at floating addresses,** past the nonce's expiry: pion, libdatachannel, werift, Firefox and Chromium went on.
  **aiortc's call ended** after about 23 minutes, before that expiry. A build was starving it then, and its address had just moved and returned. I could not tell which was the cause, so it is worth a run on a quiet machine.

## Only read

- **etcd and packing.** The sweep's largest transaction counts 124 of etcd's 128 operations, by my sum. A proxy's largest write stays under 1.5 MiB. Lists of marks are read in parts. I found no mismatch.
- **ARP and neighbour discovery:** the frames agree with RFC 5227 and 4861, from memory.
- **ICE and STUN** (the parsing and the challenges), **TURN's requests and framing,** and **the new files of `clients/js`:** nothing that I could show. RFCs and the W3C's text were from memory.

## Not tried

A real cluster, real VLANs or bonds, systemd-networkd itself, a full table of connection tracking, crowds on TLS, AF_XDP, and React Native. The project's tests were not run on the patch, and it is not formatted.
