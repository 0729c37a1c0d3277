# A message was acknowledged after its first fragments had expired

Status: mended

**Found by** a tester.

**How it showed.** With a quota of four and a short retention, a message of six fragments was acknowledged, and could never be delivered.

**Cause.** The last two found space only when the first four had expired, and those still counted as stored.

**Fix.** When a fragment is rejected, all of its message is put again together, and earlier answers no longer count.

**Cost.** Up to 15 more puts every 5 s while a mailbox is full.

**Tests.** `a_message_is_not_acknowledged_if_its_first_fragments_expired_…` (the caller's stories), and `goodbyes/acked_after_expiry.py` among [the findings' cases](../../../tests/outside/findings/README.md).
