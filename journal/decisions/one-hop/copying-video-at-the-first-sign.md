# Copying video at the first sign of trouble

*Figures are from the fault table's world, cut down to one corridor and one fault in 7 s: the three to five longest corridors of each row, and two seeds. A cell has 72 to 120 video calls.*

**The problem.** In the rows for cuts, policers and short queues, nearly every unusable call had one gap in video of 200 to 250 ms. So 30 ms would save most of them.
Traces showed where the time went:

| fault | first sign at the gateway | first copy |
|---|---|---|
| a queue of 100 ms fills, RTT 122 ms | acknowledgements come late | 280 ms after the fault, when the estimator cuts |
| a policer, RTT 148 ms | gaps in what arrives, after about 95 ms | 120 to 180 ms. Four gaps in 24 datagrams were needed, and a policer drops whole tails of frames, each of which is one gap |
| a cut, RTT 186 ms | acknowledgements stop, after 93 ms | 120 to 190 ms, trunk by trunk |

**The choices** (`forward/links/onset.rs`).

- Video is copied onto its backup while the link's acknowledgements are 8 ms later than usual. That is the measure that the brake already took on links with no way round.
- On a link whose trunks show no loss, three gaps in 48 datagrams are enough.
- A packet that has been copied is not retransmitted or replayed. The replay after the estimator's cut had put 300 kB into each queue of the backup.

| percent of video calls with no gap of 200 ms; bytes between sites | cut | one-way cut | policer | short queue |
|---|---|---|---|---|
| before | 93; 1.995 | 40; 1.949 | 69; 1.946 | 79; 1.985 |
| late acknowledgements, and no replay of what was copied | 96; 1.989 | 49; 1.947 | 68; 1.939 | 100; 1.986 |
| **and three gaps** | | | 93; 1.953 | |
| and new copies after 0.75 s of calm, not 3 | | | 93; 1.977 | |
| and replays in their own order within each 35 ms | 97; 1.991 | 50; 1.948 | 98; 1.980 | 98; 1.995 |

The last two are not in: each cost bytes, for a gain that two seeds can't show. All rows but the first also have [the changes for full links](what-a-full-link-sends.md).

**In the whole table.** At `59b2764a` those corridors gave 96, 49, 91 and 92%. These are five rows of the table itself, with one seed, 92,000,000, so a call is about a point:

| | video usable, %: `2cf4a198`, `59b2764a` | bytes between sites | needless changes of edge |
|---|---|---|---|
| cut | 85, 91 | 1.459, 1.460 | 1, 1 |
| one-way-cut | 49, 54 | 1.457, 1.456 | 2, 5 |
| half-policer | 76, 95 | 1.438, 1.423 | 1, 2 |
| half-tail-drop | 94, 93 | 1.442, 1.439 | 3, 1 |
| relay-loses-30 | 91, 88 | 1.373, 1.389 | 8, 16 |

The last row may be a real loss. A lossy relay's gaps start copies too, which pass the same relay, while the originals are no longer retransmitted. That was not traced.

**Against `61ee3f41`.** Nine of the small worlds, two of them with no fault, ran for 12 s on two seeds. Bytes between sites went from 1.696 to 1.633, and needless changes of edge from 23 to 10.
The bytes fell only under congestion. They rose by 0.1% with no fault, 0.4% with hosts that stall now and then, up to 1% in an outage, and 1 and 6% with a lossy relay.
On 100 seeds of the second sweep, 3,433 calls were admitted then, and 3,444 now.

**Why lateness is safe now.** [It was a sign once](the-onset-of-a-policer.md), and its copies overfilled a small relay. Nothing is copied any more while a gateway is over half full.
And these copies end with the lateness, so a host's stall costs its own length and 35 ms of video, at most once in 3 s. Loss and lateness each have their own calm, or hosts that stall often would switch off both.

**What it costs.** A link that carries video is checked every 4 ms, where one with a way round was checked every 250.
The replay of the last 35 ms overtakes the audio that follows it into the queue, which lengthened the longest gap in audio from about 55 ms to 100 in one small world.

**What is left.** After a one-way cut no sign can come before a round trip. Where the backup is 65 ms longer than the primary, even a cut in both directions leaves 200 ms.
A relay that loses 30% is found by its siblings in 45 to 95 ms, but by the far gateways only after 230. Nothing was tried for that.

**Tests.** `video_takes_its_backup_as_soon_as_acknowledgements_are_late` and `three_gaps_on_a_clean_link_start_the_copies`, in `crates/testing/sim/tests/found`.
