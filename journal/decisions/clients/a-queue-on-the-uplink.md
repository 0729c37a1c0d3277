# A queue on the uplink must not silence the downlink

**The problem.** The last edge counts a stock client's whole round trip against each packet that it sends there, since either way may be the slow one. But echoes wait in the uplink's queue.
So a browser that overfilled its own uplink heard nothing, over a wide and clean downlink. A story showed the same of TURN, where none of 250 packets came.

**The choice.** Audio's timestamps show the uplink's queue. Each echo now notes how much of its round trip that explains, and only the rest counts on the way down (`Uplink::wait_of_echo`).

| option | why not, or why |
|---|---|
| Subtract the latest audio's wait from the round trip | 99.5% of the audio came. But a new stream is *assumed* to have waited for all of the last echo's queue, so a real queue on the way down would be subtracted too. And the wait is newer than the round trip, which hides as much again while a queue grows |
| **Subtract, for each echo, only what the timestamps have shown** | chosen: a doubt never makes a packet younger |
| Count video's wait too | it includes the encoder and the pacer |

These are four calls whose uplinks narrow to 1 Mbit/s for 5 s, behind 800 ms of queue (`uplink-queue-silences-downlink.toml`).

| | audio that reaches those parties | needless changes of edge |
|---|---|---|
| before | 65.4% | 13 |
| with the shown wait subtracted | 96.7% | 16 |
| and the edge waits as much longer for an echo | 100% | 0 |

A full queue loses echoes too, and the edge took three in a row for a failure of the way down. Each new edge had seen no queue grow, and so counted the whole round trip again. That is why the last row was needed.

**What is left.** A sender without audio, or one that changes its edge behind a queue, still hears nothing while that is over about 350 ms.
If its timestamps stand still just as a queue stands on its way down, that queue is taken for the uplink's, and packets can be late.

**Tests.** `a_queue_on_a_partys_uplink_does_not_silence_its_downlink` (pinned worlds), `only_a_queue_on_its_downlink_keeps_packets_from_a_client_of_ice` (TURN stories) and `only_a_wait_that_audio_has_shown_is_known_to_be_on_the_uplink` (`wire/src/uplink.rs`).
