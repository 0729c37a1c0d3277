# `plan --measured` believed a relay that was cut off

Status: mended

**Found by** a tester, on real processes, at `cc437d93`.

**How it showed.** With the directory's first relay cut off, it said that no call could be placed between two other sites.

**Cause.** It took the first answer, in which every link was unknown.

**Fix.** It asks until a relay is in touch with the fleet, and fails if none is.

**Tests.** `a_relay_that_is_cut_off_vouches_for_no_link_and_has_rejected_no_files`. The case is `reports/plan_answers_wrongly.py measured`.
