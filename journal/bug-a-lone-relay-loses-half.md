# Video stops while a site's only relay loses half of its packets

Status: open

**How it showed.** Seed 31000092 of the sweep. Of two sites with one relay each, one relay loses 54% for 1.7 s, and video has gaps of up to 1.5 s.
That world breaks the promise on 6 of 12 seeds. At `84367a9` it did so on 6 of the same 12, with gaps of up to 2.9 s.

**Cause.** Not traced to the end. The link's round trip leaves little time to resend, and a frame counts only if all its packets arrive. Callers flee to the other site and come back, and lose video on the way.

**Tried.** Nothing.

**Test.** `known_issue_video_stops_while_a_sites_only_relay_loses_half` in `crates/testing/sim/tests/found`.
