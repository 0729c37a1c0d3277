# A voter answered polls at any rate

Status: mended

**Found by** reading.

**How it showed.** Every poll of a flood was answered, towards whichever relay it named.

**Cause.** Polls were exempt from the quota of routed messages, since a thief who used that up would have ended every lease.

**Fix.** A voter's process has a quota of its own, of 20 a second, and is known by the secret tag in its polls (`poll_quota.rs`). All other polls share 200 a second.

**What it cost.** During a flood, a voter that restarts has few of its polls answered, and gets its lease from a neighbour. A thief who has seen a tag can use up that one quota, but could already forge its answers.

**Test.** `a_flood_of_polls_in_the_voters_names_gets_few_answers_and_ends_no_lease` (relay).
