# Calls stay silent when parts of two sites are cut off together

Status: partly mended

**How it showed.** Three sites have three relays each. `london/0`, `london/2` and `rome/1` hear only each other, and callers still reach every relay.
Of 16 parties in calls between London and Paris, 10 or 11 heard nothing for over 13 of the 15 s that were watched, in each of three runs. Yet `london/1` could reach Paris.
Without the cut the longest gap was 30 ms. In an earlier run with the same cut, a new call got no answer in 10 s, and the silent call recovered when the cut healed.

`61ee3f41` does the same: 8 and 10 parties, in two runs.

**Cause.** The three relays acknowledge each other, and have a working link. So `relay/isolation.rs` found none of them cut off, and their callers stayed.

**Fix.** `edge/island.rs`. A relay is on an *island* if a sibling is silent, link state shows a way to some sites and none to others, and it has lost most of its neighbours or its lease.
It then reports itself isolated, but only to callers whose other party is out of its reach. They move to a relay that does not say so.

| other option | why not |
|---|---|
| go by the lease alone | it takes 4 s, and a fleet that has lost its voters would send away every admitted call |
| go by link state alone | each dark site would make the callers who talk to it flee their own |
| tell all of an island's callers | a fleet with most relays stopped and one site dark looks like an island everywhere |

**A wrong guess:** that the other party's edge shows whether it is in reach. One party left the island in the first 100 ms, and word of that could not get back. Its standby now counts too.

**What is left.** The island needs new site leaders and their LSAs before it knows. In the story, the longest gaps of 48 parties are about 1 s. On real, busy cores it was 1.33 s, in one run.
WebRTC parties needed no help: their candidates' own election moved them within 0.44 s.

**Tests.** `callers_leave_relays_that_are_cut_off_together_with_part_of_another_site`, and the case `fleet/cut_across_sites.py two-sites`.
