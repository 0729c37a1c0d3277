# A loss that was recorded was declared again

Status: mended

**Found by** a tester.

**How it showed.** A tester crashed a guest twice after a long power cut. When it returned, a call that had begun since was told that mail may be lost.

**Cause.** The guest kept its `lost` file, and the host took any such file for a loss.

**Fix.** The file counts only on a disk whose history is not earlier than the host's. A disk gets a later history only once the cell has recorded the loss.

**Tests.** `the_mark_of_a_loss_that_was_recorded_is_not_another_loss` (store).
