# With wrong clocks, the latest tab can end `superseded`

Status: no fix is possible for what is left

**Found by** a tester's fuzzer, and by a variant of `clients/js/test/tabs.test.mjs` whose tabs' clocks were up to a minute apart: in 5 of 300 histories.

**How it showed.** An earlier tab's clock was ahead. The latest tab was held up before its first record, and ended as `superseded`.
With right clocks, so did the later of two loads with expired tokens that shared a storage (seeds 10530 and 301282 with one file).

**Cause.** A load's name begins with its time, and only a fresh load may take a greater one. Any other took a greater name for a later tab's.

**Fix.** A tab that was held up, and finds a name from its own future, ends as `lost`. It does so with right clocks too, since it can't tell who came first.
A load that was refused for its token ends as `refused`, whatever it gives way to.

**What is left.** A clock that is ahead by less than the hold-up gives a name from the tab's own lifetime, as a later tab would have.

**Tests.** "a new tab that is held up is not superseded…" in `clients/js/test/joining.test.mjs`, and "the later of two loads that come to collect…" in `truth.test.mjs`.

**Closed** as a true limit: [two runs with no witness](../../decisions/testing/twelve-limits.md#two-runs-with-no-witness).
