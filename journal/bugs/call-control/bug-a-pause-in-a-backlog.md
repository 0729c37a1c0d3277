# A receiver paused for 3 s in the middle of a backlog

Status: mended

**How it showed.** In history 4003640 with a long cut, one of about 27,000 fresh seeds, a message was not acknowledged within 8 s though all was well, and neither app had had an event for a second.
Its sender had restarted several times, and left some seventy messages in a cell. The receiver took one every 300 ms, and then none for 3 s. Nothing was lost or repeated.

**Cause.** Each incarnation of the sender had stored the same unacknowledged messages again, in its own stream. The receiver has to read through those copies to find what is new.
It began to fetch them only when it had dealt with the last message of the first stream. Until then it kept asking for the fragment after that stream's end.

**Fix.** While messages of an earlier stream wait their turn, the receiver fetches the later streams (`control/collecting.rs`). The rules for finishing a stream and for handing over a message are unchanged. Pages have one log and no streams.

**Cost.** The receiver holds more fragments meanwhile, within the same limit of 2,048. Any beyond that are fetched twice.
Finishing a stream still takes a fetch. And copies that no waiting message hides still take one for every 32 fragments.

**Tests.** `copies_that_a_senders_restarts_left_…` in `crates/core/caller/tests/stories/receivers.rs` had a pause of 1.6 s without the fix, and allows 0.6 s.
The history is `a_receiver_with_a_backlog_does_not_pause_…` in `histories.rs`.
