# One relay with an odd directory cost its whole site's votes

Status: mended

**How it showed.** In a story, one relay of three held a directory that the others would not take: a stolen publisher's key had signed it, and they had stopped trusting that key.
The other two started no calls for as long as that relay ran. So it was in any fleet in which that relay's site had most of the voters.

**Cause.** [The fix for a starved link](bug-a-starved-link-hides-a-denial.md) made link state name the newest directory at each site, and took every voter there to have it.

**Fix.** If only one relay has the newest, link state also says which, and names the newest that the others have. Every voter that may be ahead is still left out, so no change is hidden.
Two such relays at one site still cost its votes, but two neighbours that announce a newer directory have always stopped a relay.

**What it cost.** An LSA or a delta is about 10 bytes longer while one relay is ahead of its siblings, and a change can make a site send two more LSAs.

**Tests,** in `crates/core/relay/tests/stories/spread.rs`: `one_relay_with_a_directory_that_nobody_else_trusts_costs_only_its_own_vote` and `a_false_version_costs_only_the_thiefs_vote`.
