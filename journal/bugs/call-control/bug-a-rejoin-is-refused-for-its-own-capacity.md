# A party that rejoins without state can be refused, even for its own call's capacity

Status: open

**Found by** a tester.

**How it showed.** A fleet's only call filled its link. Both parties were killed and joined again without state, and were refused for capacity. A party that rejoins so while no relay has a lease is refused as `unreachable`, though it may try again.

**Cause.** An edge knows a rejoin only by a ticket, or by the other leg's admission. With neither it asks for a new reservation, while the old one is still kept.

**Tried.** A caller that finds an earlier run in its record [asks again](bug-a-refused-rejoin-passed-for-a-hang-up.md). That did not mend these cases: both parties are refused before the mailbox answers, and each then hears of the other's refusal. Without a lease, no edge lets the caller read its record.
The edge that still holds the reservation should give it to the new run, which was not tried.

**Tests.** Expected to fail: `restarts/rejoin.py both` and `dark-site` among [the findings' cases](../../../tests/outside/findings/README.md).
