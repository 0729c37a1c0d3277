# After a restart, the wrong party was said to have hung up

Status: mended

**Found by** a tester.

**How it showed.** A party that was stopped with the other's last message unread ended as `hung_up`, with no `peer_hung_up`. One that had hung up, and was run again, ended as `peer_hung_up`.

**Cause.** Checkpoints and records said that there was a goodbye, and not whose came first.

**Fix.** Both say whether it answered the other's.

**Tests.** `a_party_that_is_run_again_says_who_hung_up` (the caller's stories), and `clients/reruns.py who-hung-up` among [the findings' cases](../../../tests/outside/findings/README.md).
