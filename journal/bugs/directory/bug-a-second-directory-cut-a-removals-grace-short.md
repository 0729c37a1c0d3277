# A second directory cut a removed relay's grace short

Status: mended

**Found by** a tester.

**How it showed.** By reading, and then in a story: calls lost packets if another directory came within 2 s of one that removed their relay.

**Cause.** `GracefulRemoval` forgot the earlier leavers at each directory.

**Fix.** Each leaver keeps its own deadline.

**Tests.** `a_second_directory_does_not_cut_their_grace_short` (relay).
