# A link that loses all its gateways at both ends stays down

Status: open

**How it shows.** Two sites have eight relays each. The link's gateways are killed at both ends, and stay listed. A call that is placed 20 s later is not admitted, though both sites have running relays.
With the gateways killed at one end only, it is admitted and loses nothing.

A first version of the test passed, with parties that could reach both sites. The fault shows once each can reach only its own.

**Likely cause.** Each end chooses [substitutes](bug-gateways-listed-before-they-run.md) from what its own trunks show. A substitute has no trunk to the far site's other relays, so it sees none of them running.

**What to do.** Start one of the gateways, or take them out of the directory.

**Test.** `known_issue_a_link_that_loses_all_gateways_at_both_ends_stays_down` in `relay/tests/stories/lost_gateways.rs`. It was not tried on real processes.
