# A page reported gaps that had not happened, and others twice

Status: mended

**Found by** a tester.

**How it showed.** After the other party had changed its microphone, an offer made Firefox report `interrupted` and a gap of up to 27 s, while audio flowed. Eleven real gaps gave Chromium 13 to 19 `gap` events.

**Cause.** Any change in the sum of all streams' packets was an arrival, at the latest time in that report. A report without the live stream then dates it by a former one, and a count that grows before its time does ends a gap twice.
Both were inferred from the figures, and not seen in a browser's reports.

**Fix** (`clients/js/src/arrivals.js`). Each stream is counted by itself, and an arrival needs a later time than the last.

**Tests.** `clients/js/test/arrivals.test.mjs`, and `pages/false-gap.mjs` and `pages/gaps.mjs` among [the findings' cases](../../../tests/outside/findings/README.md).

**A false alarm.** A later copy of `pages/gaps.mjs` found 12 events for 11 gaps, in two runs of two. It cut its list of packets just as the first of twelve changes of network began, and so missed that gap. The browser's own statistics had 12, and so has the project's case.
