# At a fallback site, a change of rate cuts a call's video for good

Status: mended

**Found by** a tester.

**How it showed.** On a full link a party lowered from 800 to 700 kbit/s, and got 50. In an empty fleet one asked for more than the link to the fallback site has, was told `video_granted`, and both went from 500 to 50.

**Cause.** `resize_remote_access` (`relay/src/edge/remote_access.rs`) releases the tenure and asks afresh, while the leader still counts the old one. `seek_increase` grants without asking for that link. `Tenure::Denied` means the minimum, and the request gives no credit for that.

**Fix.** The tenure is lowered in place. For more, the edge keeps what it has, and asks in exchange for that. An increase waits for that answer, and is refused with it.
If it is the other party that is away, the question and the answer go in the leg states (`RemoteIncrease`). Where that was not asked, as by an earlier version, the party is held to the rate that the link has.

An increase also waits, for its 6 s, while its leg has no reservation. It used to be refused at once.

**Tests.** `a_call_that_is_away_changes_its_rate_as_far_as_the_link_to_its_home_allows` and `an_increase_waits_for_a_leg_that_has_lost_its_reservation` (relay), and `relays/increases.py lower` and `away`.
