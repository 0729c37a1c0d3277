# Pages whose issuer was removed do not outlive a restart of the fleet

Status: mended

**Found by** a tester.

**How it showed.** Two pages' call was admitted, and outlived the removal of its issuer. Then all relays were killed and started. No audio or message got through, and for 50 s neither page had an `error`.

**Cause.** For an issuer that is not listed, `verify` in `web/socket.rs` asks only the relays' memory. A page's [voucher](bug-an-old-call-of-pages-died-with-the-fleet.md) is looked at afterwards, and excuses only an expiry. A page that was admitted reports no bad token.

**Fix.** Relays [keep admitted calls on disk](../webrtc/bug-an-old-webrtc-call-dies-with-all-its-candidates.md), with their pages' tokens, so they vouch for them after a restart. Taking the voucher instead would have let a page that had hung up return for five minutes.

**Tests.** `relays_that_have_restarted_vouch_for_the_token_of_an_admitted_page` (relay stories), and the case `pages/issuer-restart.mjs`.
