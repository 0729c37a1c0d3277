# What a stolen relay told its siblings outlived its removal

Status: mended

**How it showed.** Each of these was still so 30 s after the thief had been removed, and nothing would have ended it but a restart.

1. One report of a link's bandwidth kept its site from admitting any call over that link.
2. One delta made a sibling take a working link for dead.
3. One LSA made far relays count all of the site's voters as lost, which can cost them their leases.

**Cause.**

1. An estimate could say that a link must be drained for ever, under a version that none could exceed.
2. A delta that keeps its sequence number shows in no digest, and later deltas name only the links that change.
3. A new leader goes on from its site's last LSA, and wrote the count of missing voters only into an entry that looked unused.

**Fix.** A drain ends within 1.2 s, and versions wrap. Ten seconds after a sibling is removed or is given a new key, a relay fetches each site's whole LSA again. The leader always writes the count.

**What it cost.** Once after each removal, the site's relays hear of each other site's next change about 50 ms later.

**Tests.** `crates/core/relay/tests/stories/stolen.rs`.
