# With one file, the other page was not told of a denial

Status: mended

[A goodbye is now written once, and edges tell of a denial](../../decisions/call-control/a-goodbye-is-written-once.md). The rest of this entry is from before that.

**Found by** a tester.

**How it showed.** A tester denied one party in a fleet without a cell. The other got no `refused`, and ended `lost`.

**Cause.** Relays drop a denied page's notes, and its summary in the file said nothing.

**Fix.** That summary says so, and a page reads the other's while it is away. A fleet with no mailbox at all still has no way to tell it.

**Tests.** "with one file, both pages are told of a denial" in `clients/js/test/joining.test.mjs`.
