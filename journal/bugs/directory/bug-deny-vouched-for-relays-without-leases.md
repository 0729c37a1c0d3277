# During an upgrade, `deny` vouched for relays that have no lease

Status: mended

**Found by** a tester.

**How it showed.** Relays of `84367a9` refused a directory with a key that they did not know, and so every later one. `deny` succeeded, and they admitted the user.

**Cause.** They answer a ballot with an error, which passed for a relay that is cut off and whose lease will run out.

**Fix.** A relay that gives no vote is asked for its directory, and the command fails while that is behind.
Nothing tells the version of a relay that does not answer at all. So the command vouches for those only once the record says that every voter has been seen to vote (`voters.have_leases`), as a new fleet's does from the start. Until then it says that the change is not in force there.

**What is left.** No fix can stop a relay that is out of reach and has no lease. Nor can the command know of one that has been rolled back since it voted.
Taking the vote from each relay that is silent at a fleet's first ballot would cover an upgrade. It was not built: a newer relay that lost its vote so would keep a lease under its old directory, and miss denials that now stop it.

`publish` does go on past a relay that can't read a directory, since one that refuses may be stolen. It then fails, as above (`upkeep/denial_during_an_upgrade.py retiring`).

**Cost.** A command waits a second longer for relays that do not answer.

**Tests.** `a_denial_fails_while_a_relay_that_can_not_vote_shows_an_older_directory` and `a_silent_relay_is_vouched_for_only_once_every_voter_has_been_seen_to_vote` (fleet), and `upkeep/denial_beside_a_cut_off_old_relay.py` among [the findings' cases](../../../tests/outside/findings/README.md). Expected to fail: its case `rolled-back`.

**Since `61ee3f41`.** Programs from before that release may not run beside this one, so this no longer arises. The code and the tests for it were deleted.
