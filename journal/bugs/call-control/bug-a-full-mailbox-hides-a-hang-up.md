# A full mailbox hides a hang-up

Status: partly mended

**Found by** a tester.

**How it showed.** A party left more messages than its quota, hung up and ended. The other joined, got all that were acknowledged, and rang on.

**Cause.** The goodbye follows messages that were never stored.

**Fix.** Such a party now ends after a minute of silence, as `peer_hung_up` and settled, where it rang for ten and was `lost`.

**What is left.** It has no `peer_hung_up` event, and waits that minute. The sender may still be there, or resume, and no message may follow that event.

**An attempt that failed.** A sender without a state file dropped those messages as it left, and wrote its goodbye in a stream of its own. The other party then had the event at once, and the case held.
But the event means that all of a party's messages have come, and a tester's receiver had it after 8 of 20 (`endings/hang_up_hides_a_gap.py`). An error ahead of it would not reach earlier versions, or make it true. So that was taken out.
No fix can give the event and keep its meaning. Only the minute could be saved, by a new flag in the goodbye.

**Tests.** `a_party_that_rings_gives_up_…` (the caller's stories). Expected to fail: the story `known_issue_it_does_not_hear_of_that_hang_up_at_once`, and `goodbyes/full_mailbox_hides_hang_up.py` among [the findings' cases](../../../tests/outside/findings/README.md).
