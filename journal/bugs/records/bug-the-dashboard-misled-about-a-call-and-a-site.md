# The dashboard misled about a live call, and about a site whose leader had died

Status: mended

**Found by** a tester, in the demo.

| how it showed | cause | fix |
|---|---|---|
| a call's "longest gap" of 383 ms became "under 60 ms" when a restarted relay took a party back | the page kept only the last move | it tells the worst move, and then the last |
| a call looked live for 21 s after its page had hung up | an edge keeps a WebRTC party for 20 s, and noted the page's goodbye only for the record | its stage is `hung-up` at once. A party that can only fall silent is shown as silent |
| its count went from 3,160 packets to 3 at a new edge | the page showed one edge's counters | each edge gives its total since admission, and the page takes the larger. If both have changed it says "or more" |
| a WebRTC party's last mile had "0% loss" | nothing measures that | "loss not measured" |
| a site of two was red, with "2 of 2 not ready", for 3 s after its leader died | a new leader is not ready until it has learnt the reservations, and was shown as `starting` | it is `electing`, and the dashboard counts it, since it carries calls |

Ending the stretch at the goodbye would also bring the record 20 s sooner. But a page that reloads comes back to the same leg, whose meters would be gone. `/readyz` stays false for a new leader, because rolling upgrades wait on it.

**Tests.** The relay's stories in `status.rs`, and in Chromium `a_record_has_the_gap_and_the_loss_that_the_page_had_when_its_edge_was_killed_on_a_long_path`.
