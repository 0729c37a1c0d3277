# A denial is blamed on its user's last mile

Status: mended

**Since then.** A denial has an ending of its own, and only the silence after it is left out. A later user of the leg adds a stretch. Tests: `a_denial_is_blamed_on_nobody`, and `procedures/ops.py denied-record`. [Records without keepers](../../decisions/operations/records-without-keepers.md) has the design. The rest of this entry is about `61ee3f41`.

**Found by** a tester.

**How it showed.** A flawless call that `deny --user` ended was recorded as unusable, by the fault of that user's last mile.

**Cause.** The edge reported the leg as `vanished`, so the silence until the other party ended counted as a gap.

**What was tried.** The edge reported `left`, and the record left out the other party's final silence. A tester found that a later user of that leg was then in no record, that a call was logged while it went on, and that a real gap was wiped. That was worse, and was undone. A half would need a flag of its own for a denial.

**Tests.** Expected to fail: `known_issue_a_denial_is_blamed_on_its_users_last_mile`, and `ops.py denied-record`. `stock/successor_record.py` shows what the attempt broke.
