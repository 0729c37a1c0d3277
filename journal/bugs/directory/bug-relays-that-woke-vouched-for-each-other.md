# Relays that woke together vouched for each other's old directory

Status: mended

**How it showed.** In a story, a site of seven relays was paused and cut off, and a change was confirmed elsewhere. The first relay to notice its pause asked the others, and took their word that its directory was current.

**Cause.** In a large fleet two witnesses are enough. A relay looks for a pause four times a second, in a task of its own, and one that has just woken could answer before that, as if it still had its lease.

**Fix.** A relay that has not looked for as long as a pause answers that it is in doubt, and passes on nothing that it had heard of other voters.

**What it cost.** Nothing that was measured. Such a relay is about to doubt anyway.

**Test.** `relays_that_wake_together_are_no_witnesses_for_each_other`, in `crates/core/relay/tests/stories/spread.rs`.
