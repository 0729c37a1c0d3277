# `plan` took two links on one cable for a path and a backup

Status: mended

**Found by** a tester, on real processes, at `cc437d93`.

**How it showed.** Both links to a site named one risk, and it said "also after any single failure".

**Cause.** The planner settles for a backup that shares a risk, and `plan` asked only whether there was one.

**Fix.** It asks the planner whether the two are disjoint.

**Tests.** `a_drained_relay_is_no_standby_and_a_shared_cable_no_backup`. The case is `reports/plan_answers_wrongly.py risk`.
