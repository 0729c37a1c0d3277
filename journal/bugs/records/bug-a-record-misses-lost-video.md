# A call that lost most of its video is recorded as usable

Status: open

**Found by** a tester, on real processes, at `cc437d93`.

**How it shows.** A WebRTC party lost 3,756 of 4,955 packets of video in one outage, and the record says 0%. So it does for the loss of a second stream.

**Cause.** The meter takes a step of 3,000 numbers for a new stream, and follows one stream of each kind.

**Tried.** Nothing. Each edge could count what it took and gave, in place of inferring it.

**Test.** Expected to fail: `reports/records_misjudge_streams.py video-outage` and `second-stream`.
