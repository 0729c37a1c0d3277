# `trace` gave part of an answer as the whole

Status: mended

**Found by** a tester, on real processes, at `cc437d93`.

**How it showed.** After an edge's restart, a record that said `is_complete` had 1,001 packets of 1,405. A relay with no `admin` URL was left out without a word. A live call was printed in words into a pipe.

**Cause.** A shortcut took the relays' memory if that looked complete. Only listed URLs were asked. Live calls had a test of their own for the format.

**Fix.** The shortcut is gone, in the dashboard too, so each search reads the relays' files. A relay that can't be asked is named. One test chooses the format.

**Tests.** `a_record_has_the_stretch_of_an_edge_that_has_restarted` and `a_relay_that_cannot_be_asked_is_named`, in `fleet/history.rs`. A test in `fleet/admin.rs` had asserted the words in a pipe, against the manual. It now asserts them with `--explain`, and JSON without. The cases are in `reports/trace_answers.py`.
