# After a long power cut, a new tab was handed every message again

Status: mended

**Found by** a tester.

**How it showed.** A tester left 20 acknowledged messages, and cut the stores' power for ten minutes. The receiver collected them, and its next tab got all 20 again.

**Cause.** A page wrote no summary to a store that may have lost mail, and waited for none. No random history of pages had such a store.

**Fix.** Summaries, checks and the takeover go on as in a sound cell. The store may have gone back, and takes a summary only at the next number. So a writer that is ahead of it reads its last record again, and takes over anew.

**What was not done.** Messages are not stored there. Numbers are used again after a store has gone back, so a reader could skip one record and take the next. For the same reason a summary that was written in doubt moves no reader along.

**Tests.** "a new tab is not handed again…" in `clients/js/test/doubt.test.mjs`. `histories.test.mjs` puts the store in doubt with all, some or none of its mail, and judges each message. The earlier code failed 31 of its first 600 seeds.
