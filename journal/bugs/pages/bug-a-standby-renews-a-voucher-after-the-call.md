# A standby renews a page's voucher after its call has ended

Status: open

**Found by** a tester.

**How it showed.** Two pages with expired tokens hung up. A plain WebSocket with each token went on asking a standby for its status, with `stand_by`. It was told that it was admitted, with a fresh voucher, for all of the 340 s that were watched. That voucher was honoured after a restart of all relays. It takes a client that misbehaves, and a denial still stops it.

**Cause.** Each such request renews the standby's session, which keeps its last `Lead` after the edge's is gone. `Relay::note_page_token` vouches on that alone. Before [pages had vouchers](bug-an-old-call-of-pages-died-with-the-fleet.md), a restart ended it.

**A fix that has not been tried.** Vouch only at the edge, or let a standby's lead lapse.

**Tests.** Expected to fail: `pages/endless-voucher.mjs` among [the findings' cases](../../../tests/outside/findings/README.md).
