# A page stayed on a relay that was cut off from the others

Status: mended

**Found by** a tester.

**How it showed.** A tester cut one relay from the rest. A page whose socket was there was never admitted, lost its call at a reload, or could not hang up.

**Cause.** The relay went on answering `status`, which was all that the page asked of it.

**Fix.** The status says that the relay is cut off. The page then prefers any other edge, and keeps this one as a last resort.

**Tests.** "a page leaves an edge that is cut off…" in `clients/js/test/joining.test.mjs`, and `a_relay_that_is_cut_off_tells_its_pages` in `crates/core/relay/tests/stories/pages.rs`.
