# A party that joins again and its earlier process fight over the call

Status: open

**Found by** a tester.

**How it showed.** After 60 s the earlier process still ran in most calls, with one file or a cell. The later one heard 13 to 63%. If the earlier sent no audio, it ended as `superseded` at once.

**Cause.** `Caller::send_media_stamped` calls `Control::spoke`, so audio counts as a heartbeat, and no note is sent. Each process takes the edge's port from the other (`Edge::on_proof`), and the other party binds its media to whichever it heard last (`Seal::open`).

**Still to try.** This is untried. A party that hears media from any incarnation but the latest owes a note until that stops, and does not bind its media to it. A caller whose session was closed for a newer one sends a note, or reads its record.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `media/two_incarnations.py moved`, `media/two_incarnations.py paused`, `media/two_incarnations.py cut` and `media/two_incarnations.py cell`.
