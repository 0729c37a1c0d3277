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
