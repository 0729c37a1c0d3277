# `trace --log` read bzip2 and zip as an empty log

Status: mended

**Found by** a tester, on real processes, at `cc437d93`.

**How it showed.** Such a file gave no record, no warning and status 0.

**Cause.** Only the first two bytes were tested, and these formats begin with letters.

**Fix.** They are refused by their signatures. Any line that is not UTF-8 counts as damaged, which covers a compressed file that was joined to a plain one.

**Tests.** `a_line_that_is_cut_short_is_counted_and_a_compressed_log_is_refused`. The cases are in `reports/a_compressed_log_reads_as_empty.py`.
