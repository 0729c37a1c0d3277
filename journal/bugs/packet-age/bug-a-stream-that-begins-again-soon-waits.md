# A stream that begins again a few seconds back may be dropped for up to 10 s

Status: open

**Found by** a tester, by reading the fix for [resent packets](bug-a-resent-packet-came-again-and-again.md). It was not run.

**How it should show.** A stock sender begins again with the same SSRC, and timestamps under 10 s behind. It is dropped until it passes its old numbers, where it used to lose a second.

**Cause.** Such packets look like delayed copies, so `Stream::lag` takes only a greater step for a new beginning.

**Tried.** Nothing. It has no test yet.
