# A TURN caller for the simulator and the lab

**The problem.** No scenario had a caller by TURN, so no sweep, table or benchmark could see what a tester found with real browsers: one call reserved for 16, and on a full link an admitted call ended when its caller changed network.
The only load for TURN used one allocation at each end, and no ICE.

**The choice.** `client = "turn"` is one state machine (`emulation/src/turn`), which both runners drive. It speaks real STUN and TURN to the shipped server, and knows nothing of how that admits a call.
Its timers are libwebrtc's. [The manual](../../../docs/test/scenarios.md#a-party-by-turn) says what it does.

| question | options | why |
|---|---|---|
| how much of ICE? | one pair; **all 16, with pruning and restarts** | both bugs came from the pairs that a simple client does not have |
| how do the two parties exchange candidates? | at the simulator's stops, each 100 ms; as datagrams on the emulated network; **as messages beside it** | stops would add up to 0.3 s to a gap that is judged against 1 s. An app's signalling does not fail with the link that is cut |
| what is a refusal? | error 508; **never being `connected`** | it is what a page can see, and does not depend on how the server refuses. So a call that fails to connect for another reason counts as refused too |
| which calls did a fault hit? | derive the server's name for the call; ask the parties for their paths; **the census names each TURN call's user** | the name is the server's own affair, and parties know nothing of transit relays |
| TCP | a lossless pipe; only over the last mile; **a model from end to end** | a relay that is cut off or lossy must stall a connection. Even a client on UDP allocates over TCP, so it is always needed |
| TCP in the lab | a namespace with netem; **the model, and then a real connection over loopback** | the lab needs no root, and many kernels have no netem |
| DTLS | the ICE model's four marked datagrams; **real record headers, of 1.2 and 1.3** | a server that admits on first use reads them. In 1.3 the client is connected one flight sooner, and an alert looks like data |
| a party's sockets | one address, as other parties have; **a port for each** | a restart on the same address would meet its own old allocation, and the old pairs must go on meanwhile |

The choice of servers moved from the minting service to `turn::servers_for`, so that the rigs use the same list. They take every relay to be in service.

## How true it is

London to New York, with last miles of 10 ms, against the server of `6a4c57e6`. The simulator had 10 calls, and the lab 60.

| | simulator | lab | real Chromium |
|---|---|---|---|
| set-up, median | 0.53 s; 0.78 over TCP | 0.54; 0.79 | 0.81, with 40 ms of signalling and a real handshake |
| gap when the link is cut | 0.10 s | 0.08 | 0.19 |
| after a change of network, over TCP | 0.72 s | 0.78 | 0.4 over UDP, with no delay |
| when its server dies, in a call of 4 s | 3.6 s | 3.6 | not measured |
| the same after 38 s | 5.5 to 7.7 s | | 5 to 8 |

Nothing was fitted. The real figures are from other rigs, and from other days.

## What it leaves out

- Host and reflexive candidates, TLS, IPv6 and RTCP.
- TCP's congestion control. The window is 64 segments, so a narrow last mile fills its queue, where real TCP would slow down.
- The daemon's own TCP code in the simulator. The model holds media back while an acknowledgement is overdue, as that does, but it dates input exactly.
- In the lab the relay can't see a stall of the modelled connection, and what one relayed port sends to another does not cross the emulated network.

**A last mile's share of the blame.** TCP turns a loss into a delay, for that packet and all behind it. So the judge is told of a wait only while a segment that the last mile itself lost is missing (`turn/toll.rs`).
Taking each packet's time until its acknowledgement would have been simpler, but would also have excused a relay that was cut off.

## The fault table and the sweeps

More columns in the table's one world would have changed the load, and so every figure that it has given. So TURN, calls within a site and misplaced callers are *sets* with worlds of their own. The sweeps' options likewise leave each seed's world and faults as they were.

With `--pin`, TURN's threads run on their lanes' cores. Otherwise half of a TURN call's work would be on cores that `bench peak` does not count.

## What it found

| | the server of `6a4c57e6` | admitting on first use (`669dcb97`) | and stated video at once (`6cc846aa`) |
|---|---|---|---|
| `turn-on-a-full-link.toml`: calls admitted, of the library's 81 | 16 | 80 | 81 |
| their longest gap when they change network | to the end | 1.3 s | 0.7 s |
| of 150 seeds of `sim sweep --realistic --turn` from 1,000, those that break promise 4 | 37 of the first 80 | 71 | 21 |
| those with a ledger over its capacity before any fault | none of those | 8 | 2 |

The middle column had three causes that the server's own tests had not shown. A video call connected on its audio alone, and its video was then refused. A key frame at the start of a long path was cut. And a restart was slow on a full link.

These are left, at `6cc846aa`. None was traced:

- Seeds 1106 and 1143 overbook a ledger, by 5 and 17%, in their first 3 s.
- Ten seeds break promise 2. Nine of them are over TCP, which delivers late what was written before a stall. The tenth is 1143.
- 51 break promise 1, and 25 of those have no relay that dies, pauses or is cut off.

With `bench peak --sim 0.25`, `link-cut-turn` met its aim in three runs, with 324 calls. `gateway-crash-turn-video` missed it in three, with 83 to 89% usable.
All 486 calls that only crossed the dead relay stayed usable, and none of the 79 whose own server it was. That world's callers are at sites of one relay, so their second server is at the transit site, and a full first server sends them there.
