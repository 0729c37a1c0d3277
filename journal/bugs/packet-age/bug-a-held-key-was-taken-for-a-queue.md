# A held telephone key was taken for a queue

Status: mended

**Found by** a tester, with Chromium on real processes.

**How it showed.** G.711 from London to Singapore, by ICE. Keys that were held for 3 s lost 38 to 48 of 456 packets, with a last mile's RTT of 80 ms. Keys of 0.3 or 0.5 s lost 5 of 1,402, at 130 ms. The three packets that end a key always arrived. By TURN nothing was lost.

**Cause.** All packets of a key have the timestamp of its first (RFC 4733), so the time since the last echo counted as a wait. Echoes are an RTT and 120 ms apart, and on a long path the last packet before each seemed late.

**Fix** (`rtp/src/age/stream.rs`). A packet that repeats its timestamp, and has another payload type than its stream's audio, is credited with one packet time of that audio, up to 20 ms. The next step of the timestamps includes the key's length, so the credit is taken off that step. A key whose packets come more slowly still shows its queue.

The tester's trial lost none of those packets. It gave no credit to a key that follows a silence, since that key's first step makes the stream measure its rate anew, as for a new codec. So the audio's pace is now kept until the new payload type takes a step of its own.

**What it costs.** A sender that spaces a key's packets by 50 ms gets only 20 ms of credit for each. To give more would hide a queue.

**Tests.** `a_held_key_has_waited_only_if_its_packets_come_slowly`.
