# One caller turned its attaches into top-priority traffic on a link

Status: mended

**How it showed.** Found while looking for more of the kind of [the flood that checks drew](bug-checks-draw-a-flood-of-signals.md). A caller with a ticket attached 140 times a second, within its allowance, at each of eight relays of the next site. An honest call on that link of 2.5 Mbit/s lost 603 packets in three seconds. With sixty relays, calls on a link of 6 Mbit/s lost 2,653 in five.

**Cause.** Each new epoch makes an edge send leg state to the other party's edges, which answer. Each attach also draws a status, with a ticket. Those signals go ahead of media, and any relay takes a caller that has a ticket.

**Fix.** A relay takes 20 attaches a second from a leg, after a burst of 40, and drops and counts the rest. A leg's state goes ahead of media four times a second at each relay, after a burst of twenty, and beyond that as best effort. From a relay that is far from the call it always goes as best effort, as that relay's media does. So do the offers and leads of a WebRTC party's election, to and from such a relay; no loss was shown for those.

**Cost.** A leg that changes its state more often than that may be slower to tell the other edge, on a full link.

**Test.** `a_caller_that_attaches_at_every_relay_draws_no_flood_of_signals_across_a_link`, in `crates/core/relay/tests/stories/abuse.rs`. The story beside it, for a WebRTC party, also passes without the fix.
