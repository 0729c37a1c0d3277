# A page that had reloaded, and repeated its handshake slowly, never connected

Status: mended

**How it showed.** In a story, a page reloaded and shook hands through another candidate than its edge, while the other party sent nothing. If its packets were 400 ms or more apart, none was ever passed on.

**Cause.** A candidate [asks the edge](../security/bug-a-replayed-check-takes-the-media.md) before it takes a party, and acts on the party's next packet. The answer that the edge had lost the party stood for only 300 ms, so each packet raised the question anew.

**Fix.** An answer to that question stands for 10 s, unless the edge claims the party again.

**What it cost.** An observer that asks while the party is silent has 10 s for its takeover, and not 300 ms. The page's first packet is still lost, so it connects one retransmission later.

**Test.** `a_page_that_has_reloaded_is_heard_though_it_seldom_repeats_its_handshake`, in `crates/core/relay/tests/stories/abuse.rs`.
