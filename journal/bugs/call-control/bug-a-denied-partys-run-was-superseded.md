# A denied party's next run ends `superseded`, and leaves mail uncollected

Status: open

**Found by** one of 102,000 fresh histories with expiries and denials, on seed 83003831.

**How it shows.** The party is run again, and ends `superseded` without an acknowledged message.

**Cause.** Not traced. The rule for [an inherited hang-up](../../decisions/call-control/relays-order-a-partys-runs.md) is suspected, so it may be new since 0.2.0.

**Test.** Expected to fail: `known_issue_a_denied_partys_next_run_is_superseded_before_it_collects`.
