# Why the sweeps fail

A tester's report on 0.3.0, as it was written. The bugs' entries say what has been mended since.

**The TURN share has not moved because 117 of its 139 failing worlds hold no bug of the product's.** They hold limits, or mistakes of the judge or of the client model. With that judge no product fix can bring TURN below about 29%.
The noise hid three real bugs, of which two break promise 2 on UDP. All three have trial fixes here. WebRTC's and the library's failures are a long tail, with no cause in over 1.5% of worlds.

Figures are from the simulator at `bf85ed7c` unless they say "lab". Files are in `tests/outside/findings/worlds`.

## 1. The shares

`meshline sim sweep --realistic OPTIONS --first 810000 --seeds N`

| OPTIONS | N | fail | promise 1 | 2 | 3 | 4 | ledger | CPU s a seed | 240 seeds from 820000 |
|---|---|---|---|---|---|---|---|---|---|
| none (library) | 800 | **2.3%** | 1.3% | 0 | 0 | 1.1% | 0 | 1.8 | |
| `--webrtc` | 400 | **8.8%** | 5.0% | 0 | - | 4.0% | 0.3% | 2.3 | 10.4% |
| `--turn` | 400 | **34.8%** | 29.0% | 6.8% | - | 15.3% | 0.8% | 2.1 | 36.7% |
| `--turn --floating` | 300 | **16.0%** | 12.3% | 1.7% | - | 13.7% | 0.3% | 2.4 | 21.7% |

`--floating` is new (patch 1): two addresses a relay, two relays a site or more, and UDP only. That row was run by the instrumented build, with no switch on.

## 2. The causes

Patch 0 records where each stock packet ended, and `cls.py` sorts every harmed call by that. A world counts under each of its causes.
The rules were written from these worlds' traces. The library's packets are sealed, so its column goes by faults and times, and is the least sure.

| worlds | TURN, of 400 | floating, of 300 | WebRTC, of 400 | library, of 800 | `scenarios/` |
|---|---|---|---|---|---|
| **No design can keep it** | | | | | |
| The client's own TURN server fails, with no heir | 82 | 12 (11 dark sites) | | | own-turn-server-dies |
| TCP resends late what was written in time | 27 | | | | tcp-resends-late |
| The only path takes 300 ms or more | 2 | 1 | 4 | 5 | only-a-slow-path |
| A congested link hardly holds its audio | 4 | 1 | 6 | | congested-link-without-room |
| Admitted within 1 s of a link's narrowing | | 1 | 3 | 3 | admitted-as-a-link-narrows |
| TCP repairs a lossy last mile too slowly | 2 | | | | |
| **The judge or the model is wrong** | | | | | |
| A rightly refused camera counts as loss | 21 | 18 | | | camera-is-refused |
| A caller's own roam or outage counts as a failure | 10 | 1 | | | caller-roams |
| The model never slows down on a narrow last mile | 9 | 2 | 5 | | narrow-last-mile |
| Only the library gets 3 s more for video to return | 5 | 4 | 2 | | video-is-held-back |
| The model's TCP has no MSS | 1 | | | | tcp-has-no-mss |
| **The product is wrong** | | | | | |
| **A.** A TURN server overfills its relay | 6 | 5 | | | turn-fills-one-relay |
| **B.** A host's stall moves floating addresses | | 10 | | | floating-among-stalls |
| **C.** TURN has no margin at the deadline | | 2 | | | turn-at-the-deadline |
| **D.** A congested link with room stops media for 1 s | 3 | 2 | 6 | | congested-link-with-room |
| A party is away from home, on a full or faulty link | 5 | | 4 | 3 | away-from-home |
| A lossy link, or a lone lossy relay | 1 | | 2 | 2 | lossy-link-taken-for-narrow, lone-lossy-relay |
| The last edge's margins drop timely packets | | | 3 | | margins-on-a-long-path |
| TURN holds first packets until they are late | 3 | 1 | | | first-packets-are-held |
| A ledger is overbooked | 3 | 1 | 1 | | ledger-is-overbooked |
| A small relay is overfilled | | | 1 | 2 | small-relay-is-overfilled |
| Video held back with no fault; a late admission | 3 | 2 | 1 | 2 | |
| Not sorted | 4 | 3 | 1 | 2 | |
| **Worlds: only limits / judge too / any product or unsorted** | **84 / 33 / 22** | **11 / 19 / 18** | **12 / 5 / 18** | **7 / 0 / 11** | |

### Promise 2 on TCP

All 27 TURN worlds that break it are on TCP, a fifth of those. The middle late packet of each of the 206 streams had been written with time to spare. TCP then held it, mostly for a cut-off or lossy relay or an offline caller. The median stream had 4 late packets.
I tried a reset in the model, in place of resending an expired frame. Worlds that break promise 2 fell from 19 to 7 of 240, and those that break promise 1 rose from 13 to 24. **Do not reset.** Say in `docs/limits.md` that on TCP the 400 ms end at the write, and have the judge check that.

## 3. The product's bugs

- [A TURN server overfills its relay, since the edge believes that its clients can move](../bugs/turn/bug-a-server-overfilled-its-relay.md)
- [A stall of 45 ms moves floating addresses](../bugs/floating/bug-a-stall-of-45-ms-moved-addresses.md)
- [TURN sends a packet that is 395 ms old](../bugs/turn/bug-turn-kept-no-margin-at-the-deadline.md)
- [A congested link that has room stops media for up to 2.7 s](../bugs/congestion/bug-a-congested-link-with-room-stops-media.md)

### What each gains alone

`meshline sim compare --base OLD --new NEW --sweeps turn-floating --first 820000 --seeds 240`, on patched builds and seeds not seen before. Rows A to C have the mended judge on both sides.

| | sweep | worlds that fail, % | ± | worlds that break promise 2 | usable of all calls, points |
|---|---|---|---|---|---|
| the judge (patch 5) | TURN | 36.7 → **15.0** | 5.3 | 19 → 19 | +0.4 |
| | floating | 21.7 → **10.4** | 4.1 | 6 → 6 | +0.5 |
| | WebRTC | 10.4 → **7.9** | 2.0 | 0 | +0.1 |
| A | TURN | 15.0 → 13.8 | 2.2 | 19 → 19 | 0.0 ± 0.4 |
| | floating | 10.4 → 11.3 | 1.7 | 6 → 4 | +0.4 ± 0.7 |
| B | floating | 10.4 → 7.9 | 2.6 | 6 → 6 | +1.7 ± 1.6 |
| C | floating | 10.4 → 11.7 | 2.2 | 6 → 2 | -0.1 ± 0.3 |
| A, B and C | floating | 10.4 → 8.3 | 3.6 | **6 → 0** | +1.9 ± 1.8 |
| | TURN | 15.0 → 14.2 | 2.6 | 19 → 16, all TCP | +0.1 ± 0.5 |

**Only the judge's gain is beyond noise in a sweep.** A cause in 2% of worlds can't show in 240 seeds. In their small worlds, with all patches and 16 fresh seeds, A's usable calls go from 43 to 100%, with 0.4 fewer admitted of 12, and B's from 0 to 100%.

### The judge (patch 5)

It promises no recovery while the only path takes 300 ms, or for 8 s after a TURN client's own roam, outage or unreplaced server. Those calls still count as unusable. A late camera is owed from its first two whole seconds. Stock video gets the library's 3 s.
**This mends no call.** It is looser, so have it reviewed. It can't see a granted camera that never works, and it excused three WebRTC worlds whose cameras came on around a congestion. It also changes the cost of bytes by up to 5%.

## 4. On real processes

`meshline lab run`, on two cores. Every run was valid.

| scenario | unchanged | control | patched |
|---|---|---|---|
| A, turn-fills-one-relay | **shows,** 3 of 3: 58 to 75% usable, and late packets in two | WebRTC: 100% | 100% of 11 calls, twice |
| B, floating-among-pauses (45 ms) | **shows:** 10% and 0% usable | no floating: 100% | 100%, three times |
| C, with no stalls, which the lab lacks | does not show | | |
| D | **shows,** twice: gaps of 1.8 and 2.7 s | | |

One run each also showed margins-on-a-long-path, lone-lossy-relay, admitted-as-a-link-narrows, camera-is-refused, own-turn-server-dies and tcp-resends-late. The lab's TCP is the model's too.

## 5. What to do, and what to aim for

1. Mend the judge, and reword promise 2 for TCP: about two hours. Keep `--floating`.
2. Take A, C and B. With patches 3 and 4, four tests in `core/floating` and four in `core/turn` fail; they pin the old takeover time and deadline. Without those two patches, both crates' stories pass.
3. Then take parties away from home, and D. Judge each fix by its small world, and use the sweep only as a guard.

| worlds that fail | now | with the patches | after twelve hours (estimate) | why no lower |
|---|---|---|---|---|
| library | 2.3% | 1.8% | **1.5%** | No cause has over 3 worlds in 800. To see a halving takes about 3,000 seeds |
| WebRTC | 9 to 10% | 8% | **5 to 6%** | 2% are limits that the judge still counts. The rest are six causes, and D has no known fix |
| TURN | 35 to 37% | 14%; 9% without TCP's late packets | **7%,** or 30% with today's judge | WebRTC's tail, and TCP |
| TURN, floating | 16 to 22% | 8% | **5 to 6%** | The same tail. An heir also takes a whole address, with room or not |

Promise 2 on UDP should be 0 in every sweep.

## Not tried

Fixes for the library, or for parties away from home. The rest of the test suite, the fault table and peak load with the patches. Real browsers.
