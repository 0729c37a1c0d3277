# Audio that was once taken for Opus fell silent

Status: mended

**How it showed.** In a story, a TURN client without ICE sent 30 ms of audio at 16 kHz in each packet. Jitter made one come 10 ms after the last. Only 17 more were delivered, though none was late.
Also, the first packet of a telephone's key was dropped if it followed a silence in G.711.

**Cause.** The server [finds such a client's wait](bug-late-from-a-queued-uplink.md) from its timestamps. It took any audio but a telephone's to count 48 kHz, for good, once one packet had kept that pace. Each later packet then seemed to have waited 20 ms longer.
A key's packet has another payload type, so its step was counted at 48 kHz too.

**Fix** (`turn/src/overlay/uplink.rs`). In each 0.3 s, a rate that the timestamps have kept gets a vote. The rate with the most counts, and a change of it forgives any wait. So audio of other rates is now followed too.
Opus in a growing queue looks like a lower rate, so packets of its usual length begin with eight votes for it. A packet of a new type is dated by the clock of the one before it.

**What it cost.** Those other codecs now lose 100 ms when their timestamps have stood still, as Opus does. One whose packets are like those of Opus can still be silenced, but only in its first 3 s.
`timestamps_that_stand_still_…` had asserted that 8 kHz audio loses nothing then, which held only because its late packets were delivered. It now allows that audio 100 ms, and a stream that is not followed nothing.
It can't be strict again: up to the packet that it wanted delivered, its client sends just what that of `nor_is_it_with_a_codec_of_another_rate` does, whose packet is a second old.

**A key hid a queue.** A key's new type and its repeated timestamp each forgave any wait, so behind a standing queue of 600 ms all that followed was delivered late. A new type now keeps the rate before it until it has a vote, and a key's repeats change nothing.
At first that held only for one key by itself. A second key, or audio between a key's packets, still hid the queue. Now no packet counts whose timestamp is up to 2¹⁶ ticks behind the newest, or equal to it.

**Keys were taken for Opus.** With 8 or 16 kHz audio, keys that were 960 ms apart had timestamps like those of Opus. Once a wait counted for all such packets, four keys of six were dropped as late.
A type that follows one of a lower rate now gets no head start.

**Tests** (TURN stories). `audio_that_was_once_taken_for_another_rate_is_still_heard`, `a_telephones_key_is_heard_after_a_silence`, `a_telephones_key_does_not_hide_a_queue`, `nor_do_two_keys_or_a_key_amid_the_audio`, `every_key_of_a_number_that_is_dialled_evenly_is_heard` and `opus_is_not_taken_for_another_rate_because_its_queue_grows`.
