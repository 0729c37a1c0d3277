# Floating addresses on a host

**The problem.** A TURN call died with its server, and so did a call by ICE in every stack but libwebrtc. With `6a4c57e6`, pion, aiortc and `turnutils_uclient` were silent for good after a SIGKILL, in the rig below.
A trial showed that they go on if a sibling takes over their address: under 165 ms for six stacks, with no packet twice. That trial had one address, one lane and IPv4. Its rig set three sysctls on each host and one on the router, and gave each relay two MAC addresses by hand.
[The protocol](../../../docs/design/floating-addresses.md) is pure. This entry is about what a host and an operator must do.

## Who the heirs are

| option | |
|---|---|
| List each address's relays in the directory | `fleet`, `join`, `leave` and every merge of two operators' changes would have to mend the lists |
| Rendezvous hashing | with two addresses each, by chance some relay of 60 would be first heir to far more than two |
| **A ring by number: a relay's nth address goes to the nth sibling after it** | nothing is stored, and each relay is the first heir of exactly as many as it holds. The operator picks racks by the order of the lines |

The word is on the relay's own line, and the address is its own identity, so it can move to another line under calls. A directory without the word is written as before.
An older relay refuses any key that it does not know, and would then refuse every later directory. So votes say whether a relay can read the word, and whether it has the rights, and `publish` refuses until those that it asks do.

## How an address gets to the sockets

| option | |
|---|---|
| Add it to a device while it is held, as keepalived does | after a crash or in a pause the kernel goes on answering ARP for it, and takes it back |
| Keep it on `lo`, as the trial did | needs `arp_ignore` and `arp_announce`, which the unit may not write. An heir's own packets for the address never reach the holder. A dead relay's host sends clients ICMP errors |
| **A rule for UDP that arrives, to a table with a local route** | the address is never the host's. ARP's lookup has no protocol, so it misses the rule. Sockets send from it by `IP_TRANSPARENT` |

The cost is that the address answers no ping. A second rule delivers what the host itself sends to an address that it holds. Both are checked four times a second, since network managers delete rules that are not theirs.

Probes leave as raw frames, and are read as raw frames too. They come back with the host's own address as their source, which the kernel drops unless `accept_local` is set.
That bypasses the host's firewall, so a filter takes only siblings' addresses. The socket takes every protocol, since one for IPv4 alone would make the kernel clone each packet (by reading; not timed).
A frame that a switch has only flooded is dropped, or a probe could seem to come back to the wrong relay.

## One listener for all addresses

The trial had a TURN thread and a listener for its one address. A relay may hold six, in two families, and a lane would have had to read twelve more sockets and empty each between terms.
Instead the wildcard listener says where each datagram was sent, and the lane gives it to that address's server, or drops it. Nothing lies in a socket between terms, and the steering of clients to lanes is the one that was there.
Each server names its source outright. The table of who asked which address would not do: a browser uses one port for all its TURN servers, and after a failure two of those can be one host.

## Relayed ports

In the trial an heir could not open one port in 2,000, because the default range overlaps the ephemeral one. A warning or a sysctl would have left that to chance.
So a floating address uses only the longest run of `turn.rules.ports` that the kernel does not hand out: 4,536 ports on a usual host.

## A pulled cable

The kernel forgets its router when the link goes down, and queues what is sent until ARP answers. In the trial that let packets out 1.5 s late in 5 of 18 cuts, and its table was taken with a permanent entry.
Now the relay deletes the router's unresolved entry when a lease runs out, which drops that queue.

## Fitness

A relay counts as fit from when it is first ready. `/readyz` itself would not do: it fails while a new site leader learns the reservations, which is just after a sibling has died.
`/readyz` has a header that says whether the relay's addresses have a holder, and the minter gives out the host's own address when they have none. A wrong address or a silent router then costs the failover, and not the call.

A probe shows less than it seems to, since it passes beside the IP stack. A tester deleted the holder's default route, and it kept its addresses for good while its calls were silent. A lost default route now makes a relay unfit.
The same tester gave an heir a firewall that dropped its sibling's address. Nothing finds that, and the manual says so.

A relay that is removed while it runs keeps its last directory. Its siblings stopped answering it, so as an heir it took a live address from its holder. It is now unfit as soon as it knows, and its siblings go on answering it until its directory has lapsed.

## Another machine's address

A tester mistyped an address, and the relay took a neighbour off the network. Now a relay that has no records of an address first asks the segment three times, as in RFC 5227. Relays know that question by a mark, and do not answer it.
A router's answer does not count, since it may be proxy ARP. A takeover never asks: the 150 ms would be heard.
The router's own address first made both relays of the site unfit, so that no sound address had an heir. Now only the bad address is barred.

## Real stacks

This is one run of `tests/stacks/floating`, on four cores of **a shared and loaded machine.** Each call met 16 kills, power losses, pauses and cuts, 4 upgrades and 12 returns. Longest gaps are in ms, as median / worst.

| client | faults outlived | from it | to it | upgrade | return | twice | late |
|---|---|---|---|---|---|---|---|
| chromium by turn | 16 of 16 | 60 / 110 | 116 / 149 | 32 / 45 | 42 / 132 | 0 | 0 |
| firefox by turn | 16 of 16 | 59 / 164 | 124 / 156 | 42 / 51 | 42 / 128 | 0 | 0 |
| pion by turn | 16 of 16 | 60 / 101 | 114 / 164 | 32 / 44 | 35 / 126 | 0 | 0 |
| aiortc by turn | 16 of 16 | 64 / 163 | 120 / 139 | 42 / 71 | 46 / 166 | 0 | 0 |
| libdatachannel by turn | 16 of 16 | 62 / 211 | 120 / 146 | 34 / 39 | 33 / 129 | 0 | 0 |
| werift by turn | 16 of 16 | 59 / 102 | 114 / 143 | 30 / 39 | 34 / 146 | 0 | 0 |
| chromium by ice | 16 of 16 | 61 / 153 | 134 / 161 | 51 / 62 | 61 / 132 | 0 | 0 |
| firefox by ice | 16 of 16 | 60 / 119 | 133 / 166 | 52 / 61 | 58 / 223 | 0 | 0 |
| pion by ice | 16 of 16 | 62 / 164 | 119 / 144 | 42 / 43 | 34 / 206 | 0 | 0 |
| aiortc by ice | 16 of 16 | 62 / 142 | 137 / 144 | 53 / 84 | 53 / 188 | 0 | 0 |
| libdatachannel by ice | 16 of 16 | 60 / 159 | 140 / 158 | 41 / 60 | 61 / 158 | 0 | 0 |
| werift by ice | 16 of 16 | 60 / 106 | 119 / 154 | 42 / 47 | 42 / 257 | 0 | 0 |
| uclient by turn | 16 of 16 |  | 100 / 139 | 60 / 63 | 65 / 128 | 0 | 0 |

**The run failed its limits:** one gap after a pause was 211 ms, and returns took up to 257 where 100 is allowed. All of those were in the first two of its four rounds, while builds and a second rig ran beside it.
There the period with no fault had gaps of 193 ms too. In the last two rounds the worst gap was 143 ms after a fault, and 65 for a hand-over. It has not been run on a quiet machine.

| after one SIGKILL, in the same rig | calls that went on |
|---|---|
| coturn, with its address routed at once to a second coturn | 0 of 7 by TURN |
| `6a4c57e6` | 0 of 7 by TURN, and by ICE only Chromium, of 6 |

| also, with pion or `turnutils_uclient`, once each | longest gap, ms |
|---|---|
| IPv6; AF_XDP; a peer outside the fleet | 139; 138; 80 |
| the example hook on two routers: a kill, and a return | 120, 59 |
| a hook that takes 3 s: an upgrade, and a kill | 23, 3,160 |
| the holder pauses, and one of two routers ignores the heir for 2.5 s | 2,659. Nobody sent meanwhile, and no packet came twice |
| the holder loses its default route | 240 |

A hand-over by ICE first cost 79 to 107 ms, since packets that still named the old edge were dropped there. They are now passed on.

## Not built: forwarding by a dead relay's kernel

Where an address moves slowly, a living host could forward it to the heir. The trial had 140 ms that way, with the heir changing routes on the other host.
Here a relay reads its probes before the kernel routes them. One that wakes from a pause would see them come back while its kernel forwards the same frames, so two relays could have the lease. [A design](../clients/floating-addresses-at-the-peak.md#not-built-forwarding-by-a-living-host) that avoids that has not been tried.

## At peak load

These are three runs of `bench peak` in the lab on 32 quiet cores, with the first three rows side by side. ICE without floating addresses was run once, after them. **Every row missed its aim** of 99% usable, or 98% with video.

| row, with `-floating` | calls admitted | by ICE, with none | usable of those hit, % | longest gap, ms | promise 4 |
|---|---|---|---|---|---|
| `two-crash-turn` | 464, 523, 521 | 658 | 96.4, 98, 83.2 | 185, 207, 200 | held |
| `three-pause-turn` | 928, 929, 1,114 | 1,311 | 86.9, 99.2, 99.5 | 206, 163, 162 | broken twice |
| `three-crash-turn-video` | 681, 683, 674 | 981 | 60, 37.8, 34.2 | 141, 160, 160 | broken in all |
| `eight-crash-turn` | | | invalid: the machine waited 783 s for its host | | |

Without floating addresses none of the calls hit would have gone on until its client restarted ICE. [The causes](../clients/floating-addresses-at-the-peak.md) were traced later.

## Two parties at one address

`turnutils_uclient` lost 1.38 s in some hand-overs and in no crash. The first guess was that it stalls on a stale nonce, but a trace showed that it kept sending.
Both its ends were at one address. Each resumed at the new edge and told the old one, whose other leg still answered, so neither looked further. A leg now also tells its own relay, if the other leg is there: 60 ms.

## The lab

Its relays share one loopback, and have no rights. So its router is a thread: an empty datagram claims an address, and probes cross the emulated network, where a cut drops them.
Callers' packets go to whoever holds the address as they leave the caller, so a move costs them 10 ms more than it would.
