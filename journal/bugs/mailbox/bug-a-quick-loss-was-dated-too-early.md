# A quick loss was dated before a token that was 2 s ahead

Status: mended

**Since this was written.** A loss begins an epoch, which no clock can hide. Only [a second founding](bug-a-cell-that-is-founded-again-hides-its-loss.md) still goes by the date, and that is a true limit.

**Found by** a tester.

**How it showed.** A tester's backend was 2 s ahead, which is allowed. The stores went back to a backup within a second of a call's minting. The gate saw the loss, yet the receiver ended `settled` without its mail.

**Cause.** The loss was dated a second ahead, when the gates met. The token claimed to be no older.

**Fix.** It is dated 3 s ahead, and proxies are let in only then, so that new calls are not told of it. A proxy dates a loss at least 3 s after it last saw the cell, and after any call that it has acknowledged.
A founding is still dated by the present. To hide a loss that way, all three disks, the witnesses and every proxy's memory must go within 2 s of the minting.

**Cost.** Up to 3 s more after a loss.

**Test.** `a_backend_whose_clock_is_two_seconds_ahead_hides_no_quick_loss` (store).
