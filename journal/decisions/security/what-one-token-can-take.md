# What one token can take

*Written between `fd6a59b` and `7a80088`, with figures from working copies of that time.*

**The problem.** Relays keep no record of a call but at its two edges, and any edge resumes a call from its ticket at
once. That is what makes failover fast, and it leaves nobody who sees all that one token is doing. We read the code as an
attacker, wrote each suspicion as a story (`crates/core/relay/tests/stories/`), and saw it fail before mending it.

| story | before | the mend |
|---|---|---|
| a video leg stands by and attaches again every 20 ms | all of its 24 Mbit/s was carried | the allowance belongs to the leg, and is kept until its debt is paid |
| the same, at a neighbour's site | 52 streams' room held, for 5 | each ask for the link home replaces the last |
| refused there, and lingers | its room on that link was never returned | it is |
| one token at all 17 relays | 16 streams held | only the 8 heaviest relays of the home site and its neighbours hold room |
| an old call's tickets, on a full link | twice the link's room held | a ticket is good by itself for 5 minutes |
| 100 fetches a second | 29 Mbit/s of letters came back | fetches wait while answers exceed 512 kbit/s |
| control, or one long burst, on a full thin link | other calls lost packets | beyond 32 kbit/s, and beyond half a queue, they are spare frames |
| a token two days dead, shown 50 times | 50 sessions | they are closed after 4 s |
| a forged source inside a session | 217 bytes sent for 29 | only the challenge goes, until it is echoed |
| link state sent by way of the sibling that it is forged for | it was believed | every relay drops what only its author may hand over |
| a caller moves to a sibling | its room seemed free between the two edges' claims | the stewards keep it until the next edge claims it |
| a transit site is removed by reload | calls stayed on paths through it | its links are published as down |
| relays are removed and go on running | a party heard nothing for the 6 s that the story lasts | a relay that most neighbours disown sends its callers away |

**Limiting where a token counts.** Stewards could remember every leg, but that is the state for each call that the
design avoids. Edges could refuse every stranger, but a credential may be older than the directory, and a refusal would
then break a call. So a stranger with a ticket is carried as spare frames, and one without is sent elsewhere. Stale
tickets are treated in the same spirit: a relay whose clock is wrong costs a round trip, and not the call.

**Unproven addresses.** QUIC's rule of three times what came kept audio flowing through a roam. Sending nothing larger
costs a round trip to the edge: in `moving-callers`, the gap at a roam went from 59 to 63 ms at the median, and from 81
to 89 ms at worst.

**Handshake floods.** The first mend kept half the queue for networks with few hellos waiting. Under a flood of 6,000
a second, a new call took 1.2 to 1.6 s. Serving those networks first, it takes 25 ms under 300,000.

**A wrong guess.** We first had a relay send its callers away when all its neighbours were silent. Three relays that
were removed together still heard each other, so it did nothing; and it could have fired in an ordinary partition.

**Fuzzing** found no fault, with overflow checks on:

| target | CPU minutes | inputs | | target | CPU minutes | inputs |
|---|---|---|---|---|---|---|
| `datagram` | 20 | 320,000 | | `turn` | 20 | 1.8 million |
| `trunk` | 20 | 220,000 | | `token` | 10 | 37 million |
| `edge` | 30 | 66,000 | | `config` | 10 | 7.4 million |
| `signals` | 30 | 90,000 | | `directory` | 10 | 7.3 million |
| `caller` | 20 | 940,000 | | `scenario` | 10 | 11 million |

At `76806da` each target ran for ten more CPU minutes, from 12,000 inputs (`edge`) to 29 million (`token`). `signals` stopped early: its thief kept a
frame, sent it on as new, and it was delivered late. [The threat model](../../../SECURITY.md) allows a stolen relay that, and a receiver that has heard nothing
since can't know better; dating old packets by newer ones did not catch it. The target now allows a packet to be late only if the thief has sent on that very packet, within
the last 400 ms. (At first any frame that it sent on excused any one packet, at either party.) With that, at `8160d37`, ten more CPU minutes and 17,000 inputs found nothing.
At `d888579` all ten targets ran for ten CPU minutes again, from 13,000 inputs (`edge`) to 30 million (`token`), and found nothing.

That says less than it seems to. We took three guards against overflow out again. The `caller` target found its one
within seconds. `signals` builds a world for each input, runs 50 a second, and found neither of its two in 200 s; putting
huge numbers into each field of each signal in turn found one at once, and those inputs were added for its last run. Every
fault in the first table was found by reading or by a story. The committed corpus is the seeds and the ten inputs that add most to them.
