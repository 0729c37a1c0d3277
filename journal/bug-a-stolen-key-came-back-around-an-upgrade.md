# A stolen key was listed again, around an upgrade

Status: partly mended

**Found by** a tester.

**How it showed.** A tester removed a relay with `857a11e`, upgraded, and saw its key listed again: from an old line in `hosts`, or by a join. A removed host also came back when `hosts.applied` was lost.

**Cause.** Without `hosts.applied`, a line with no relay was taken for an addition. The record began with no removals.

**Fix.** Such a line is refused until a run without it has noted the list. Only in a fleet that has no record yet is it let in, if it would get a new key. The first run records the keys that the folders of unlisted relays show to be gone.

**What is left.** `deny`, `fleet` and `enrol` of `857a11e` drop the record, and with it the removed keys. A key that it removed is not learnt if no such folder shows it.

**Tests.** In `cli/tests/fleet/hosts.rs`: `a_line_whose_past_is_not_known_brings_no_relay_back` and `a_key_that_an_earlier_version_removed_is_learnt_from_its_folder`.
