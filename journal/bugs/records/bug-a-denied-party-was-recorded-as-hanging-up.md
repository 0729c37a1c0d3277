# A denied party was recorded as having hung up

Status: mended

**Found by** a tester, on real processes.

**How it showed.** Six live calls were denied, by name or by their issuer. Nobody hung up, but the records said `hung-up` for 4 to 6 of the 12 parties, in three runs of three.

**Cause.** An edge looks at each session once a second, so it evicts the two parties of a call at different moments. The first eviction is announced to the other party, which leaves at once.
Its edge took that for a hang-up, and had written the record before its own turn to evict came.

**Fix** (`ClientSession::attach`). When a party says that it has left, its edge looks whether its directory denies the party, and records that.

**Cost.** A party that really hangs up in the second between its denial and its eviction is recorded as `denied`. An edge records only what its own directory says, so the party is still `hung-up` if it leaves before the denial has reached that edge.

**Tests.** `both_parties_of_a_denied_call_are_recorded_as_denied` (relay stories), and the case `operations/denied_issuer.py record`.
