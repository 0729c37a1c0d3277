# Pages whose issuer was removed do not outlive a restart of the fleet

Status: open

**Found by** a tester.

**How it showed.** Two pages' call was admitted, and outlived the removal of its issuer. Then all relays were killed and started. No audio or message got through, and for 50 s neither page had an `error`.

**Cause.** For an issuer that is not listed, `verify` in `web/socket.rs` asks only the relays' memory. A page's [voucher](bug-an-old-call-of-pages-died-with-the-fleet.md) is looked at afterwards, and excuses only an expiry. A page that was admitted reports no bad token.

**A fix that has not been tried.** Have `verify` also take a genuine token whose voucher is honoured, as edges do for the library.

**Tests.** Expected to fail: `pages/issuer-restart.mjs` among [the findings' cases](../../../tests/outside/findings/README.md).
