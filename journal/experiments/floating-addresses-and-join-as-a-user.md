# Floating addresses and `join`, as their users meet them

**The question.** Two features were built side by side. Do they keep their promises for someone who has only the manual, and do they work together?

**The method.** A tester who wrote neither set fleets up with `hosts`, `fleet`, `publish` and the minting service, with signed names. The network was that of `tests/stacks/sites.py`, with no added delay.
The scenarios and the judges were the tester's own, and are not in the tree. One judge matched each RTP packet that reached a client with its departure, for repeats and ages.
The machine had 32 cores and a load of 160 to 340, so **a gap here is no figure for the manual.** A browser's is also too long by up to 250 ms, the period of its statistics.

## The promises

| promise | tried | result |
|---|---|---|
| A stock client outlives its relay | pion by TURN and ICE, with audio, video and data. A site of two, and one of three with IPv6; three lanes. Kills, cuts, pauses of 30 ms to 3 s, a restart at once, an empty disk, both siblings in turn, both ends at once, new calls at the heir | Kept, but see [the finds](#the-finds). Gaps were 0.10 to 0.14 s when the machine allowed |
| For long | Chromium, Firefox, pion, aiortc and libdatachannel: 11 minutes at an heir, past every lifetime of TURN but the nonce's, and then 11 kills and returns | All 7 calls lived |
| An ICE restart at an heir | Chromium and Firefox by TURN, Chromium by ICE | Kept |
| No packet twice, and no two holders | every run | None. Holders were read from `/metrics` between faults, so a brief overlap would have shown only as a repeat |
| No packet after 400 ms | the same | The judge of ages saw none. An earlier judge, which counted overtaken packets, had 8 after a whole site was paused or cut off. They did not come again, and were not traced |
| What was confirmed is kept | Plain TURN clients that came and went, about 400 allocations at once: 4,922 calls through 24 faults, 1.4 million packets | No allocation was lost, none came back after its deletion, and no relayed address was given twice. 7 calls fell silent |
| A denied user does not come back | A denial before a kill, during one, and while the holder or the heir was paused or cut off and then left alone | 0 of 14 calls did. The TURN calls of other users end in the last three, as designed |
| An upgrade is a move | The runbook's, relay by relay | Each stopped in 1 s, with gaps up to 0.10 s |
| The network may hiccup | The router forgets ARP, stops for 5 s, or changes its MAC. The host loses its routing rules, its address or its link, has `rp_filter`, or drops all UDP | Calls went on |
| A running fleet can change | `6a4c57e6` was upgraded under a call, and given addresses. They were moved between lines, a relay was removed, they were taken away, and the fleet went back | As the manual says |
| Bad input gets a clear error | 28 odd lines in `hosts` | 23 were refused clearly. Two give an address of another network, and three one that can have no heir. `fleet` takes those without a word |
| `join` connects or says why | Only TURN's port, only TLS, and no way in, with each relay killed in turn | Kept. The error came after 4.1 s. After 45 s with no way in, two calls took 7 and 23 s more to connect |
| `6a4c57e6`'s programs go on | Its package against today's, its calling example and its sidecar, on today's relays | Kept, but for `joinServer` |
| TURN on the lanes | Chromium with a 720p camera by UDP, TCP and TLS; Firefox by TCP; both by IPv6 | No loss without a fault. On TCP and TLS the picture had reached 360 to 540 lines when the call ended after 17 s |

Not tried: hooks, two routers, AF_XDP, a nonce's expiry, the SFU example, and a relay near its capacity.

## The finds

Three came from the meeting of the two features, which each author had tested alone. The first two are the same mistake: the claim `pages` chose a credential's candidates, though one credential is now for any party.

| find | cause | now |
|---|---|---|
| `joinServer` with a token without `pages` connected only by TCP | Its candidates for UDP were floating, and the package uses only those of an edge's own address | It makes those from `edges`. An earlier package needs `pages` |
| With `pages`, as the manual advises, pion and Firefox died with their edge | Such a credential had no floating candidate | It has `floating_candidates`, which `descriptionFor` takes. They can't replace the others, which `6a4c57e6`'s package needs |
| A TURN user in Firefox could call, but never answer | `descriptionFor` added `a=ice-lite` only if it ran in Firefox itself, and it runs in a backend | It takes the party's `User-Agent` |
| A TURN user in unchanged pion does not connect with a call's credential | It ignores unsigned challenges | The manual says so |
| A holder that lost its default route kept its addresses, and its calls stayed silent | Probes go by MAC, and siblings are on the segment | It hands them over: 0.16 s |
| A mistyped address took another machine off the network | Nobody asked the segment | A relay asks first |
| An heir whose firewall lacked a sibling's address looked sound, and its calls died | Probes bypass the firewall | The manual says so. Nothing detects it |
| A kill or a pause 50 ms after an address has come home ends its TURN calls. At 200 ms it does not | The new heir has no whole copy yet | [Mended](../decisions/clients/floating-addresses-at-the-peak.md#the-next-heir) |
| SIGTERM within 0.2 s of that return silenced TURN calls between two clients of the site | The two edges lost each other | A fix is in. It did not come again in 13 faults, but nor did it in 3 without the fix |
| A TURN call between the two addresses of one relay lost 0.4 s in four faults of that relay, and 1.5 s in a fifth, on a quiet machine. Other calls lost 0.12 | Its two ends go to different heirs | With the same fix, at most 0.12 s in 8 faults. Without it, 5 of 8 cost 0.4 s |
| The record of a call whose clients had vanished grew with each move: 33 s read as 123. A kill was recorded as no hit | The heir begins such a call again | Mended for TURN, and for the hit. An ICE call of 17 s still read 96, [until later](../bugs/records/bug-a-move-lengthened-a-record.md) |
| In the last run, one deletion of an allocation got 437 at its first sending, as a relay was killed | Most likely the heir had the deletion, and the holder died before it answered. The repeat then gets the heir's nonce, so the next request is a new one | A story shows that sequence. RFC 8656 has a client take this answer for success, so nothing was changed |

The mends were then tried with the same scenarios, on a quiet machine. Firefox answered, it and pion outlived their edge, `joinServer` took UDP, and the other machine kept its address.
The faults of the first promise were run again in a site of three: no call ended, and no packet came twice or late.

## Tests that a second reader checked

`pairs.mjs` had two corrections from its author. Both mend the rig, and keep every limit and assertion. Its server no longer uses the address of a phone's gateway, which went away with the phone's network.
And the page behind a closing firewall now calls a phone, since the sidecar shares the page's namespace and was shut in too.

It also failed once for want of an `acked`. One time in three, the edge that it kills has the fleet's only mailbox, and [nothing is acknowledged](../../docs/use/control.md) while that is down.
With that edge forced, no `acked` came in 3 trials of 3. The test now starts that one relay again first, and 6 of 6 came within 0.12 s.
