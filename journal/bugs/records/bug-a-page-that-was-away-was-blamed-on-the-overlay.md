# A page that was away is blamed on the overlay

Status: open.

**Found by** a tester of the dashboard and the calling example, in a browser.

**How it showed.** B left its page for 15 s and came back to the same edge. There was no fault. The record said "unusable because of the overlay", and gave the audio for A a worst gap of 41 ms.
All five calls with an absence of 8 to 31 s were blamed so. With no absence the call is usable.

**Cause.** Not traced. The record has 532 packets for B lost at B's edge, and 44 at A's, and the difference goes to the overlay. B's silence shows at no meter of the audio for A.

**Test.** Among the findings' cases: `screens/records.mjs absence`.
