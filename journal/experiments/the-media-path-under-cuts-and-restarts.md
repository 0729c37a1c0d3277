# The media path of WebRTC parties by ICE, and of the library (0.3.0, `bf85ed7c`)

A tester's report on 0.3.0, as it was written. The bugs' entries say what has been mended since.

All finds are on unchanged programs, as separate processes, on the rig's wide-area network (`tests/rig/wan.c`, which needs gcc and `/dev/net/tun`).
WebRTC parties are the rig's model of Chromium (`rig.stock.Ice`); no real browser was run. The cases share `icewan.py`, and those with WebRTC exit with 2 if their own checker stalled.
Each takes 30 to 90 s. Causes are from reading the code, and no fix was tried.

- 1: [A refusal by a relay that was cut off ends WebRTC calls that another relay has admitted](../bugs/webrtc/bug-a-late-refusal-ended-flowing-calls.md)
- 2: [Two relays that lose one link pass its packets to each other, and calls stay silent](../bugs/failover/bug-two-relays-passed-packets-to-each-other.md)
- 3: [An edge with no standby at its site restarts at once, and WebRTC calls are silent for up to 6 s](../bugs/webrtc/bug-a-quick-restart-silenced-calls-for-seconds.md)
- 4: [A site's two relays lose each other: both serve each WebRTC party, and calls over a long link lose half their audio](../bugs/failover/bug-two-siblings-apart-both-serve-each-party.md)

## The bug of redials is not a regression in the refusals: the case's timing is in step with them

A refusal lasts 5 s from the moment of admission, and a dial takes 0.2 s to check five candidates. A dial that straddles the end of the refusal loses those that it checked before.
With `RETRY=1.0` the fourth redial begins 5.05 s after the first dial, in both versions.

| | the first answer comes after | that redial gets |
|---|---|---|
| 0.2.1 | 7 ms, so the refusal ends just before 5.05 s | success from all five |
| 0.3.0 | 158 ms, so the refusal ends at about 5.2 s | 403 from the first three or four, and success from the last |

The change is `8ef844ac`, "Answer a new WebRTC party once it has checked another site" (`session/first_answer.rs`). That is by the traces and the code; I did not bisect.
Moving the phase swaps the results: **`redial.py full` fails on 0.2.1 with `RETRY=0.96`** (2 calls of 8 ended), **and passes on 0.3.0 with `RETRY=1.08`** (one run each).
Over eight pauses from 0.92 to 1.45 s, 6 parties of 32 were left with three candidates or fewer on 0.3.0, and 3 of 32 on 0.2.1, all at 0.96 and 1.0 s. So the bug is real and old, and the case should sweep its pause.
The traces show one more thing: after a straddling dial the far candidates' refusals are out of step with the near ones', so the next dial loses the far ones instead. A refusal that names its dial would mend both.

## Leads

- [That find](../bugs/webrtc/bug-a-late-refusal-ended-flowing-calls.md) by a pause: in the simulator, a call that was dialled while a full lone relay was paused for 6 s got a 403 as the relay woke. So did calls after a full lone relay's SIGTERM and restart, on a narrow link. Four tries with a pause on real processes did not end a flowing call.
- In the simulator, a relay of a site of 17 or 20 that stops hearing half of the relays gave gaps of 2.3 to 3.8 s, some in calls that it did not carry. A relay that lost its siblings while a party moved home gave 7.5 and 9.5 s. On real processes I saw only 1.3 s, and one call at a site of 17 that changed edge 133 times and lost 10%.
- A watcher that restarts at once forgets its duties, and its clients ask again only after 4 s (`RENEWAL`). A site that goes dark in that time would have no verdict. By reading only: two real tries held, but may have restarted the wrong relay.
- After a lone relay's cut healed, one party of twelve changed edge 78 times in 12 s, with no audible gap. Seen once.

## Held

- 48 single faults on real processes under WebRTC calls, at sites of 1 to 18 relays: pauses of 50 ms to 5 s, cuts of a relay, a pair or a link (most one way), SIGTERM, and kills. No packet came twice, late or from another call, no relay crashed, and the longest gap was 0.41 s.
- A drained relay or site takes its parties back when the new edge dies: 0.08 and 0.14 s (6 calls each).
- Reservations of 12 video calls were the same after moves to the nearest site and after a site's pause, and all were gone 24 s after the parties left.
- About 1,300 simulated worlds of my own making, with one to three faults: promise 2 never broke, and nothing panicked.
- Not tried: copies of video on long links beyond those worlds, and takeovers of thousands of parties.
