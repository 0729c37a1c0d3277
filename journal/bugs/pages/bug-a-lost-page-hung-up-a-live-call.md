# A page that had been offline hung up a call that went on elsewhere

Status: mended

**Found by** a tester.

**How it showed.** A tester's laptop was offline for 65 s while the call went on from another device. It joined again, and the other party was told of a hang-up.

**Cause.** `lost` wrote the same goodbye as a hang-up, and the storage kept it for the next load.

**Fix.** `lost` says no goodbye and saves nothing. The page stays for its mail, and answers a hang-up if it finds one.

**Cost.** A page that ends `lost` is not settled.

**Tests.** "a page that has lost its call hangs nothing up…" in `clients/js/test/joining.test.mjs`.
