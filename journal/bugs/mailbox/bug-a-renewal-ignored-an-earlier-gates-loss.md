# A renewed cell ignored a loss that stores of `61ee3f41` had recorded

Status: mended

**Found by** a tester.

**How it showed.** A cell was renewed, and its stores went back to `61ee3f41`. Two lost their disks, the third was restored, and the proxies lost their marks. A store logged the loss.
None of three acknowledged messages came, and the receiver ended `settled` with no error.

**Cause.** A gate of that release records a loss only by moving the date. A renewed number went by the epoch alone.

**Fix.** The proxies note in the cell the date that they first see in each epoch, under a key that earlier programs pass over. Once the date has moved, no renewed number is good, and a proxy begins a new epoch.
The date was not put in the epoch's own key, since a proxy of 0.2.0 compares that whole before it records a loss.

**Cost.** One write in each epoch, and one more small key in each of a proxy's reads.

**Not covered.** A backup from before any proxy had this fix has no such note. A proxy of 0.2.0 answers as before, until a later one has looked at the cell.

**Tests.** `a_loss_that_is_recorded_only_by_its_date_ends_a_renewal` (mailbox). Its case on real processes was deleted with [the code for running beside that release](../../decisions/operations/upgrade-only-from-0-2-0.md).
