# Reaching a relay: two families, TCP, and the nearest site

A relay had one address and spoke only UDP to callers, so a phone without IPv4, or an office that drops UDP, got no call.
And a caller went where its token said. With both parties' homes guessed one site off (Madrid for London, Chicago for New York), each packet took 88 ms in place of 57.
[The design and its figures](../../../docs/use/networks.md) are in the documents.

## Transports

The race is in the library's shell, below the caller, which knows each edge by one address. An edge already followed a caller to a new address,
so a change of family or protocol needed nothing new in the core. The price is that the simulator does not see it: only tests in namespaces do.

## Which site

| design | why not, or why |
|---|---|
| measure first, and then dial | every call would wait a round trip, and nearly every guess is right |
| attach at the nearer site as a caller that is away from home | the edge would reserve a link that the caller does not cross, and send it home again |
| take the first site to answer | a dark or stalled home would lose its callers to a neighbour, over a link with nothing reserved |
| **ping beside the first hellos; change only when the guess has answered late three times** | a right guess waits for nothing |

A wrong guess pays with three round trips to the guessed site: set-up took 321 ms, against 190 for a right guess and 271 for a wrong one left alone.
On a simulated mobile network it took about 590 ms against 370, and 1.3 s at the 99th percentile, where a whole round was lost.
No right guess was changed in 300 seeds of the sweeps, nor in `surge`, `noisy-hosts` and `last-mile`.

The pings draw on the simulated network's random numbers, so every pinned world runs a little differently. Two that fail on some seeds either way changed their outcome.
On fresh seeds, `lossy-steward` broke a promise in 13 of 240 with the pings and 7 without, and `late-for-waiting-in-a-bundle` in 14 of 40 and 16.

The relay can't check what the caller claims, beyond that the credential offers that site. A liar escapes only the reservation of its own way in.

## Chromium with all its candidates

With 28 candidates and two interfaces it has 42 pairs, and checks about two a second. The first 20 deaths of an edge all gave gaps under 85 ms, which was luck.

| | gaps of 200 ms or more | longest |
|---|---|---|
| a successor bids if it heard a check in the last 8 s | 12 of 100 | over 2 s |
| in the last 15 s, for which the party remembers it | 0 of 80 | 83 ms |

The guess that checks had become too rare seemed wrong at first: in a quiet call each relay got one every 5 s. Only logging at the moment of a failure showed
that after other relays had restarted, they came up to 11.9 s apart. Each successor that kept quiet cost a turn of 150 ms. The gap of 2 s was not logged; probably all three kept quiet.

The same trials showed a standby that took the party over on TCP, because that was the path which it had last heard. The party then stayed there, and
so did one that began with UDP blocked: it was still on TCP 60 s after UDP was let through. Now the edge sends on a better path as soon as that echoes,
and the party was on UDP in 1.8 s.

## Two faults of the trials themselves

The return from TLS seemed never to come, in four runs of six. One party had gone back over IPv4 and the other over IPv6, and the trial wanted one transport for both.
And a firewall that drops long packets dropped all video, halves too: inside one kernel, a run of datagrams crosses a virtual link as one packet.

## Measuring which site is nearest

It is built (`1d18f0d`) and was taken out again. With both homes guessed wrong, it cut the median delay from 88 to 57 ms, which is what a right guess gives. But its pings shift the
simulator's random draws, and the pinned world `late-for-waiting-in-a-bundle` then breaks promise 1. That world's path takes 393 ms, and it fails on about half of all seeds with or without
the pings. We would neither choose a lucky build nor change the world, so the search waits until such a path has some margin.

## The rules and figures at `61ee3f41`

On TCP each datagram goes behind its length (RFC 4571), with or without TLS. A lane takes a connection for one more address,
so the core knows nothing of TCP (`daemon/src/tunnel`). At each end short datagrams overtake long ones, and none waits over 200 ms for the socket.
One thread carries all of a relay's connections: up to 8,192 clients, and 1,024 at which no party has a session yet.
A call that has over 16 connections loses those that its parties have left.

### The library

It races the ways to an edge whenever that edge stops answering, much as Happy Eyeballs does (RFC 8305; `sdk/src/network/race.rs`).
The session continues: to the edge, a change of way is a change of the caller's address.

| when | it |
|---|---|
| at first | uses UDP, in the family that last worked, or else IPv6. With no route in one family it takes the other at once |
| two datagrams have gone unanswered for 100 ms | pings the edge in both families, and takes the first that answers |
| 250 ms later, if no other edge answers a ping either | also opens TLS; and after 250 ms more, in the other family too |
| TLS is in use | pings over UDP every 2 s, and goes back at the first answer. After each further fall it waits twice as long, up to 64 s |

TLS is there only to pass firewalls, so any certificate will do: the session inside proves who the edge is.

### Which site

A credential names edges at three sites: the home that the backend guessed, and two of its neighbours. With its first hellos, the library pings those at the guess, and one at each other site
(`caller/attachment/nearest_site.rs`). If the guess answers within 5 ms of the quickest, nothing has waited. If another site is quicker three times
in a row, the caller dials that one, and names it as its home in the hello. Edges then treat it as any caller of their own site.
If the guess answers "busy", as in a surge, it stands, and a new caller dials no other site for 2.5 s.
The two parties' edges still meet at the guessed homes, which both tokens name.

| simulated calls from London to New York | median delay | set-up |
|---|---|---|
| right guesses | 57 ms | 190 ms |
| guessed to be in Madrid and Chicago, without measuring | 88 ms | 271 ms |
| the same, as it is | 57 ms | 321 ms |

### A WebRTC party

Its [candidates](../../../docs/use/webrtc.md#the-credential) list each edge over UDP and over TCP, in both families, and its own ICE tries them all.
If it is left on a worse path, such as TCP, its edge draws it back as soon as a better one answers.

### What was measured

Real relays, with `meshline connect` or stock Chromium behind a firewall, in network namespaces on one busy machine. No delay was added, so allow for your own round trips:
TLS takes three more of them than UDP. The cases are in [`tests/outside/networks`](../../../tests/outside/networks/README.md).

| the library | |
|---|---|
| first audio, with both families or with either alone | 44 to 194 ms |
| the same, when IPv6 is dropped silently | 308 to 393 ms |
| the same, over TLS, when UDP is dropped; and when IPv6 is too | 573 to 728 ms; 841 to 859 ms |
| gap when IPv6 is dropped in the call; when UDP is | 177 to 183 ms; 398 to 494 ms |
| back on UDP when it is let through | within 2.1 to 4.3 s, with a gap of 75 ms at most |
| gap when the edge is killed, over TLS | 61 to 88 ms |
| the MTU falls to 1,200 (IPv4) or 1,280 (IPv6) in the call | no video lost, and a gap of 63 to 115 ms |
| 1.5 Mbit/s of video into 1 Mbit/s, over TLS, up and down | 99% and 100% of the audio arrives |
| datagrams a second from a party, while ringing; while both are muted | 1.95; 7.7 |

| Chromium | first audio | gap when its edge is killed |
|---|---|---|
| no IPv4 | 0.4 s | 60 ms |
| UDP is dropped | 0.6 to 1.3 s | 26 to 54 ms |
| two interfaces, both families, 28 candidates, in a call over a minute old | 0.2 to 0.4 s | 38 to 83 ms, in 80 trials of 80 |

### Limits

- A caller whose UDP is blocked, or a WebRTC party, measures no sites and stays at the guess. So does one whose pings are lost: 6 to 11% on a simulated mobile network.
- A caller can find only the sites that its credential names. It then knows just two relays at its home, or one, so its standby may be at another site.
- Chromium gives a TCP candidate up for good when its relay restarts. With UDP blocked and the bare edit, a call survived eight restarts of its edge, and not the ninth.
- Over TCP a loss holds up all that follows. The library knows no HTTP proxies, and Chromium's TCP has no TLS: a firewall that insists on that needs [TURN](../../../docs/use/turn.md).
