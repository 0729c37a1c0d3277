# A message came after `peer_hung_up`

Status: no fix is possible for what is left

**Found by** a tester.

**How it showed.** A hung up while the cell was down, and was killed. It joined again without state and sent a message, which B printed after `peer_hung_up`, and acknowledged.

**Cause.** Only the sender's own record kept a message from following a goodbye.

**Fix.** After that event a receiver hands over nothing new, and gives no receipt, unless a cell may have acknowledged the message. A goodbye in an earlier stream gives no event until the later streams are read, so a receiver that is behind has such a message first.
The other party's goodbye says that it is an answer, so a run that hears or reads it knows that its party has hung up, and sends nothing.

**The second fix.** A's edge keeps the record with the goodbye, and puts it ahead of the later run's requests. It used to do so only if A repeated that put after B had answered, so not if A was killed at once.
It now keeps the first put too, which counts once B has hung up (`so_does_that_of_a_party_that_is_killed_…`, in the relay's stories).

**What is left,** if the later run has another edge, or A was killed before that put had left. The later run may reach the cell before any word from B has reached either. The cell then acknowledges its message, and B delivers it after the event, since it must not be lost.
That run sees just what it would after a plain kill with B offline, where the cell must acknowledge. So the only cure is that B holds back the event until a record has a goodbye. That would hide every hang-up during an outage of the cell, which is promised not to happen.

**A tester found one more way,** in 16 calls of 16. If the later run hung up too, its edge took its requests for the first run's, and put no goodbye ahead of them. With a B of 0.2.0 that happened by itself, in about half of the calls.
The edge now notes which run had the leg when the call ended, and puts the goodbye ahead of any other's requests (`and_though_the_next_run_hangs_up_too`, and `endings/goodbye.py away leaves`).

**Tests.** `no_message_follows_a_goodbye_…` (the caller's stories), and `restarts/hang_ups.py after` among [the findings' cases](../../../tests/outside/findings/README.md). Tests of the limit: `an_app_that_reads_until_the_end_gets_a_message_that_a_cell_acknowledged_after_an_unrecorded_goodbye`.

**Closed** as a true limit: [two runs with no witness](../../decisions/testing/twelve-limits.md#two-runs-with-no-witness).
