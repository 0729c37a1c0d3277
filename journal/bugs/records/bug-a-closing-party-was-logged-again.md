# A restart while a party was closing logged its call twice

Status: mended

**Since then.** The merge leaves out a stretch after a hang-up, unless the party sent media in it. [Records without keepers](../../decisions/operations/records-without-keepers.md) has the design. The rest of this entry is about `61ee3f41`.

**Found by** a tester.

**How it showed.** B had heard A's hang-up, and was closing, when a relay was restarted by SIGTERM. The call had a whole record, and 90 s later B's half again.

**Cause.** B moved, and its next edge reported it again. The keeper had saved only halves for its next run, and so took this for a new call.

**Fix.** It also saves the whole records of its last two minutes (`daemon/src/records.rs`). The file's format is the same.

**What is left.** As [for halves](bug-records-are-lost-or-shortened.md), the keeper must be back within 90 s, with its disk.

**Tests.** `a_relay_knows_the_calls_that_it_logged_just_before_it_stopped` (fleet), and `relays/logged_again.py` among [the findings' cases](../../../tests/outside/findings/README.md).
