# A sidecar that is away for 5 s misses the other party's denial

Status: partly mended.

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** The sidecar was paused, or down, for 7 s as the other party was denied. 30 s later its state was `admitted`, with no `why` and no media. After 2 s away it was `refused`, as the manual says.
A sidecar that did say `refused` said `waiting` after a restart, and was on the overlay again though the app had given no credential.

**Cause.** Relays keep a refusal for 5 s (`REFUSAL_LIFETIME`), and a sidecar learns of it only from the answer to a check in that time. Later checks begin a new session, and succeed.
`Edges::is_admitted` then stays true. It is saved, and the refusal is not.

**A possible fix.** An answer to a sidecar says whether the call is admitted, and the sidecar saves a refusal.

**Mended.** The sidecar saves a denial, so it still says `refused` after a restart (`such_a_refusal_outlives_a_restart_and_can_be_tried_again_at_once`).

**What is left.** One that is away for the 5 s of the refusal never learns of it, and says `admitted`. That needs the edge's answer to a check to say whether the call is admitted, which has not been tried.

**Tests.**  Among the findings' cases: `servers/denied.py paused`, `killed` and `restarted`.
