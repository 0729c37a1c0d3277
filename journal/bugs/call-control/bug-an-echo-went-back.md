# An echo went back, and two messages came again

Status: mended

**How it showed.** In random history 8105703, with full disks and a mailbox of one file. Two receivers of one party ran at once, with a window of one, and both were handed two messages.

**Cause.** A sender with a state file echoes the receipt that its record has. One file can go back, so the sender believed a late answer that showed an earlier record, and its echo went back with it.
The first receiver had already gone on by the higher echo. The second was accepted by a note with the lower one, and began from there.

**Fix.** An incarnation never echoes less than it has (`echo` in `caller/src/control/notes.rs`). Pages are not affected: a page never sends a new tab a message that has had a receipt.

**Test.** `an_echo_never_goes_back` in the caller's `histories.rs`.
