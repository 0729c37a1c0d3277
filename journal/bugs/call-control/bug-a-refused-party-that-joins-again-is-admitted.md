# A refused party that joins again is told `admitted`, and then `refused`

Status: open

**The fix below was taken back,** since `calls_outside_the_sample_fill_the_same_queues_…` failed with it. That was not traced.

**Found by** [the check at peak load](../../experiments/checking-from-outside-at-peak-load.md), twice in one run, at `2cf4a198`.

**How it shows.** A call is refused for `capacity`, and both parties end. Capacity comes back, and within about two seconds one party runs the same command again, without a state file, as it would to collect mail.
It prints `admitted` and `rate`, and 70 to 160 ms later `refused`. The other party has gone, so no media flows, and no message is lost or repeated. An app would show a call as connected that is over.

**Cause.** A process without state learns of its own earlier goodbye only from its record in the mailbox (`caller/src/ending.rs`). It passes on the edge's `Admitted` at once (`attachment/admission.rs`), and the edge is quicker than the cell.
The edge admitted a party whose peer had just left: it did so 1.3 s after the end, and not 3.6 or 12.7 s after.
A rendezvous point keeps a leg's entry for 2.5 s, and nobody tells it of the leg's end, so it still said that the peer was waiting. The peer's edge had reported the refusal and the hang-up,
but that was kept in the party's session, and went with it. The new session believed the entry, and party A's edge reserves a route without waiting for the other edge to answer.

**Fix.** A relay keeps each such last report for 3.5 s, apart from any session, and ignores what a rendezvous point says if that is older (`edge/src/departures.rs`). The party's standby is sent the report too.
The party now waits, until it reads its record or the other joins again.

**Cost.** There is no new signal, and no new wait in a set-up. An edge and a standby each hold one leg's state for 3.5 s after a hang-up or a refusal.
An entry that is ignored can shift a world's timing. None of `found` or `promises` flipped. But seed 1 of `far-apart`, which refuses 250 calls, now admits 84 and not 85, and keeps
[the promise that it broke](../failover/bug-call-begins-as-an-edge-dies-in-a-full-world.md). That bug is not mended, and which entry was ignored there was not traced.

| not built | why |
|---|---|
| admit only once the other edge has answered | it covers every case, but changes the timing of ordinary set-ups, and a lost answer would cost 350 ms |
| tell the rendezvous points of each refusal | more signals for each refused call, just when the links are full |
| have the rendezvous point notice the new incarnation | it never hears of the first if that one's edge already knew where the peer was |

**What is left.** A relay that never had the report still believes the entry for its 2.5 s: if the party comes back at one that was neither its edge nor its standby, or the peer died before its edge could report. This was reasoned, and not seen.

**Smallest case.** A lab of three sites with links of 5 Mbit/s, so that one video call fits. Place two. When both parties of the refused one have ended, hang up the first, wait 0.3 s, and start one refused party again.

**Tests.** `a_refused_party_that_joins_again_is_admitted_only_once_the_other_has_too` in `crates/core/relay/tests/stories/restarts.rs`, and `tests/outside/findings/goodbyes/refused_then_admitted.py`.
