# A party's restart is recorded as up to 3,000 lost packets

Status: open

**Found by** a tester, on real processes, at `cc437d93`.

**How it shows.** A party that restarts after 13,385 to 16,383 packets of a stream, modulo 16,384, is recorded with about 2,400 lost, and the overlay is blamed. The other party missed none.

**Cause.** The meter compares 14 bits of the number and does not know the sender's run, so a count that begins again looks like a step forward.

**Tried.** Nothing. The meter could take the run as its source.

**Test.** Expected to fail: `reports/restart_is_loss.py`.
