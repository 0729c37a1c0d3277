# Acknowledged mail could not be collected once the token had expired

Status: mended

**How it showed.** Two testers ran a party again after `exp`. It was refused with none of its messages, with or without state. A party that rang beyond `exp` was refused when its edge restarted.

**Cause.** The caller left at once as one that had never joined, though edges pass its requests for a day. A party that waits had nothing to show at another edge.

**Fix.** Until an edge accepts it, an incarnation only reads the mailbox. If it is refused, has a record, and mail or a goodbye waits, it takes over and collects. It adds no goodbye of its own. An edge gives a waiting party a sealed proof, good for ten minutes after `exp`.

**Cost.** A run that collects replaces an incarnation that is at work elsewhere, as one with a good token does. That needs mail to be waiting in the mailbox at that moment.

**Test.** `a_party_that_has_a_record_collects_…`, `an_expired_token_writes_nothing_…` and the random histories (the caller's stories). `a_party_that_joined_in_time_…` (the relay's).
