# A line that was put back after a join removed its relay

Status: mended

**Found by** a tester.

**How it showed.** A removal was drafted, a host joined, and the line was put back. It got a new relay, and the next `publish` removed the running one. A `deny` that was interrupted did the same.

**Cause.** A removal can be undone only while the file has the head under which it was drafted. Only a `deny` that ran to its end noted a new head. A join that was not confirmed also forgot the draft's name.

**Fix.** The head is noted where the file gets it, if the confirmed directory has none of the removals. The draft's name is kept for its removals.

**Tests.** `a_line_that_is_put_back_after_a_join_undoes_its_removal`; the cases `ops.py put-back`.
