# A drained link kept its calls if only one other way remained

Status: mended

**Found by** a tester. `cc437d93` has it too.

**How it showed.** In a fleet of three sites, all six calls were still on a link 65 s after `drain --link`. New calls took the way round. A drained transit site kept its calls in the same way.

**Cause.** A route needs a backup if a second path exists. The drained link counted as such a path, with no room, so no other route was found.

**Fix** (`backup_over` in `routing/src/planner`). What is drained is no second path, as was already so for new calls. A call can still fail over to it.

**Test.** `calls_leave_a_link_for_the_only_other_way_and_outlive_its_cut` (relay stories).
