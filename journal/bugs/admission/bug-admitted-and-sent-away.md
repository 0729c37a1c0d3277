# A caller that missed its admission was sent away by a drain

Status: mended

**How it showed.** In `dismissal-crosses-attach.toml`, after a change of timing, party A gave up as refused while party B was admitted. B's acknowledged messages were never collected.

**Cause.** The site's only relay, which was losing packets, began to drain as it admitted the call. A caller that has no ticket yet takes `Elsewhere` from its only edge for a refusal,
and the status with its ticket can be lost or come later.

**Fix.** For the first 1.8 s of an admitted leg, each `Elsewhere` goes right behind the leg's status, and so nearly always in the same datagram.

**What it cost.** A few more tickets during a drain.

**Test.** `an_edge_admits_no_call_that_it_has_sent_away`, in `sim/tests/found/control.rs`.
