# Thin trunks, and a rush of set-ups: where each breaks

Each row is one run of `meshline lab run --pin london`, on eight cores of a virtual machine whose other cores were full. A quarter of the calls have video.
The relays are from just before a steady packet was made cheaper.

## Many thin trunks

One lane in London has 400 WebRTC calls, spread evenly over the nearest sites, which have one relay each.

| trunks | calls admitted | lane busy, % | bytes on the wire for one of payload | stretch, p50; p99, ms | usable, % |
|---|---|---|---|---|---|
| 1 | 400 | 39 | 1.17 | 3.5; 3.9 | 100 |
| 10 | 400 | 42 | 1.35 | 2.4; 2.6 | 100 |
| 16 | 400 | 43 | 1.46 | 2.7; 3.0 | 100 |
| 40 | **370** | 51 | 1.53 | 3.7; 8.8 | 100 |
| 80 | **220** at once | 39, while it was sampled | 1.98 | 6.8; 19 | 100 |

**Nothing breaks, but a trunk costs about 0.3% of a core,** or as much as three calls. It has a datagram each way in most turns, however few its calls, and probes besides.
Admission counts that time, so the lane refuses calls sooner, and those that it has stay usable. It also takes that time to grow with the calls, and so keeps too much in reserve.

The last row is the rig's limit as well: 80 relays shared seven cores, and their lateness made 5,900 messages of link state a second. Finding paths took 7% of the lane then.
A lane with hundreds of trunks was not measured. Nor was `meshline bench relay trunks`, which needs 32 quiet cores.

## A rush of set-ups

A site of two lanes has 250 calls, and more arrive in one second. A lane can carry about 300.

| callers | calls in the rush | of the 250, usable, % | longest gap, ms | the others |
|---|---|---|---|---|
| the library | 2,000 | 100 | 66 | refused |
| WebRTC | 2,000 | 100 | 44 | refused |
| | 4,000 | **76** | 1,267 | |
| | 6,000 | **0**, and **5** while it was sampled | 1,804 | |
| WebRTC, [mended](../bugs/admission/bug-a-rush-of-browsers-silenced-calls.md) | 5,000; 10,000 | 100; 100 | 77; 153 | refused |
| TURN on UDP | 2,000 | 100 | 170 | unanswered |
| | 2,800 | 100 | 186 | unanswered |
| | 4,000, **an invalid run** | **20** | 390 | unanswered |

In WebRTC's rush, Ed25519 was 20% of the lane, the rest of our code and its libraries 50%, and the kernel 30%.

**TURN is near its limit at 1,400 set-ups a second for each lane.** The run beyond that is only a lead, since the generator fell behind and the lane was being sampled.
Its lanes stayed full until the run ended, 6 s after the rush. Allocates are rationed, but a refused call's clients are not told, and go on checking until they give up. That is the likely cause, and it was not traced.

The target's surge of 50,000 set-ups a second is 6 for each of 8,400 relays. These rates are those of a large relay whose 40,000 callers all dial again within a second or two.
