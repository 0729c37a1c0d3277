# A call of pages that had outlasted its token did not survive a restart of the whole fleet

Status: mended

**Found by** a tester.

**How it showed.** Audio did not return if the token had expired over ten minutes before, or a page had been reloaded since its expiry.

**Cause.** Only the relays' memory knew that the call was admitted. A page's proof of joining lasts until ten minutes after `exp`.

**Fix.** Each status of an admitted call has a dated voucher for the page's token, which the page shows with each new socket. Any edge honours it for five minutes, as it does a ticket. It is not saved, so a page that is reloaded while the fleet is down [still needs a new token](bug-a-page-that-was-away-after-its-expiry.md).

**Tests.** `the_voucher_of_an_admitted_page_outlives…` (relay stories), "an admitted page shows its latest voucher…" in `clients/js/test/joining.test.mjs`, and `pages/fleet-restart.mjs` among [the findings' cases](../../../tests/outside/findings/README.md).
