# A killed `meshline fleet` lost a setting that was new on its line

Status: mended

**Found by** the random test of two operators, on seed 106, and probably on 103.

**How it showed.** `mbps=` was added to a line, and the run was killed and repeated. After a fetch, the next run left the setting out.

**Cause.** The directory was written before `hosts.applied`. The repeated run found the value in the file already, and so did not note it as unpublished.

**Fix.** `hosts.applied` is written first as well.

**Tests.** `a_run_that_can_not_note_a_change_does_not_make_it` (fleet).
