# A full cell that was restored answered no fetch

Status: mended

**Found by** a tester, from reading the code.

**How it showed.** A proxy noticed a restore of a cell that etcd had closed for lack of space. It handed out none of the mail that was there.

**Cause.** It answers only once it has recorded the loss in the cell, and etcd refused that write.

**Fix.** It then dates the loss by its own mark, for each fetch, and goes on trying to record it.

**Test.** `a_cell_that_is_too_full_to_record_a_loss_hands_out_its_mail_and_says_so` (`etcd/`).
