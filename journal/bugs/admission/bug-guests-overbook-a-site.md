# Callers from another site kept a ledger overbooked after the fault

Status: partly mended

**How it showed.** Ten sweep worlds of 15,000 overbooked a ledger. In six it was still over 5 s after a fault had ended, each time at a site that callers had fled to.
The other four were over before any fault, and are [listed elsewhere](bug-what-still-degrades-admitted-calls.md).

**Causes and fixes.**

| seeds | cause | fix |
|---|---|---|
| 73000889, and 73002890 and 73004564 of the second sweep | What an edge sends to such a caller was counted twice on the site's relays: for the other party's route, and with the link to the caller's home | The second holds only the link (`routing/local_reservations.rs`). The request must still fit on the relays |
| 73001324, 73002814 | Audio is never refused, and its callers stayed for 5 to 8 s after their home was back | A leader tells its edges when primaries exceed a ledger, or a call without a reservation is waiting (`Crowded`). They tell such callers to `GoHome`, which cuts the wait to about a second |
| 74000413, found since | Loss had lowered a link's capacity, but backups were revoked only if they exceeded its full one. And the edges' answers left out the callers who crossed it | Backups must fit in the lowered capacity, beside those callers (`routing/reservation_table/overbooking.rs`) |
| 73002503 | Callers avoid a lossy relay for 10 s. Its trunks were then idle, so their average of loss stayed, and with it the link's lowered capacity | A trunk between relays that takes over a second to be found good again keeps only what it has measured since the loss ended (`trunk/measure/loss.rs`) |

**Tried.** At first callers were sent home whatever link state said. Twelve went back to a relay that was still losing half of its packets, and their media stopped. So nobody is sent over a link that is lossy.

**What it cost.** Two new messages. Callers leave a crowded site within a shorter time of each other. A call can lose its backup on a link that is both lossy and full.

An idle link whose loss comes and goes is taken for a sound one sooner.

**What is left.** The world of seed 73002503 stayed overbooked on 29 seeds of 101, and now does on none. As many of its calls stay usable.
But on seed 30 a call whose video was already cut now has a gap of 962 ms in it, on another link, 4 s after the fault. None of the 101 had that before, so the fix may be its cause. Since later changes it is seeds 44 and 136 of the first 300 that show a gap, of 240 ms. Since callers ask for room it is seed 52, the only one of the first 200.
And `through-the-lossy-relay` still ends with a ledger over its lowered capacity, on 2 seeds of 32 (1 before). Neither was traced.

A later fix, for changes of rate away from home, had a caller that was denied the link offer what it held in exchange for its video. The leader had never granted that, and this world was overbooked on 8 seeds of 160, against none before.
Without that offer it is on 2: seeds 134 and 148. On both, the trunk from the fallback site to the lossy relay is found good 0.7 or 0.8 s after the loss has ended. That is under the second after which its average is dropped.
The link's capacity still stands at 6.7 or 7.5 Mbit/s of 9.8 five seconds later, which is that of 15 or 10% loss, and the callers who fled hold 8.2 or 8.3. Nobody is sent home, since that is judged by the full capacity. No call suffers on either seed. Dropping the average sooner has not been tried. The gap after the fault was then on seed 160, where it lasted 1.26 s. Seed 11 had one of 2.4 s, which begins just after the loss has ended.

**Tests.** `what_is_sent_to_a_caller_from_another_site_is_counted_once`, `callers_go_home_at_once_if_they_overbook_the_site_that_they_fled_to` and `backups_that_no_longer_fit_on_a_lossy_link_are_revoked`,
in `sim/tests/found/admission.rs`. `a_link_that_was_lossy_gets_its_capacity_back` is in `sim/tests/degraded`. Beside it, `known_issue_a_link_that_was_lossy_stays_overbooked` and `known_issue_video_has_a_gap_seconds_after_…` are expected to fail.
Both now use `lossy-relay-on-thin-links`, a smaller world that ends overbooked in about one run of six, and cuts an admitted call's video seconds after the loss in two of five. That video was not traced, so its cause may be another.
The relay's stories in `guests.rs` show that nobody is sent home over a lossy link or on another site's word, and that such a caller holds as much of a site's relays as one who is at home there.
