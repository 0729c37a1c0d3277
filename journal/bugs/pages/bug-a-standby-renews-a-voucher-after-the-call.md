# A standby renews a page's voucher after its call has ended

Status: mended

**Found by** a tester.

**How it showed.** Two pages with expired tokens hung up. A plain WebSocket with each token went on asking a standby for its status, with `stand_by`. It was told that it was admitted, with a fresh voucher, for all of the 340 s that were watched. That voucher was honoured after a restart of all relays. It takes a client that misbehaves, and a denial still stops it.

**Cause.** Each such request renews the standby's session, which keeps its last `Lead` after the edge's is gone. `Relay::note_page_token` vouches on that alone. Before [pages had vouchers](bug-an-old-call-of-pages-died-with-the-fleet.md), a restart ended it.

**A fix that has not been tried.** Vouch only at the edge, or let a standby's lead lapse.

**Tests.** Expected to fail: `pages/endless-voucher.mjs` among [the findings' cases](../../../tests/outside/findings/README.md).

**Since `61ee3f41`.** Only the edge gives a voucher. That alone was not enough: a test that asked *every* candidate found that `stand_by` kept the edge's own session alive, vouchers and all. So it no longer does. And a standby stops saying `is_admitted`, which renews a page's right to wait, once a whole round of offers has found no edge. The case passes, as does `only_the_edge_gives_a_page_a_voucher_and_no_standby_outlasts_the_call`.
