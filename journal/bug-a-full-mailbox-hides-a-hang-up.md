# A full mailbox hides a hang-up

Status: partly mended

**Found by** a tester.

**How it showed.** A party left more messages than its quota, hung up and ended. The other joined, got all that were acknowledged, and rang on.

**Cause.** The goodbye follows messages that were never stored.

**Fix.** Such a party now ends after a minute of silence, as `peer_hung_up` and settled, where it rang for ten and was `lost`.

**What is left.** It has no `peer_hung_up` event, and waits that minute. The sender may still be there, or resume, and no message may follow that event. A sender that gives up could drop those messages and write its goodbye again. That is untried.

**Tests.** `a_party_that_rings_gives_up_…` (the caller's stories). Expected to fail: `goodbyes/full_mailbox_hides_hang_up.py` among [the findings' cases](../tests/outside/findings/README.md).
