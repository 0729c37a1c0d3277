# A party that had left wrote that it was still reading

Status: mended

**How it showed.** In one of 30,000 fresh random histories with expired tokens (seed 5021095), a receiver ended `settled`, and joined again. A message that it had never had was then acknowledged. Nothing was lost.

**Cause.** A party decides that it is settled, and then waits about a round trip for its edge to confirm its last packet. A message came in that time. The party rightly did not take it, but wrote its record with `is_reading`.
[That says](bug-settled-is-not-final.md) that its writer has not ended settled, so the next incarnation's receipts acknowledged as usual.

**Fix.** A party that has left does not begin to say that it is reading. One whose record says so already goes on saying it, since it has not ended settled.

**Test.** `nor_does_it_if_a_message_came_just_as_the_party_was_leaving` in `crates/core/caller/tests/stories/ending.rs`.
