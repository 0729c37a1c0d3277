# A fleet's record under faults, while its relays refuse calls

A tester recorded what clients sent and got back while relays and stores failed, and held that record to [the promises](../../tests/outside/PROMISES.md). The tester had written none of the features that were tried.
**No acknowledged message was lost, and no packet came twice or late.** It found two bugs, and both are mended.

**This is not peak load.** The relays were given 6 to 20 Mbit/s each, so that about a dozen calls filled them. No relay was short of processor time. Each fleet had four cores of a busy machine, and debug builds, so no gap here is a figure for the manual.
The load and its checker are [those of the last check](a-fleets-record-after-packing-and-moves.md), with a second network: that of `tests/stacks/sites.py`, for floating addresses. They are still not in the repository.

## The runs

Calls were of the library, pages under Node, ICE, TURN, the sidecar and pion. Faults came one at a time, unless a row says otherwise. *Mixed* means that a third of the relays and stores ran `6a4c57e6`.

| seed | newest change in the program | world | refusals for capacity |
|---|---|---|---|
| 93001 | states dated by uptime | sites of two, mixed | 20 |
| 93002 | the same | only cuts of one relay, to repeat the first find | no limit was set |
| 93003 | the same | floating addresses | 25 |
| 93004 | packets wait for the lease | floating addresses | 171 |
| 93005 | the same | floating addresses by the hook, two routers, two lanes | 49 |
| 93006 | the ring of watchers | floating addresses; five times a second relay fails 60 to 250 ms after the first | 10 |
| 93007 | the same | sites of six, mixed | 48 |
| 93008 | meshes, placement, copies of video | sites of six, links of up to 200 ms there and back, calls from the minting service | 0 |
| 93009 | the same | sites of five with those links, upgraded from `6a4c57e6` relay by relay | 66 |
| 93010 | the same | sites of five, two lanes, the minting service; overlapping faults | 37 |
| 93011 | an heir takes its sibling's nonce | floating addresses | 111 |
| 93012 | the same | sites of five, mixed | 17 |
| 93013 | the changes to mass takeovers, `531856f2` | the same | 21 |

They had 1,694 calls, 238 faults of relays, links and the sidecar, and 116 of stores.

| promise | judged | broken |
|---|---|---|
| every acknowledged message arrives | 32,759 | 0 |
| messages come once in a run, and in order | 33,516 and 33,488 | 0 |
| `settled` is true | 1,388 | 0 |
| the latest state is not called old | 233 | 0 |
| a packet comes once, unchanged, and to its own call | 1,541,928 | 0 |
| none is late (not judged for pages or pion) | 1,466,585 | 0 |
| media is back within 1 s | 4,555 | **6** |
| SIGTERM and drains cause no gap of 200 ms | 719 | 0 |
| a refusal is not of an admitted call | 1,032 | 0 |
| a denied call carries nothing in a later run | 590 | 0 |
| each call has one record | 703 | 0 |
| a party that joins is answered in 5 s, which no document promises | 1,863 | **11** |

The checker noticed all 46 records that were doctored from runs 93005, 93008 and 93009.

## Every flag

| flag | cause |
|---|---|
| Four streams were silent for 2.3 to 2.4 s (93001, 93002) | **A bug:** [a standby that went deaf kept their parties](../bugs/webrtc/bug-a-deaf-standby-kept-a-party.md). It did not come again after the fix |
| Two were silent for 6.8 s, and a TURN call took 5.9 s to begin (93006) | An address's holder and its heir were killed 80 ms apart. That is two failures |
| A call of pion by TURN never connected (93006) | **A bug:** it had asked for its allocation as the address moved, and got no candidate. The heir did not take the former holder's nonce, and pion does not ask again. In a trial of just that, 7 calls of 40 failed, and after the fix 0 of 30 |
| A call of pages took 5.6 s to begin (93012) | A site's first relay, which leads it, was killed, and paused 9 s later. Two such faults are known to hold up new calls |
| A call of pion by TURN took 5.5 s (93003) | A relay of its site was killed 0.6 s after it began. **Not traced** further |
| Another waited 6 s, and was admitted when a relay's death moved its address (93011) | Its site was refusing other calls, but logged no refusal of this one. **Not traced** |
| A page was told `admitted` 6.5 s after the other (93004) | Two relays failed meanwhile. **Not traced** |
| 18 runs of pion seemed to get no answer (93001, 93004) | The checker's mistake: the relays had refused them for capacity, which the rig could not see. It now reads the relays' logs, and they are not in the table |

The lengths of 60 records of ICE calls at floating addresses were also compared with the truth. None was too long. 13 were too short, and each of those says that it is not complete. Which stretches a kill or a lost disk took, and which had yet to be logged, was not traced.

## Other trials

| trial | result |
|---|---|
| `tests/stacks/floating --hook`: Chromium, Firefox and aiortc by TURN and by ICE, and pion by TURN. A kill, a pause, a cut, an upgrade, and a kill with a route that takes 0.3 s | All went on, with none twice or late. The longest gap was 463 ms, with the slow route |
| A room of three pages in Chromium and one in Firefox, on links of 5 Mbit/s | As [the manual](../../docs/use/rooms.md) says: a newcomer that does not fit, its reload and its return; a second tab; a reload in Firefox, and one with old entries; a denied member |
| That room through two crashes, a pause and two cuts | All twelve directions went on, and each had its 165 messages once and in order |
| Seven bad requests to `/v1/rooms` | Each got a clear error |
| 47 renewals of placed calls | Each kept its name and its first edge |

A wrong guess: after a reload, a page got up to 175 packets a second from one peer for a moment. They were no repeats. Each had its own number, and Chromium's counters show it sending short bursts beyond its audio, most likely probes.

## Not tried

Relays that are short of processor time, mass takeovers, TURN on TCP beside floating addresses (the rig's client failed to open its socket), a router that is down, pages' own reports, redundant audio, and `relay --join`.
Whether copies of video were in fact sent in runs 93008 and 93009 was not read from the relays. `check.py` ran only `unheard_state`, and neither `at_peak.py` nor `findings/run` ran.
