# A registrar that was cut off took out healthy ephemeral relays

Status: mended

**How it showed.** Found by a tester. The site of `enrol` was cut off for longer than `--forget-after`. As the cut healed, another site's ephemeral relays were removed, and their call ended. If `enrol` was restarted first, the operator's next `publish` removed them.

**Cause.** The registrar believed the relays that answered it, which were cut off with it. It queued a removal in each round, which was then made with no new look. Each that failed was written into the operator's file.

**Fix.** Silence counts only while a quorum of voters answers, and only by the word of relays that are ready or draining. Removals are no longer queued: the upkeep takes the folder's lock, asks each relay once more, and publishes. One that was never sent leaves nothing in the operator's file.

**Cost.** A round without a quorum starts the five minutes again. A relay that returns during the 10 s for which one removal is tried is still taken out. A removal that a quorum has promised is noted in the operator's file as it is sent, like any amendment, since it may be in force.

**Test.** `a_registrar_that_hears_only_a_minority_takes_nobody_out` and `a_removal_that_was_not_published_does_not_wait_in_the_operators_file`, in `crates/runtime/cli/tests/fleet/upkeep.rs`, and `tests/outside/findings/operations/cut_off_registrar.py`.
