# A dark site costs 1.4 s if the fallback site is far, and a relay there has just restarted

Status: open

**How it shows.** The judge found it once it [held an outage to promise 1](../../decisions/testing/a-stricter-judge.md#a-dark-site). Chengdu goes dark, and the only other site is 157 ms away, one way.
Library calls have gaps of 0.72 s. But if a relay of that other site came back 3 s before, they have 1.38 s. After 7 s it is 0.72 again.

**Cause.** Not traced. The difference is two round trips, so most likely the caller has no session yet with the relay that restarted, and needs a handshake first.

**Test.** Expected to fail: `known_issue_a_dark_sites_callers_reach_a_far_relay_that_has_just_restarted_within_a_second`.
