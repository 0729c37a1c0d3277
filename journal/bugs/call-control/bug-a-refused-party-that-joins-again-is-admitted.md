# A refused party that joins again is told `admitted`, and then `refused`

Status: mended

**Found by** [the check at peak load](../../experiments/checking-from-outside-at-peak-load.md), twice in one run, at `2cf4a198`.

**How it shows.** A call is refused for `capacity`, and both parties end. Capacity comes back, and within about two seconds one party runs the same command again, without a state file, as it would to collect mail.
It prints `admitted` and `rate`, and 70 to 160 ms later `refused`. The other party has gone, so no media flows, and no message is lost or repeated. An app would show a call as connected that is over.

**Cause.** A process without state learns of its own earlier goodbye only from its record in the mailbox (`caller/src/ending.rs`). It passes on the edge's `Admitted` at once (`attachment/admission.rs`), and the edge is quicker than the cell.
The edge admitted a party whose peer had just left: it did so 1.3 s after the end, and not 3.6 or 12.7 s after.
A rendezvous point keeps a leg's entry for 2.5 s, and nobody tells it of the leg's end, so it still said that the peer was waiting. The peer's edge had reported the refusal and the hang-up,
but that was kept in the party's session, and went with it. The new session believed the entry, and party A's edge reserves a route without waiting for the other edge to answer.

**Fix.** An entry, like a stale ticket, is enough to ask the leaders. The call is admitted only on word from the other edge itself, which speaks only for a party that it hears, and is asked at the same time.
If the grant waits in vain until its request times out, it is withdrawn, and the party rings as if alone. It goes on asking that edge.

**Cost.** No new signal. A set-up waits for the later of the grant and the answer, which both take a round trip, and 350 ms more if the answer is lost. A party whose peer is away waits for its return.

| not built, or taken out | why |
|---|---|
| remember departed legs for 3.5 s (`42313ddb`) | a relay that never had the report still believed the entry. It was taken out when `calls_outside_the_sample_fill_the_same_queues_…` failed. Run again at `5c989dfa`, that world keeps every promise, with all calls usable. Only the sample of calls that its crash hits falls under the 500 that the test demands. That test passes unchanged with this fix |
| forget the entry when the grant has waited in vain | if the other edge's one answer is lost, it believes that it is in touch, and neither would speak again |
| tell the rendezvous points of each refusal | more signals for each refused call, just when the links are full |

**Worlds that flipped.** Set-ups shifted by under a millisecond, and two pinned worlds failed. Each was traced to an older bug, and that was mended:
[video that got through was stopped](../congestion/bug-video-that-got-through-was-stopped.md), and [late legs missed a link's return](../failover/bug-late-legs-missed-a-links-return.md).

**Smallest case.** A lab of three sites with links of 5 Mbit/s, so that one video call fits. Place two. When both parties of the refused one have ended, hang up the first, wait 0.3 s, and start one refused party again.

**Tests.** `a_refused_party_that_joins_again_is_admitted_only_once_the_other_has_too` and `a_party_whose_peer_has_just_died_rings_until_that_returns`, in `crates/core/relay/tests/stories/restarts.rs`, and `tests/outside/findings/goodbyes/refused_then_admitted.py`.
