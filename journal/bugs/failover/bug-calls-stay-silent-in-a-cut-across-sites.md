# Calls stay silent when parts of two sites are cut off together

Status: open

**How it shows.** Three sites have three relays each. `london/0`, `london/2` and `rome/1` hear only each other, and callers still reach every relay.
Of 16 parties in calls between London and Paris, 10 or 11 heard nothing for over 13 of the 15 s that were watched, in each of three runs. Yet `london/1` could reach Paris.
Without the cut the longest gap was 30 ms. In an earlier run with the same cut, a new call got no answer in 10 s, and the silent call recovered when the cut healed.

`61ee3f41` does the same: 8 and 10 parties, in two runs.

**Cause.** Not known. The three relays acknowledge each other, so `relay/src/isolation.rs` probably finds none of them cut off, and their callers stay.

**Test.** The case `fleet/cut_across_sites.py two-sites`.
