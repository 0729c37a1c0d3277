# A denial was told as an old device's hang-up

Status: mended

**Found by** a tester, on real processes. [Letting a denied party collect](bug-a-denied-partys-run-was-superseded.md) caused it, and no release has it.

**How it showed.** A device hung up while offline, and its party went on from another. The user was denied, and the first device was run again. The other party was then told `peer_hung_up`, and neither learned of the denial: 4 calls of 4.

**Cause.** The denied run took over with the hang-up that it had inherited, and recorded that as the goodbye. But the hang-up was void, since the party had joined elsewhere.

**Fix** (`Control::review_hang_up`). Where such a run would have given way, the denial becomes its goodbye. No record has the hang-up at that point. A hang-up that still counts is kept.

**What the first fix got wrong.** Any goodbye of the other party counted as a sign that the hang-up had been heard. A tester left that party online, so that it ended for the denial first, and the old device then ended as `hung_up`: 4 calls of 4.
For a run that has been denied, a goodbye that is itself a denial is now no such sign.

**Cost.** None known.

**Tests.** `nor_if_its_party_has_been_denied_since` and `nor_if_the_other_party_has_already_ended_for_that_denial` in the caller's `goodbyes.rs`, and the cases `endings/void_hang_up.py` and `endings/denial_after_the_peer.py`.
