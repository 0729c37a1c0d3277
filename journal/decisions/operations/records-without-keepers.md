# Call records without keepers

**The problem.** In [the first design](call-records.md) each party's last edge sent its *half* of a record, once and as best effort, to two *keepers*, and one of those logged the call when both halves had met.
That is agreement between relays with no protocol for it. Ten bugs came of it, and each fix added a rule: spares, stand-ins, deserted calls, a file across restarts and a wait of 90 s. Two were said to have no possible fix.
The calls near a fault were the ones miscounted, and the main number is made of just those. [The manual](../../../docs/operate/records.md) describes the result.

Calls out of 16 with no record, or with two, when one fault strikes as they end. One run each, on real processes:

| fault | `61ee3f41`: none; two | now |
|---|---|---|
| a relay is killed 5 s after WebRTC parties that left 3 s apart | 11; 0 | 0; 0 |
| a site is killed | 8 to 10; 0 | 0; 0 |
| one party of each call dies, and then a relay | 5; 0 | 0; 0 |
| a relay is paused for 3 s | 0; 2 to 3 | 0; 0 |
| the link is cut for 8 s | 0; 0 to 2 | 0; 0 |

## The choice: merge when reading

Each edge logs what it carried, and a pure function merges the lines. The two "impossible" fixes were impossible only because the first line had to be the only one. Now nobody has to know that a call is over.

| option | why not |
|---|---|
| repeat each half until a keeper acknowledges it | a cut still makes two keepers, and a keeper's crash still loses what it holds |
| write records to the mailbox | 17,000 more writes a second at the target |
| a line has only its own stretch, and the successor logs the dead edge's at the takeover | 40,000 lines in the 250 ms that matter most. A lost log would also lose its part of the call |
| a line has only running totals | it loses up to 30 s of counts at each planned move, and does not show which edge saw the harm |
| **a line has its ticket's totals and its own, and is written when the stretch ends** | chosen. A takeover logs nothing, and the ticket is not a byte longer |

These were weighed, and only the last was built. It sends no signal at a call's end, where the keepers took four.

**An edge that failed is not believed.** A paused edge woke, was handed one stray packet, and counted 230 lost and a gap of 4.6 s for a party that its standby had served all along. So if the next stretch began with a failure, only the ticket's totals count.

**The standby logs only for an edge that is gone:** out of reach, or restarted since its last ticket. Having it log every WebRTC party would need no such test, but would double the lines and the counts.

## What a record could not see

- **Chromium's voice calls were all unusable.** It probes with padding on the audio's SSRC, and padding was a sign of video. A call of 16 s had 13 packets of audio lost, and video with 13 received and 342 lost. Now padding is of its stream's kind, and the same call has 767 packets, none lost, and no video.
- **A call that died with its edge was usable.** To a meter, a final silence is a hang-up. There are two kinds of evidence now, and neither compares two hosts' clocks. A successor that the party answered, and then sent nothing to, logs it as `stranded`.
  And an edge whose own party talks on, 1.5 s after the other's packets have stopped, pings the far edge with a message that relays already had. No answer within 2 s means that the overlay failed. A TURN server needs no ping, since it sends a note each second.
- **Lengths were 20 s too long** for WebRTC, and 60 s for TURN. A line now says for how long its party had been gone. A page's hang-up is encrypted, so the page also says it on its socket, in a field that older relays ignore.
- **A second session at the same edge lost the first one's meter,** since it replaced the port before the first was logged. The old design had this too, and a new test found it.

## The price

- `trace` must ask both edges. After one has restarted, only its log has its part.
- The counters count legs, and an edge alone can't tell the far uplink's harm from the overlay's. So `bad_unknown` grew, and `bad_uplink` was added to explain it. The names were kept, so that operators' ratios and alerts go on working.
- The far party's leg must count as hit too, or the direction towards it would be missing from the main number. Its edge guesses that from a change of the far edge and a gap of 60 ms or more.
  At first the guess also went into the record, which then called every party that had been away for 25 s hit. A flag in the edges' leg state would be exact, but costs a takeover one more message.

## Beside the judge

`tests/outside/records_agree.py` keeps 32 calls of 12 s on average going between four sites of two or three relays, on two cores. Every 11 s a relay crashes, pauses, drains, is isolated or loses packets, or a link is cut or lossy.
The lab's judge gives the verdict on library and WebRTC calls. The lab has no TURN client, so the outside check's judge, which has the same bar, gives it on TURN calls. Those are between two different sites.

| run | calls | without one record | agree: library, WebRTC, TURN | in all |
|---|---|---|---|---|
| seed 1, the first version, with outages of whole sites too | 627 | 0 | 165 of 165, 143 of 144, 309 of 318 | 98.4% |
| seed 2, after the first two fixes below, with outages | 1,301 | 2 | 494 of 494, 444 of 456, 350 of 351 | 99.0% |
| **seed 3, after all of them, single faults only** | **1,340** | **0** | 510 of 510, 492 of 495, 331 of 335 | **99.5%** |

Most calls are usable, so that share flatters. In the last run the judge found 50 unusable. The records missed 3 of them, and wrongly blamed 4 others.
Outages became an option (`--outages`) after the second run, since the judge counts one as several failures. One caused a missing record there, which is not mended: a call of 0.15 s, whose site went dark before another had its ticket.

What the check found, and what each fix was for:

| fault in the records | calls | fix |
|---|---|---|
| a TURN call that ended within 3 s of losing its far server, or during a cut that then healed, was usable | 9 of 318 | one missed note is enough, and the silence is remembered when notes come again |
| a standby's line did not say that the edge before had failed, so that edge's false loss counted | 1 of 144 | it takes the cause from the ticket |
| at a site of two relays a WebRTC party loses about 7 packets with its edge, and no meter saw that | 7 of 456 | the successor counts them by the time. They are weighed against the whole call, and not only the packets that were counted |
| a standby gives a party up some seconds before its edge does. An edge that died in between left no line | 1 of 456 | the standby looks again 12 s later. My first try used the edge's list of successors, from which it has withdrawn by then |
| an edge that lost a party for a moment and got it back counted the time between as a gap | 1 of 456 | its meters skip that time. No test shows this alone |

## What is left

[A later decision](evidence-where-no-meter-is.md) mends the estimate, the call that is still connecting, the wait for admission and the `unknown` of TURN calls.

- A call's record [says only that it was admitted](../../bugs/records/bug-a-call-whose-relays-died-had-no-record.md) if every relay that knows of it dies: both TURN servers, or the shared edge of two library parties that die with it.
- A TURN call whose far server dies, and whose client releases its allocation within 1.2 s, is recorded as usable. No note is overdue by then.
- If a WebRTC party leaves, the other talks on for a second, and the first one's edge dies within about 2 s, the call is recorded as having died with it.
- A WebRTC party's gap at a failover is an estimate, so a call near the bar of 200 ms can fall on either side.
- If its edge fails while a WebRTC call is still connecting, the time before the first packet is taken for loss. That was 2 of 495 calls.
- A TURN client's packets that waited for admission count as slow where they arrive, though [not on its last mile](../../bugs/records/bug-a-wait-for-admission-counted-as-a-slow-last-mile.md). In a call of a few seconds that can make it unusable.
- During an upgrade from `61ee3f41`, a half that an old edge sends to an old relay is logged there in the old form. `trace` [reads that too](a-calls-history.md), but does not merge it with the other party's stretch.

**Run again** at `32683799`, with the other redesigns in place and a fresh seed (487641): 1,574 calls each had one record, and 1,569 (99.7%) agreed with the judge. Four of the five others were TURN calls.

**A later run failed** (seed 940903, `--calls 300`, a development build on a busy machine). All 646 calls had one record, but only 601 (93%) agreed: 162 of 162 by the library, 143 of 148 by WebRTC, and 296 of 336 by TURN. None of this is mended.

| calls | record | judge | what they share |
|---|---|---|---|
| 38 by TURN | `unknown` | usable | one of their servers crashed within the minute that it waits for a silent client, so its stretch is missing |
| 2 by TURN | a last mile | usable | they lasted under a second |
| 3 by WebRTC | usable | unusable | an edge failed, and the loss or the gap was near the bar |
| 1 by WebRTC | usable | 18 packets lost | a party was admitted again at another edge in its first second |
| 1 by WebRTC | usable | 27 packets lost | both parties left one lossy edge, whose last counts the merge leaves out |
