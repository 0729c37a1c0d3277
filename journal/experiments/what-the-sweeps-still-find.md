# What the sweeps still find

## Ten seeds that began to fail were chance

Of 1,500 seeds of the second sweep from 93,000,000, [ten began to fail](../decisions/testing/the-fault-table.md) with the changes for policers, lossy relays and dark sites. We suspected their copies and probes.
Each of the ten worlds was run on eight other seeds, at `2cf4a198`:

| | runs that fail, of 80 | usable, of the calls hit | `late-behind-a-replay`, of 60 |
|---|---|---|---|
| with those changes | 5 | 41.1% | 15 |
| with their copies and probes switched off | 9 | 36.0% | 16 |

So the worlds fail now and then either way, and the seeds had been picked for failing. The rise of `late-behind-a-replay` from 9 in 100 is not those changes' either. It has last miles, so it is presumably the stricter judge's.
With the changes off, its seed 17 also delivered 24 packets late, which were [held up after the last edge](../bugs/packet-age/bug-held-up-after-the-last-edge.md).

| seeds | what the trace showed |
|---|---|
| 0147, 0493, 1062 | The call [began 0.02 to 0.4 s after its link narrowed](../bugs/admission/bug-admitted-as-a-fault-begins.md) |
| 0565, 0747 | It began on a link that was already lossy, or policed with a burst of 0.7 s |
| 0571, 1287 | [A last mile narrowed](../bugs/congestion/bug-a-last-mile-narrows.md), and video was back after 1.03 and 1.05 s |
| 0676 | A link lost 2 of a call's 95 packets, and their copies on the backup took 304 and 308 ms |
| 0195 | A link of 4.5 Mbit/s between two lone relays that stall shed a fifth of its calls for 0.3 s, with no fault |
| 0887 | Six packets in a row were lost between two radios at one relay that stalls. Not traced further |

## The failures at `2cf4a198`, by cause

These are 1,000 seeds of the second sweep from 96,000,000, and 500 with WebRTC, by their last three digits. Those in bold were traced. The rest are sorted by their faults and by what the judge said.

| cause | library | WebRTC |
|---|---|---|
| A link is congested, mostly with no way round | 019 **550** 776 805 | 019 026 **057** **086** 113 159 174 **189** **190** 234 273 351 406 |
| Its estimate recovers too slowly | | **029** 104 310 380 444 **462** |
| The only path left is within the receiver's margin | 065 **634** | **007** **065** 279 |
| A young call meets a fault | 005 **021** 174 **416** 738 810 818 | 005 132 278 |
| A last mile narrows, or seems to | 155 **279** 827 | 073 107 **289** 345 403 437 |
| A party is away from home | 050 | **076** 258 259 291 **498** |
| Small relays are overfilled | **118** **775** | 399 |
| Not sorted | 007 | 172 489 |
| **all** | **20** | **39** |

The first two rows led to [five changes](../decisions/one-hop/what-a-full-link-sends.md). They mend the second row, and audio in the first, but not its gaps in video.

| the first 300 seeds: `2cf4a198`, `59b2764a` | seeds that fail | promise 1 | promise 4 | usable, of the calls hit | admitted |
|---|---|---|---|---|---|
| library, just before the last two changes | 10, 10 | 2, 3 | 9, 8 | 76.9, 77.4% | 9,946, 9,957 |
| WebRTC | 27, 24 | 19, 18 | 15, 7 | 49.1, 50.1% | 9,352, 9,346 |

The changes were made for these seeds, so fresh ones may gain less. None broke promise 2 or 3.

Ledgers and moves without a grant can explain at most the rows for parties away from home and for small relays: 9 seeds of 59. That agrees with [an earlier count](what-the-sweep-blames-on-ledgers.md), so again nothing was built for them.

Two leads were not followed. In the library's 279, a last mile was cut for a queue of 21 ms, with no fault, and video was lower for 2 s. In 550, a right cut was undone because a full queue's delay does not move, and the next estimate was a tenth of the link's rate.

## Since 0.2.0

These are 600 seeds from 97,100,000, just after the fixes for rejoins and for overloaded transit sites. They fail as often as those of 0.2.0.

| sweep | seeds that fail |
|---|---|
| first | 7 |
| second | 9 |
| second, with WebRTC | 52 |

None broke promise 2 or 3. The library's are sorted by their faults and by what the judge said, and those with WebRTC not at all.

| cause | first sweep | second |
|---|---|---|
| A link is congested, with no way round | 565 | 007 461 |
| The only path left is too slow, or nearly so | 345 355 | |
| A call is too slow from another site or on a detour | 100 303 324 | 255 552 |
| A site's only relay loses over half of its packets | 574 | |
| A link is overfilled outside the call's faults | | 167 243 599 |
| Not sorted | | 407 |
| Callers flee from a stall to a full site | | 346 |

Only the last overbooked a ledger. It is like seed 93400369 at 0.2.0: before any fault, lone relays stall for about 40 ms, and the site that is overbooked has just taken over callers from another, which need no grant.

## The WebRTC failures, by cause

At `2ac93eef` the same seeds fail 6, 9 and 55 times. For each WebRTC failure, the first call that the judge names was run again, with the fate of its packets and the edges' reasons for dropping them.

| cause | seeds | |
|---|---|---|
| The path takes 280 ms or more, and the last edge drops what may be late | 12 | 030 060 255 305 371 393 411 423 431 447 558 599 |
| A party's own last mile narrows. Edges drop what may be late, or send it nothing while it is unheard | 9 | 053 175 325 369 429 455 525 545 547 |
| A link is congested with no way round, and few whole frames cross it | 13 | 000 012 084 202 210 224 256 277 302 366 420 461 501 |
| The same, and audio stops or trickles | 4 | 007 047 105 113 |
| Parties are away from home, or on their way back | 6 | 010 107 137 192 233 391 |
| A site's only relay fails, or loses about half | 5 | 019 141 197 263 550 |
| A small relay is overfilled, mostly after a stall has moved parties to it | 4 | 045 146 407 566 |
| A ledger is over after stalls | 1 | 218 |
| Packets take just over 300 ms | 1 | 552 |

The first two rows are the price of the second promise. An edge counts both last miles in full, and up to 70 ms for stalls of the parties' hosts. So it drops packets whose true age is 290 to 400 ms, and the judge counts their path as working.
In 012, 277, 302 and 366 the link hardly holds its audio.

| tried | failures among those 55 seeds. With none of these, 50 | kept? |
|---|---|---|
| Silences in a party's handshake are not taken for stalls, which leaves a young call up to 40 ms more | 39 | No: its host has had no time to show its stalls, so packets could come late |
| Gateways give up a WebRTC packet 65 ms sooner, so that a full link carries none that the last edge would drop | 44 | No: of all 600 seeds 54 then failed, and fewer calls were usable. The gain was chance |
| The same, and whole frames are not paced | 43 | No |
| The same, and a full link sends a stream's newest frame first | 43 | No |

So the failures were not halved. With the margin as it is, that would take mending nearly all the other rows.

## At `6112b41e`

Of 600 fresh seeds from 98,400,000, 8 failed in the first sweep, 5 in the second, and 61 with WebRTC. `cc437d93` failed 8, 8 and 48 of 600 others. So the aim of half as many is missed. These were not traced.

## With browsers that move between sites

Of 300 fresh WebRTC seeds from 99,200,000, 39 failed before [those changes](../decisions/clients/moving-a-browser-between-sites.md), and 39 with an early version of them. None delivered a packet late or twice.

The two largest causes are as above, and neither is mended. Seeds 112, 166, 221, 237, 268 and 280 were traced to the margins on a path of 280 ms or more. The second is a congested link with no way round.

## By cause again

At `a121cd83`, 22 of 300 WebRTC seeds from 99,200,000 failed in the built-in world, and 49 of the next 300 with measured round trips. None delivered a packet late or twice.
The 22 were sorted by their faults, and by the ages at which edges dropped packets. Those in bold were traced.

| cause | seeds | |
|---|---|---|
| The only path is within the last edge's margins | 7 | 010 011 029 099 112 137 239 |
| Parties are away from home, or on their way back | 6 | 013 105 115 235 240 274 |
| A link is congested, with no way round | 4 | **127** 145 **187** 286 |
| A party's own last mile narrows | 4 | 027 111 147 171 |
| [A false alarm drew both parties away](../bugs/failover/bug-a-false-alarm-silenced-calls-within-a-site.md) | 1 | **085** |

**The margins were left alone.** In the first row the dropped packets were mostly counted as 315 to 375 ms old at the last edge, which adds the last mile's RTT and up to 50 ms for a stall.
The only slack is that a young party's handshake counts as stalls. By those ages, forgetting that would save one seed of the seven, and it would let late packets through on a host that has yet to stall.

**The shaper made packets late.** In 187, packets from a radio were 100 ms old at their first edge, and the shaper held them as long as fresh ones. Their age now counts against the wait.
On a halved link between two radios, three paired seeds each delivered about a point more of their video: 66% became 67%. Neither 127 nor 187 passes for it, since their frames also wait for the link.
Where a link hardly holds its audio, [audio still comes before a frame a second](../decisions/one-hop/what-a-full-link-sends.md), and the judge counts that against promise 1.

| the 300 seeds with measured round trips | seeds that fail | promise 1 | promise 4 | usable, of the calls hit | admitted |
|---|---|---|---|---|---|
| `a121cd83` | 49 | 33 | 27 | 45.6% | 10,010 |
| with those two mends, copies of video, and that day's other changes | 47 | 28 | 27 | 46.9% | 10,013 |

Five seeds no longer fail, two of them for the false alarm, and three fail anew. So the aim of half as many is missed again. The sweep by TURN was not run.
