# A call whose party was down for half of it was recorded as usable

Status: mended

**Found by** a tester, on real processes. 0.2.0 has it too.

**How it showed.** A party was killed, and resumed 15 s later. Its record had no loss and no gap, and its leg was counted as usable.

**Cause.** A run's meter counts from its first packet, and the edge's meter had seen every packet.

**Fix.** A stretch has the audio that came after its party was last heard, as `unheard`. That is lost if the next stretch is another run's. An edge that has both runs hands the figure on, so its counters have it too.

**Cost.** Two optional fields in the log. Tickets are unchanged.

**Limits.** A silence of under 0.5 s does not count, nor does video. If the party comes back at another edge, the record is right, but that edge counts the leg as usable. The other party's leg is usable, since nothing was sent to it.

**Tests.** `what_came_for_a_party_while_it_was_down_is_lost_and_a_quick_restart_or_a_mute_loses_nothing` and `verdicts/crash_is_usable.py`.
