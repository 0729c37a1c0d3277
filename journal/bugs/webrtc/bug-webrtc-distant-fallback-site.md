# A WebRTC party whose only relay failed went slowly to a distant site, or to the wrong one

Status: partly mended

**How it showed.** With the next site 240 ms away and back, gaps were 1.0 to 1.2 s. One call was taken to a site from which every packet was late, and stayed for 5.6 s.

**Cause.** Three missed pings, a challenge and another ping's time came one after the other. And the agent ignored the relay's advice on which site to use, which the library follows.

**Fix.** The party is challenged after two missed pings, while two more are sent. The advised site comes first in the succession, and an edge at which the call is late hands it there.
A later successor allows for the time that the first one's news takes.

**Cost.** Two lost pings in a row now cause a challenge to each party that is watched. None is moved sooner than before from an edge that is near.

[One watcher for each site](../../decisions/failover/one-watcher-for-each-site.md) has since replaced those pings, which gains most where the next site is near.

**What is left.** The failover still takes several round trips to that site. So it takes over a second if that is about 350 ms away and back, or somewhat less with a slow or lossy last mile.
Only a standby that already gets the party's media would be quicker, and a stock client sends to one candidate. Give each site two relays.
Two distant sites can also take a party at once. If the call is late from the one that wins, that hands it on only when its relay advises so, a second later
(seed 73003020; `known_issue_a_browser_whose_only_relay_fails_is_taken_to_a_site_that_is_too_far` in `crates/testing/sim/tests/recovery`).

**Test.** `a_distant_site_takes_over_with_time_to_spare`, `a_party_whose_site_goes_dark_is_taken_to_one_from_which_its_call_works` and `known_issue_a_very_distant_site_takes_over_within_a_second`, in `crates/testing/sim/tests/found/webrtc_recovery.rs`.
