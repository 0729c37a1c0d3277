# After a site had grown, two of its pages could not find each other

Status: mended

**Found by** a tester.

**How it showed.** A tester grew a site from two relays to eight during a call, and reloaded a page. The call was lost.

**Cause.** A note looked for the other page at the edges that a new credential would name. The page was at one of its own credential's.

**Fix.** A note looks at every relay of that page's home that would take its socket. If both have one home, it also looks at the edges that the sender's token names.

**Tests.** `a_note_looks_for_a_page…` in `crates/core/relay/tests/stories/pages.rs`.
