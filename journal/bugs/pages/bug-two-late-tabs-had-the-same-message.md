# Two tabs that were opened together after expiry were handed the same message

Status: mended

**Found by** a tester.

**How it showed.** Twice in random calls under Node, with both tabs on one storage.

**Cause.** A load with an expired token reads the storage, and takes it over only later. It then wrote its old copy over what the other tab had handled meanwhile.

**Fix.** As it takes over, it reads again which messages have been handled.

**Tests.** "two tabs that are opened together…" in `clients/js/test/joining.test.mjs`. It is a race, and has no case on real processes.
