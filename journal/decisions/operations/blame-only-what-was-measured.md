# Blame only what was measured

Code: `crates/core/record/src/absence.rs` and `overlay.rs`.

**The problem.** Testers kept finding records that were wrong in plain use, and each was mended by a rule of its own. No test compared a record with the truth for more than one kind of fault.

So that came first: `record_truth.rs` among the relay's stories. It plays a library call, a bare WebRTC call or one between pages. One or two stories befall it: a mute, a camera that is turned off, an absence of up to 60 s,
a reload at another edge, a cut or a loss on either direction of a last mile, a cut link, or an edge that is killed or paused. It counts what each party heard. A part may be blamed only for a story in which a party met harm.

Of its first 1,000 calls 117 failed. Three of those were the test's own faults. The rest had three causes.

| mistake | calls, about |
|---|---|
| A meter finds loss and gaps within one series of numbers. A party that comes back begins another, so its absence was nothing | 75 |
| The overlay got whatever was left over. Once an edge had failed, harmlessly, any later harm was the overlay's, and so was what a sender lost as it changed edge | 25 |
| Challenges that a bad uplink lost in a row were taken for an outage of the downlink | 14 |

## A gap is the time for which nothing came

| option | why or why not |
|---|---|
| Count every silence | Mutes, and audio that sends no silence, would be gaps |
| The time between two stretches | It goes by dates in whole seconds, and a page that keeps its edge has only one stretch. It still serves from 10 s on |
| **WebRTC: the silence that a new stream ends, if there was a new handshake** | Either edge times it to the millisecond, and only a packet that begins a stream pays. Without a handshake it is another track, after a pause |
| **The library: how long its last run had been silent, if that was sending** | Its next run ends that stretch at once, so no clocks are compared |

The page that stays may need a new connection too. So of two parties with new streams, the one that was silent for longer was away. A new credential while neither party sends is a new dial, and no gap.

## The overlay needs evidence

The overlay is blamed only if one of these holds. Otherwise the verdict is `unknown`.

- One edge watched the sender throughout, and the receiver's edges saw the harm.
- More packets came to the sender's edges than to the receiver's, or they were slow only there.
- An edge failed, and the harm is no more than the overlay did in the other direction, or than that failover was timed at. A failed edge stops both directions.
- A party was stranded by its edge's failure.

Three guesses are gone: that a failed edge explains its party's missed challenges, that an edge's vain bid shows the last edge to have failed, and that an edge which did not hear its party has measured a silence.

## Results

| calls | wrong | `unknown` |
|---|---|---|
| 1,000 simulated, before | 117 | 99 |
| the same, after | 0 | 76 |
| 1,000 more, on seeds that had not been looked at | 0 | 76 |
| 60 in Chromium (`screens/random_records.mjs 20..80`) | 1, [since mended](../../bugs/records/bug-a-browser-does-not-count-a-long-outage.md) | 5 |
| 15 more in Chromium, after that | 1, [open](../../bugs/records/bug-a-cut-link-can-be-blamed-on-a-last-mile.md) | 0 |

No call without a fault was `unknown`. Two earlier sweeps of fresh seeds had found six more wrong records. Five led to rules above, and one is the withheld video below.

All 788 records from the logs of a run of 0.3.0 under faults come out the same, field for field, when this version merges them. So no right verdict of the overlay was lost there.

## Wrong guesses

- **That dropped probes were the overlay's "loss" after an absence.** Probes are numbered among the audio, and some are dropped, so loss is now bounded by the audio's clock. But the figure stayed at 25%. A capture showed the browser sending 15 s of held audio at once.
- **That counts which are made up to a call's length can serve as evidence.** They are, to weigh loss fairly after an edge's death. Used to show that packets went into the overlay, they blamed it for a sender's uplink.
- **That one party's new streams prove that it left first.** Its edge had changed, and so had missed the other's. Both edges now time both.

## What is left

- **A bare client's downlink that loses 2 to 6% of a short call** is recorded as "usable as far as was measured", in about one such call of ten. Six challenges a second can't show it, and `unknown` for all would leave most calls without a verdict. The test counts these with the `unknown`.
- **About two thirds of the `unknown`** are WebRTC calls whose link was cut. The party then sends to edges at two sites by turns, and each takes the other's packets for lost. The rest have a failed edge, whose last counts are missing, beside another fault.
- Video that the library withholds because its edge has no room looks like a camera that was turned off. That was one call of 4,000.
- Audio in packets of under 10 ms has its loss understated. Its gaps are right.
- The seeded test has no TURN calls, whose clients can't come back to the same record. `tests/outside/records_agree.py` has them.
