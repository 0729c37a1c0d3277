# A party's restart was recorded as up to 3,000 lost packets

Status: mended

**Found by** a tester, on real processes, at `cc437d93`.

**How it showed.** A party that restarted after 13,385 to 16,383 packets of a stream, modulo 16,384, was recorded with about 2,400 lost, and the overlay was blamed. The other party missed none.

**Cause.** The meter compared 14 bits of the number, so a count that began again looked like a step forward.

**Fix.** It compares all the bits that a packet shows: 29 for the library, but for short audio. It keeps several *series* of numbers, gives a packet to the nearest that it can belong to, and otherwise begins a new one.
That one rule covers a restart, two runs at once, a renumbered stream and [several streams](bug-a-record-misses-lost-video.md), so the timer `ABANDONED` is gone. TURN's series now names the sender's run.
The run's salt was not used, since media carries it only until the other party has echoed it.

**Cost.** About 64 bytes more for each series beyond the first of a kind.

**Tests.** `a_restart_is_no_loss_after_any_number_of_packets`, `two_runs_that_send_at_once_lose_nothing` and `reports/restart_is_loss.py`.
