# A full mailbox hides a hang-up

Status: mended, but for a sender that could resume

**Found by** a tester.

**How it showed.** A party left more messages than its quota, hung up and ended. The other joined, got all that were acknowledged, and rang on.

**Cause.** The goodbye follows messages that were never stored.

**Fix.** A sender without a state file drops those messages when its `linger` is over, and writes its goodbye in a stream of its own, as a party that has lost its state does. They count as `unacknowledged`.
Otherwise the other party ends after a minute of silence, as `peer_hung_up` and settled, where it rang for ten and was `lost`.

**Cost.** One more write, for which such a sender stays up to 5 s longer.

**What is left.** If the sender has a state file, or is killed, the other has no `peer_hung_up` event, and waits that minute. The sender may resume, and then delivers those messages, and none may follow that event.
To drop them would lose messages that can still be delivered, so no fix is possible that keeps both promises.

**Tests.** `a_party_that_rings_gives_up_…`, `it_hears_of_the_hang_up_at_once_…` and the expected failure beside it (the caller's stories), and `goodbyes/full_mailbox_hides_hang_up.py` among [the findings' cases](../tests/outside/findings/README.md).
