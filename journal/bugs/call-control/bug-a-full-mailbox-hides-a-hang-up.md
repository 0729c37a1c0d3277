# A full mailbox hides a hang-up

Status: mended

**Found by** a tester.

**How it showed.** A party left more messages than its quota, hung up and ended. The other joined, got all that were acknowledged, and rang on.

**Cause.** The goodbye follows messages that were never stored.

**Fix.** Such a party now ends after a minute of silence, as `peer_hung_up` and settled, where it rang for ten and was `lost`.

**A second fix.** A sender that ends with such messages says so in its record (`Goodbye::has_left`), and the other party then ends at once. The minute remains only for a sender that was killed, since that may resume.
There is no `peer_hung_up` event, because that follows only a party's last message.

**An attempt that failed.** A sender without a state file dropped those messages as it left, and wrote its goodbye in a stream of its own. The other party then had the event at once, and the case held.
But the event means that all of a party's messages have come, and a tester's receiver had it after 8 of 20 (`endings/hang_up_hides_a_gap.py`). An error ahead of it would not reach earlier versions, or make it true. So that was taken out.
No fix can give the event and keep its meaning. So the story and the case, which had demanded it, now demand the end, and forbid the event.

**Tests.** `a_party_that_rings_gives_up_…` and `it_ends_at_once_if_that_party_has_left` (the caller's stories), and `goodbyes/full_mailbox_hides_hang_up.py` among [the findings' cases](../../../tests/outside/findings/README.md).
