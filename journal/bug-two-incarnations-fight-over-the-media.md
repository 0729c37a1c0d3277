# A party that joins again and its earlier process fight over the call

Status: mended, but for 2 s while the cell is down

**Found by** a tester.

**How it showed.** After 60 s the earlier process still ran in most calls, with one file or a cell. The later one heard 13 to 63%. If the earlier sent no audio, it ended as `superseded` at once.

**Cause.** `Caller::send_media_stamped` calls `Control::spoke`, so audio counts as a heartbeat, and no note is sent. Each process takes the edge's port from the other (`Edge::on_proof`), and the other party binds its media to whichever it heard last (`Seal::open`).

**Fix.** A party knows which incarnation wrote the other's latest stream. Media from any other, or that it can't open, draws a note every 200 ms, which asks for an answer. That tells an earlier incarnation that it is superseded, and tells this party of a later one.
Media is still bound to whichever was heard last, so a later process that has died silences nobody.

While the cell was down nothing said which was the later. But one that has no stream takes over as soon as it can write its record. So if the other party has heard such a newcomer for 1.5 s, it tells any incarnation that it met earlier to end (`caller/src/control/rivalry.rs`). To the messages that is the same as a kill.

**What is left.** The two share the media for about 2 s. They do until the cell is back if the earlier one or the other party has an earlier library, or if that party restarts and meets them in the wrong order. No test shows this.

**Tests.** `an_incarnation_that_talks_on_after_a_later_one_has_joined_is_superseded` and the two after it (relay), and the four cases of `media/two_incarnations.py`.
