# A page flooded a thin line

Status: mended for the lines that were tried

**Found by** a tester.

**How it showed.** At 400 kbit/s down, 4 of 30 stored messages of 16 kB came in two minutes. At 256 kbit/s up, seven such messages before a hang-up did not all arrive.

**Cause.** A page fetched again every 400 ms while the last answer was still coming, even when its inbox had no space. It also sent every fragment again every 400 ms, into TCP.

**Fix.** Each record that comes starts the fetch's timer afresh, and a full inbox asks for no records. Each fragment that arrives starts the timers of those behind it afresh.

**Tests.** "a page sends no fragment again…" in `clients/js/test/ending.test.mjs`, and `pages/thin-page.mjs` among [the findings' cases](../tests/outside/findings/README.md).
