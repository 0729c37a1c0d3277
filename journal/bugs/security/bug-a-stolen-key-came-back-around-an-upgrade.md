# A stolen key was listed again, around an upgrade

Status: mended

**Found by** a tester.

**How it showed.** A tester removed a relay with `857a11e`, upgraded, and saw its key listed again: from an old line in `hosts`, or by a join. A removed host also came back when `hosts.applied` was lost.

**Cause.** Without `hosts.applied`, a line with no relay was taken for an addition. The record began with no removals.

**Fix.** A key no longer needs a record of its removal to stay out. Only a join brings a host's own key into a fleet, so `meshline fleet` refuses a line whose key is neither listed nor waiting to be published.
And a host that joins says whether its own files show that its key has been published. If the fleet no longer lists that key, the host is refused. Whoever has the token can make a new key, so a lie gains nothing.
`hosts.applied` also keeps each removal that it has seen published.

Without `hosts.applied`, any line with no relay is refused until a run without it has noted the list. Only in a fleet that has no record yet is it let in, if it would get a new key. The first run records the keys that the folders of unlisted relays show to be gone.

A host that had kept only its key could still join with it. Now `join` marks a key that it has made (`relay.key.unlisted`) until that is admitted. Any other key with no configuration counts as having been published.

**What is left.** The registrar takes the host's word for that. An earlier or altered `join` can bring back a key that `857a11e` or earlier removed. It needs the token, with which it could list a new key anyway.

**Tests.** In `cli/tests/fleet`: `a_removed_host_does_not_join_with_its_key_though_the_record_is_gone`, `a_line_whose_past_is_not_known_brings_no_relay_back` and `a_key_that_an_earlier_version_removed_is_learnt_from_its_folder`. Among [the findings' cases](../../../tests/outside/findings/README.md): `fleet/amendments.py old-tool`.
`a_removed_host_that_has_kept_only_its_key_does_not_join_though_the_record_is_gone` shows the last way.
