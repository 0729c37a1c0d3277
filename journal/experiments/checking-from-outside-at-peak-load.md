# Checking the promises from outside, at peak load

**The problem.** The main number is about failures at the load where relays refuse calls. Only `meshline bench peak` measured that, with the product's own callers and judge, and with no store failing.
The older outside check has its own clients, but at most a few dozen calls. So we wrote [`at_peak.py`](../../tests/outside/peak/README.md) from the documents, and read the source only to trace failures.

## How to fill a relay with seven cores

| option | |
|---|---|
| our own parties only | a `connect` takes 2 to 3% of a core, so 800 don't fit. It is enough where bandwidth is what is full |
| give the relays a slice of a core | not tried. A lane that waits for its core behaves differently, so every failure would be disputed |
| **`meshline load` for the bulk, and our calls among it** | two relays with a core each refused from about 400 calls, a quarter with video. The generator took 1.5 cores |

Our calls come and go, and must win admission as the others do. Calls that were placed first would be the last to be suspended.

## That it can fail

Each run doctors its own record in 35 ways, or a few less in the earlier runs, and all were noticed. The released `61ee3f41` (seed 430252, `cores`, two kills, a hiccup and an isolation) broke promise 1 in 10 calls of 52, with gaps of up to 8.7 s while the checker did not stall.
It left 54 of 80 unusable a second after a fault, and 7 of 139 with no fault. It has no metric of a lane's load, so there only refusals with 3% of the bandwidth reserved show the peak.

## The runs

All were on seven cores of a machine of 32 whose load was 60 to 190, mostly from builds at idle priority. "Stall" is the checker's longest.

| program | seed | worlds | stall, ms | what failed |
|---|---|---|---|---|
| `2cf4a198` | 353839 | all | 77 | [a refused party was told `admitted`](../bugs/call-control/bug-a-refused-party-that-joins-again-is-admitted.md), twice. The cell was in doubt, by our own mistake |
| `2cf4a198` | 89053 | all | 69 | [the cell stayed down for six minutes](../bugs/mailbox/bug-a-cold-start-under-load-never-ended.md), so five parties' acknowledged mail was not collected. Two WebRTC gaps of 216 ms in `relays`, with a stall of 49 |
| `2cf4a198` | 366750 | `cores` | | the cell stayed down again. The checker ran out of ports and hung, so there is no record |
| `f9e5c233` | 952960 | `links`, `relays` | 50 | two WebRTC gaps of 202 ms in `relays`, with no stall |
| `f169e02a` | 861356 | all | 76 | [a gap of 442 ms](../bugs/webrtc/bug-a-call-minted-in-a-restart-has-no-sibling.md) in `cores`, which [its record hid](../bugs/records/bug-a-move-past-a-live-sibling-left-no-gap.md) |
| `f169e02a` | 580117 | `cores`; an edit of ours broke the others | 38 | 16 calls were unusable as a cut healed: see below |
| `f169e02a` | 608439 | all | 861 | [the cell was down for two minutes](../bugs/mailbox/bug-a-host-without-a-quorum-does-not-answer.md) |
| `f169e02a` | 205783 | all | 79 | 4 calls were unusable as a cut healed. A restarted party was silent for 1.1 s: see below |

In none did a packet come twice, late or from another call. Media never stopped for a second, except for that restarted party. No message came out of order, or again beyond its window.

## After the last fixes

Both runs are of `42313ddb`, with all three worlds. Other checks ran on the machine's other cores.

| seed | calls | verdict |
|---|---|---|
| 17175 | 297 | **failed:** [one sidecar's call was silent for 1.6 s](../bugs/webrtc/bug-a-sidecars-call-from-during-a-cut.md). All else held |
| 628619 | 256 | all held. The longest gap was 679 ms |

`control-chaos.toml` met its `[expect]` in the lab, at the same commit.

## Lesser things

- **A WebRTC party at a site of two relays,** London to New York. When its edge fails, what it sends is back in 80 to 120 ms, and what it hears in 165 to 235. With no third relay as [a witness](../decisions/clients/the-rules-of-the-ice-agent.md) it waits for the call's round trip. The manual warns of that. We left the limit at 200 ms.
- **A relay that is cut off only from other relays** costs its library callers 250 to 390 ms, in most runs. A crash costs 80 to 195.
- **As such a cut healed,** in two runs, the four relays that share a core with the stores fell 90 to 126 ms behind. In the first they took each other for dead. They had up to 109 callers each, and logged stalls of up to 97 ms with under 12 ms of work. Calls through them had gaps of up to 640 ms. London's relays suspended nothing. We did not trace what else took that core just then.
- **A party that joined again without state,** a second after one of London's two relays was killed, was admitted only 1.1 s later, in Paris. Its call was silent meanwhile. It happened once, and we did not trace it.

## Our own mistakes

- We took an answered ICE check for `connected`, and so blamed refused calls. A call connects by DTLS. Now a call whose first packets pass must be carried.
- All stores were at one site, which then had the only two proxies. One relay's restart during the cold start put the cell in doubt, as the manual says. There is now a store at each site.
- SIGTERM waited an hour for our TURN allocations, as the manual says too.
- Our sampler of metrics died with the first relay, and nothing said so. And when every line had a call, none of ours was refused. Both made faults look as if they were not at the peak. Probes now call all the time.
