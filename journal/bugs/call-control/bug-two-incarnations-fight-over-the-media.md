# A party that joins again and its earlier process fight over the call

Status: mended; open while the cell is down

**Found by** a tester.

**How it showed.** After 60 s the earlier process still ran in most calls, with one file or a cell. The later one heard 13 to 63%. If the earlier sent no audio, it ended as `superseded` at once.

**Cause.** `Caller::send_media_stamped` calls `Control::spoke`, so audio counts as a heartbeat, and no note is sent. Each process takes the edge's port from the other (`Edge::on_proof`), and the other party binds its media to whichever it heard last (`Seal::open`).

**Fix.** A party knows which incarnation wrote the other's latest stream. Media from any other, or that it can't open, draws a note every 200 ms, which asks for an answer. That tells an earlier incarnation that it is superseded, and tells this party of a later one.
Media is still bound to whichever was heard last, so a later process that has died silences nobody.

**What is left.** Only the cell can say which is the later. While it is down the two share the media, and the earlier ends once it is back.

**An attempt that failed.** The other party took an incarnation that it had met last, and that had no stream yet, for the later, and told the other to end. A tester showed that an earlier one can look just so, if it missed the answer to its first record. The live process was ended, and then the cell ended the earlier too. That was worse, and was undone.

**Tests.** `an_incarnation_that_talks_on_after_a_later_one_has_joined_is_superseded` (relay), and the four cases of `media/two_incarnations.py`. `endings/both_end.py` showed the attempt's bug. `known_issue_it_is_not_while_their_cell_is_down` is expected to fail.
