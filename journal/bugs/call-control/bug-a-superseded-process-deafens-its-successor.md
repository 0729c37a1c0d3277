# A superseded process leaves its successor deaf for 2.3 s

Status: mended

**Found by** a tester.

**How it showed.** A party joined again while its earlier process still ran. With no fault, the later one heard nothing for 2.3 s, in 5 of 32 calls. At `857a11e` it was 12.

**Cause.** The earlier process loses its edge to the later one, fails over to another, and then ends. Edges can't order two runs, so the far edge sends to whichever attached last. The later one's edge spoke up only after 3 s without a packet (`STARVED`). Each gap ended at just that time.

**Fix.** A run that has had a predecessor starts a new epoch when the other party's media stops for 0.4 s, and at most twice more (`Caller::reclaim_media`). Its edge then tells the far edge again. That also covers an earlier process that is killed, or is of an earlier version.

**Cost.** In a call whose party has restarted, each mute of the other costs up to three more `Attach` signals.

**Tests.** `and_the_later_one_is_not_left_deaf` (the relay's stories), and `endings/twin.py twin`.
