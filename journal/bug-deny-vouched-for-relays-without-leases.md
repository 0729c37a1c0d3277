# During an upgrade, `deny` vouched for relays that have no lease

Status: mended for relays that the command reaches

**Found by** a tester.

**How it showed.** Relays of `84367a9` refused a directory with a key that they did not know, and so every later one. `deny` succeeded, and they admitted the user.

**Cause.** They answer a ballot with an error, which passed for a relay that is cut off and whose lease will run out.

**Fix.** A relay that gives no vote is asked for its directory, and the command fails while that is behind. Nothing tells the version of a relay that does not answer at all, so the command's word about those holds only once none of `84367a9` is left.

**What is left.** No fix can stop a relay that is out of reach and has no lease. Nor can the command know of one, since any relay may have been rolled back since it last voted.
Taking the vote from each relay that is silent at a fleet's first ballot would cover an upgrade. It was not built: a newer relay that lost its vote so would keep a lease under its old directory, and miss denials that now stop it.

**Cost.** A command waits a second longer for relays that do not answer.

**Tests.** `a_denial_fails_while_a_relay_that_can_not_vote_shows_an_older_directory` (fleet). Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `upkeep/denial_beside_a_cut_off_old_relay.py`.
