# A new tab's `ending` named the wrong party

Status: mended

**Found by** a tester.

**How it showed.** A hung up, and later opened the call in a new tab. That got `ending` as `peer-hung-up`, and then `ended` as `hung-up`.

**Cause.** The first fetch brought the other party's answering goodbye, before the party's own last record was read.

**Fix.** A stored goodbye is told only once the party's own log has been read. If the other party's record says `peer-hung-up`, it is told as this party's hang-up.

**Cost.** A new load's `ending` comes one round trip later.

**Tests.** "a new tab's `ending` says…" in `clients/js/test/joining.test.mjs`, and `pages/second-tabs.mjs wrong-ending` among [the findings' cases](../../../tests/outside/findings/README.md).
