# After a mute and a restart, a record counted audio as lost that was heard

Status: mended

**Found by** a tester. It came with [counting what a crashed party missed](bug-a-crashed-partys-call-was-usable.md).

**How it showed.** A party went down while the other muted, and came back after that had spoken again. Up to a second of audio from before the crash counted as lost.

**Cause.** The edge counted from its last review before the crash. Only the time since the crash limited that, and a mute leaves that limit far too high.

**Fix** (`Meter::audio_by`). The meter notes its count when audio comes after a pause. The first review after the crash works out from that how much had come by then.

**Cost.** Three more numbers in each meter. If audio stops and begins more than once within that second, some of that second's loss can be missed.

**Tests.** `what_a_party_heard_before_it_went_down_is_not_lost_if_the_other_mutes_meanwhile`.
