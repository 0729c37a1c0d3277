# A camera that was turned off was blamed on the receiver's network

Status: mended.

**Found by** a tester of the records, in a browser.

**How it showed.** B turned its camera off and on by its transceiver's `direction`. There was no fault, and the record blamed A's last mile. With `replaceTrack` the call was usable.

**Cause.** Read from A's statistics every 200 ms: at two of six returns of the camera, within 250 ms of the new description, `packetsLost` rose by one or two. So did `retransmittedPacketsReceived`.
The packets had passed A's edge, so A's browser seems to drop what comes before its receiver is on again. It has them resent, but goes on counting them as lost, and the page reported that.

**Fix** (`clients/js/src/received.js`). Video that a browser counts as lost within a second of a description is not reported. Audio still is.
The seeded test found a second way: video that came back after a long pause, and lost two packets to its edge's shaper, was a possible freeze. A silence is now that only if the lost packets could fill it, at one a second.

**Cost.** Real loss of video on a downlink is missed in that second. A page with the package of 0.3.0 still reports it.

**Tests.** In `received.test.mjs`: "video that the browser drops while a description turns it on…". `a_silence_of_video_that_its_few_losses_do_not_explain_may_be_a_freeze`. Among the findings' cases: `screens/records.mjs direction`, which shows the bug only in some runs.
