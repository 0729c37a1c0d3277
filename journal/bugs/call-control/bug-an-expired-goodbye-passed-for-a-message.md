# A goodbye that had expired passed for a lost message

Status: mended

**Found by** a tester.

**How it showed.** A tester returned after the retention, and was told of a message that never existed. Where one had really expired, the hang-up was not told.

**Cause.** The goodbye's own fragment counted as mail, and the record's goodbye was heeded only once the cursor had reached it.

**Fix.** Nothing beyond the last message that the record names can be missed. A receiver that has given up on a message ends as `peer_hung_up`, unsettled. With one file it first reads the later streams: a tester found that the first fix left before them.

**Test.** `with_one_file_a_goodbye_does_not_end_…` and `a_goodbye_that_has_expired_…` (the caller's stories).
