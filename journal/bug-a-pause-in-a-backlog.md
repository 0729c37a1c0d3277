# A receiver paused for 3 s in the middle of a backlog

Status: open

**How it showed.** In history 4003640 with a long cut, one of about 27,000 fresh seeds, a message was not acknowledged within 8 s though all was well, and neither party was busy.
Its sender had restarted several times, and left some seventy messages in a cell. The receiver took one every 300 ms, and then none for 3 s between those of two incarnations.
When the history is run for longer, all the checks pass, and that message is acknowledged after 21 s. Nothing is lost or repeated.

**Cause.** Not known. No fix has been tried.

**Test.** `known_issue_a_receiver_with_a_backlog_pauses_between_two_of_its_senders_restarts`, in `crates/core/caller/tests/stories/histories.rs`.
