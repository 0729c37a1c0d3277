# A page reported no loss for an outage of over a second

Status: mended.

**Found by** random calls in Chromium (`screens/random_records.mjs`).

**How it showed.** A page's downlink was cut for 1.3 s. Its edge passed on 681 packets, and it reported 617 received and none lost. The challenges showed nothing that time, so the call was "usable". In twelve more such calls it also reported no loss, and the challenges gave the verdict.

**Cause.** `packetsLost` stayed 0 in each. libwebrtc seems to take a step of over 50 in the sequence numbers for a restart of the stream.

**Fix.** The worker that drops late audio sees each packet's number. It counts such steps, and the page adds them to its report. Four such calls then reported all but one or two of their missing packets.

**Cost.** None on the wire. A page without that worker, as with `signalled` or an app's own transform, still depends on the challenges. Firefox was not tried.

**Test.** In `received.test.mjs`: "audio that is lost in an outage too long for the browser to count…".
