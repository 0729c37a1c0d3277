# A page flooded a thin line

Status: mended for the lines that were tried

**Found by** a tester.

**How it showed.** At 400 kbit/s down, 4 of 30 stored messages of 16 kB came in two minutes. At 256 kbit/s up, seven such messages before a hang-up did not all arrive.

**Cause.** A page fetched again every 400 ms while the last answer was still coming, even when its inbox had no space. It also sent every fragment again every 400 ms, into TCP.

**Fix.** One fetch of records is in flight. If it is overdue, or the inbox is full, the page sends probes that ask for none, and it asks again only when a probe's answer comes first.
At most 16 fragments are in flight. Their timer starts again whenever one arrives, and a timeout repeats four, or one from the third on.

A first fix only started the fetch's timer again at each record. Fragments between two answers then still set off repeats: at 128 kbit/s, 169 records came over 1,700 times.

**Cost.** A lost answer takes one more round trip.

**Tests.** `clients/js/test/thin.test.mjs`, "a page sends no fragment again…" in `ending.test.mjs`, and `pages/thin-page.mjs` among [the findings' cases](../../../tests/outside/findings/README.md).
