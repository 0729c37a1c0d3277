# Another call's mail kept acknowledged messages from being delivered

Status: mended. It came with [reading the former library's mail](bug-parties-of-two-versions.md).

**How it showed.** It was found by reading, and then shown in a story. Both parties had this library. Their call had the name of an earlier one whose mail was still stored, with the low numbers that pages and the former library use.
A message was acknowledged and never delivered, even with both parties there. A party that hung up alone also took more than 5 s to end.

**Cause.** A fragment counted as the former library's by its number alone. Such mail comes before all other, so the receiver waited for a fragment that it could never open.

**Fix** (`mail.rs`). It counts only if the other party sealed it. If no fragment with a low number opens, the receiver goes on to the sender's streams. It ends unsettled, since that mail could be its own, damaged.

**Cost.** If the former library's mail [fails to open twice](bug-one-damaged-copy-passed-for-another-calls-mail.md) before any of it has opened, it can be passed over. The receiver then ends unsettled.

**Two more cases** were found by putting such mail in random histories. If it had expired, it still held up acknowledged messages for good. And a party that was killed before it had a stream took such mail under its own name for proof that its state was old.
Now nothing with a low number is waited for once it has expired, and no such number makes a state old.

**Tests.** `another_calls_mail_with_low_numbers_holds_up_no_message`, `nor_does_it_hold_up_a_hang_up`, `another_calls_mail_that_has_expired_holds_up_no_message` and `mail_with_low_numbers_does_not_make_a_new_state_look_old`, in `crates/core/caller/tests/stories/versions.rs`.
