# A full fleet under faults, with every kind of client

A tester's report on 0.3.0, as it was written. The bugs' entries say what has been mended since.

Meshline 0.3.0, unchanged. Each relay, store and group of clients has a network namespace, with real delays and with shapers at the directory's rates.
**No acknowledged message was lost, and no packet came twice or from another call.** Four bugs were found. Each has a case in `tests/outside/findings/record`, which takes 45 to 90 s.

- 1: [A TURN call whose two parties share a server loses its place when that server dies, and stays silent while new calls get in](../bugs/turn/bug-a-restart-lost-its-place-when-one-server-had-both-ends.md)
- 2: [A Firefox page never connects if the first relay of its credential is drained, and never leaves a drained relay](../bugs/pages/bug-firefox-stayed-at-a-drained-relay.md)
- 3: [A relay that is cut off admits WebRTC calls that the full fleet has just refused, and earlier calls pay for it](../bugs/admission/bug-a-cut-off-relay-admitted-refused-calls.md)
- 4: [A TURN call whose name states no video loses its video when it restarts ICE after its server's death](../bugs/turn/bug-a-restart-lost-one-direction-of-video.md)

## The record

`full_fleet.py` writes one, `python3 -m rush.judge FOLDER` judges it, and `python3 -m rush.doctor FOLDER` tests the judge. Put `tests/outside/findings/record` on `PYTHONPATH` for the last two.

The table is of nine runs with fresh seeds (4202, 4303, 4404, 4606, 4808, 4909, 5010, 5212, 5313): 2,776 dials, 1,256 calls held, 4.6 million packets, 107 faults of relays and links, and 55 of stores. **Calls had just been refused before 78 of the 107.**

| | |
|---|---|
| fleets | three sites of 1 to 6 relays, with 1 to 3 lanes. Links of 10 to 14 Mbit/s or relays of 16 to 22 were full |
| clients | `connect` on UDP and TCP, with kills, mail, denials and changes of rate. Imitated ICE on UDP and TCP, with reloads. Imitated TURN with ICE on UDP, TCP and TLS, with restarts. pion, aiortc, werift, libdatachannel and the sidecar. Pages in Chromium and Firefox that reload. All redial after a refusal, as a new call |
| faults | kills with own, old and empty disks; pauses of 0.15 to 12 s; cuts of a relay or link, both ways and one way, for 1 to 22 s; drains; rolling restarts; a rolling upgrade from 0.2.1 |

| promise | judged | flags | what they were |
|---|---|---|---|
| P1 audio again within 1 s: library, ICE, TURN, real stacks, pages | 1,490; 1,412; 768; 94; 28 | 0 | but see finds 1 and 3 |
| P1 video is never lost for 1 s | 1,808 | 11 | TURN restarts in a fleet that was half 0.2.1, with names that state no video |
| P2 at most once | 3,913 | 0 | |
| P3 no other call's packet | 5,552 | 4 | ours: 3 had a label set too late, and 1 was sent on TCP, which we do not read |
| P4 within 400 ms | 3,913 | 24 | 2 are the known backlog of TURN on TCP (3.9 s). The rest are up to 0.62 s, each beside a stall of our machine |
| P5, P54 an acknowledged message came before `settled` | 90,110 | 1 | ours: the page counted it, but its log line was lost as it unloaded. Later pages keep their own list, and lacked none |
| P5 in order; only what was sent; P53 `delivered` | 1,638; 90,555; 87,243 | 0 | |
| P5, P200 a repeat is marked, and within its window | 12 | 0 | |
| P142 ends settled; P145 hang-ups are true, and come last | 1,638; 1,440; 703 | 0 | |
| P55 state resumes; P121; P132 errors | 160; 3,470; 385 | 0 | |
| P55 heard within 5 s of a reload or restart | 776 | 0 | counted from when the page's script ran |
| P6 no gap of 200 ms outside faults | 3,374 | 69 | 66 in two runs whose cores were overloaded. 3 at TURN restarts: 2 in the mixed fleet, and 1 as our client closed its old socket |
| P6 under 1% lost: audio; video | 3,346; 1,884 | 110; 166 | 210 in those two runs, 65 in the mixed fleet (mostly [the known lack of video](open-finds-without-an-entry.md)), and the first lead below |
| P210 no gap of 200 ms at a kill | 738 | 2 | the second lead |
| P88, P222 no gap in SIGTERM or a drain; exit in time | 2,090; 29 | 12; 0 | 10 in those two runs, and 2 as our client closed its old socket |
| P25 an admitted call is not ended or refused | 1,580 | 0 | |
| P40 refusals say why; a dial is answered | 5,350; 1,476 | 0; 1 | **[that find](../bugs/pages/bug-firefox-stayed-at-a-drained-relay.md)** |
| P180 connects with a standby | 760 | 5 | **[that find](../bugs/admission/bug-a-cut-off-relay-admitted-refused-calls.md)** |
| P285 heard after an ICE restart | 346 | 0 | finds 1 and 4 came from aimed cases |
| P287 a TURN call that connects is heard | 209 | 4 | ours: an early imitation of DTLS had no encrypted flight, or the run had ended |
| P45 rates are answered; jointly | 78; 3 | 0 | |
| P79 a denial stops media; P169 it is kept; P8 ready only with it | 65; 547; 378 | 0 | |
| P8 a node comes back; P101 nothing crashes; P232 `status` | 150; 3,023; 9 | 0 | |
| P96 one record; P231 a gap is not called usable | 848; 7 | 0 | |
| nothing is reserved 80 s after the last call | 6 | 0 | |

**The judge** was given 92 kinds of doctored record: copies, strangers' and late packets, gaps, lost, repeated and swapped messages, false hang-ups, lost denials and more. On three records it noticed 89 of 90, 70 of 76 and 50 of 50.
The six missed in the second were gaps of 300 ms at a moment when our own sender was stalling, and the judge excuses a gap under 1.5 s if under 60% of its packets were sent. The one missed in the first was of 250 ms, and we did not trace it. The doctor now avoids such moments.

Five more runs are left out: two for mistakes in our clients or overloaded cores, and three that we starved by running other things beside them. Their flags on timing were not traced one by one.
One run of `at_peak.py cores` (seed 771203) had only known failures: a cell in doubt, [a restart that waits for its disk](../bugs/call-control/bug-a-restart-waits-for-the-disk.md), and gaps of 200 to 290 ms at kills.

**Not judged by this record:**
- P1 when a client's own relay fails, for TURN and for bare pion, aiortc, werift and libdatachannel, which the manual exempts. P2 to P4 for real stacks on TCP.
- Relays that refuse for lack of processor time (P205 to P211, P297): our one try, with `most_busy` lowered, refused few calls. The three failures of scale (P293 to P295).
- Floating addresses (P246 to P253), rooms (P277, P278), dark sites (P29, P264), congestion (P47, P49), and whether a backup is disjoint (P27).
- Two bad disks, power cuts, a full cell and retention (P69, P120, P164, P226). A redial with the same credential ([the bug of redials](../bugs/webrtc/bug-a-webrtc-refusal-renewed-itself.md)).
- The C library, phones, IPv6, `failOverTurn`, TURN without ICE, security, `plan`, and the blame in records.

## Leads

- A WebRTC party whose edge was cut off one way moved to the next site, and lost about a third of its video for 6 s (seed 4606, call 11). Seen once, and it may be [a return to a full relay](../bugs/admission/bug-calls-return-to-a-full-relay.md) or [guests' overbooking](../bugs/admission/bug-guests-overbook-a-site.md).
- The library on TCP had gaps of 210 and 230 ms when its edge was killed, beside a stall of 60 ms.
- One relay's isolation for 1 s left a link's ledger at 1.14 for a few seconds (seed 4404, sites of 6 and 5). No call was harmed.
- `failOverTurn`'s spare has other SSRCs, so `Claim::fits` can't match it. On a full link its video should be refused after a failover. By reading only.
- In the record behind [that find](../bugs/admission/bug-a-cut-off-relay-admitted-refused-calls.md) (seed 4606), the cut-off relay logged its two admissions 4.8 and 5.0 s after its trunks fell silent, so after its lease had ended (P114, P221). The aimed case admits at 3 s, and did not repeat that.
- pion repeats a lost packet by RTX for tens of seconds, at 200 to 600 packets a second, since edges drop each repeat as late. Fresh video went on. It could fill a real uplink.
