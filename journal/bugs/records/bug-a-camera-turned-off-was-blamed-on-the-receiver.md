# A camera that is turned off is blamed on the receiver's network

Status: open.

**Found by** a tester of the records, in a browser.

**How it showed.** B turned its camera off and on by its transceiver's `direction`. There was no fault, and the record blamed A's last mile. With `replaceTrack` the call is usable.

**Cause.** A's browser counts a few packets of video as lost at each change, and A's edge counts none. The record takes the difference for loss on A's downlink. Why the browser counts them was not traced.

**Test.** Among the findings' cases: `screens/records.mjs direction`. It turns the camera off six times, since twice with a small picture lost only three packets.
