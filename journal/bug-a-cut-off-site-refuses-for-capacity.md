# New calls at a site that has lost the other relays are refused for `capacity`

Status: open

**Found by** a tester.

**How it showed.** In an empty fleet, 8 to 10 calls of 10 were refused, and the other party was told nothing. With that site's relays dead, all were admitted elsewhere.

**Cause.** An edge without a lease answers `Elsewhere`. The caller notes that as `Reason::Capacity` (`caller/src/attachment/mod.rs`), and `judge_rejections` makes it final once every edge at home has said so.

**Still to try.** This is untried. `Elsewhere` is no refusal. Go on to the fallback relays, and refuse as `unreachable` only when they too turn the caller away.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `relays/cut_off_site.py 1` and `relays/cut_off_site.py 2`.
