# `--serial` still dropped confirmed denials

Status: mended

**Found by** a tester.

**How it showed.** In three ways, each after a refusal that offered `--serial`: the relays had been restored from a backup, the voters that were left had missed changes, or the publisher's key was being rotated. The command exited with 0, and the denied user was admitted.

**Cause.** [The earlier fix](bug-an-overruling-dropped-denials.md) ignored the fleet's denials if its serial was lower than the file's, or its signer another. Neither shows that they were undone, or a thief's. `--sign-only` asked no relay at all.

**Fix.** One rule, in `publish/exclusions.rs`: the next directory keeps the denials and removals of each directory that is shown. Only `--after-theft` drops them.
An overruling is refused if relays answer and none shows a directory that can be verified.

**What it cost.** An overruling can bring back a denial that had been undone in only one of the two directories. It says that it has kept some.

**Tests.** In `cli/tests/fleet/overruling.rs`: `a_file_that_is_ahead_of_a_restored_fleet_keeps_the_denials_of_both`, `a_new_publishers_key_drops_denials_only_after_a_theft` and `two_histories_that_have_each_removed_the_others_issuer_stop_no_denial`.
`exclusions.rs` mixes the commands, old folders, rotations, restores and restarts at random, and both its seeds fail with 0.2.0. The case is `directory/overruling_drops_denials.py`.
