# A short stall of both its relays moved a caller onto a full link

Status: partly mended

**How it showed.** Relays stall for up to 100 ms, and nothing fails. A caller moved to another site for some seconds, and hundreds of its video packets were lost. With two stalls a second at each relay, 2 seeds of 24 showed it.

**Cause.** A caller finds its edge silent, then its standby, and then hears its fallback relay. That takes about 100 ms, and the longest stall, with the pause between two packets, is a silence of 120 ms.
So the caller took its site for dead, and the link to its fallback site was full. Only a caller [with no standby at home](../congestion/bug-a-lone-relays-stall-cost-video.md) waited for its video's sake.

**Fix.** A caller that sends video, and has a standby beside its edge, bears 120 ms of silence before it goes to a farther site (`caller/attachment/failure_detection.rs`). No caller leaves its site in those 24 seeds now.

**What it cost.** When a whole site fails, its video callers move about 20 ms later. With 130 ms, one such call in a test had a gap of 202 ms, which is audible. A move to a sibling is as quick as before.

**What is left.** A longer stall still moves a caller, since it can't be told from a failure. And a stall of a site's network, or of its gateways, can be taken for a link's failure. A call then changes its path for no reason, and loses nothing.

**A test that was wrong.** `a_sites_relays_change_their_lanes_in_turn_without_loss_and_then_use_them_all` failed once, when a caller left its edge after a stall of 36 ms. That is what a caller should do after 50 ms of silence, if a sibling answers.
The test, and one beside it, asserted which edge a call had at one moment of real time. They now look at all the edges that it has had, and still allow no loss. A call that knows only one edge shows that this edge admits new calls.
With a stall of 90 ms put into the first, the caller moved and the test passed, five times of five. But if the stall came just as the sibling had restarted, two packets were lost in four runs of ten. That was [another bug](../packet-age/bug-an-idle-trunk-lost-its-clock.md).

**Tests.** `a_stall_of_an_edge_and_its_standby_together_costs_no_packet` in `crates/testing/sim/tests/full_links/main.rs`. `known_issue_a_stall_of_the_network_costs_neither_a_packet_nor_a_move`, beside it, is expected to fail.
