# Testing with seven real WebRTC stacks

**The problem.** Only browsers and our own model of one had placed calls by ICE and TURN. Voice agents use other stacks, and three of five could not connect.

**The choice.** `tests/stacks/run` calls between two processes of each of pion, aiortc, libdatachannel, werift, GStreamer, Chromium and Firefox. Each party is a small program that speaks lines of JSON, so one driver edits the descriptions as an app would, and counts what arrives.
The relays are real, in namespaces of their own, since several stacks never use a loopback address.

| form | what it asks | where it runs |
|---|---|---|
| short | two seconds' worth of audio, video and data, each way, within 90 s | `scripts/test`; about 25 s |
| `--long` | 80% of each flow, and no gap over 5 s, past every lifetime | by hand; an hour |
| `--failover` | no gap over 1 s through the sidecar, while relays are killed | by hand |

The short form counts arrivals and does not time them, because CI is busy.
Each fault that a stack showed also has a story in virtual time, so it is guarded without the stack.

| option | why not |
|---|---|
| Only models of the stacks | a model has the habits that we know of. pion's storm of resends and werift's signed 438 were not among them |
| Every pair of stacks | 28 pairs would test the stacks against each other. An edge deals with one party at a time |
| Short lifetimes, in place of a long run | the stacks' own timers are what is tested |

The long form needs eight cores to itself. A starved aiortc misses its own consent checks, and hangs up.
