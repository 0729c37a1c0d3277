# After a restore, `renew` believed an old reading from a proxy of 0.2.0

Status: mended

**Found by** a tester, on real processes.

**How it showed.** While one of a cell's two proxies ran 0.2.0, the runbook's restore ended with "no cell is in doubt". The cell then acknowledged nothing for new calls, until `renew` was run again.

**Cause.** Such a proxy does not say [how old its reading is](bug-a-cell-that-was-down-looked-well.md), and that was taken for an age of zero.

**Fix.** A reading without an age can only show that a cell is in doubt.

**Cost.** If all of a sound cell's proxies run 0.2.0, `renew` waits, and then says that none has seen it serve, and to upgrade them. A reading of an earlier doubt from such a proxy is still believed.

**Tests.** `a_reading_from_before_the_command_began_is_not_believed`, and the case `operations/renew_beside_an_old_proxy.py`.
