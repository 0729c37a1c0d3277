# Packets are late through a relay that first met their sender during a queue

Status: mended

**Found by** a tester.

**How it showed.** Two relays restarted while a WebRTC sender's uplink took 1 s. That drained, and seconds later it took 0.7 s. In 5 runs of 11, up to 7 packets came 0.7 s old. With random queues and crashes, 32 once came up to 1.34 s old.

**Cause.** At the restarted relay `Path::shortest` includes the queue, so a stream begins with no wait above it. Later echoes lower `shortest`, but the stream's waits are not raised by as much. It then returns behind a smaller queue, and seems fresh.

**Fix** (`wire/src/uplink.rs`, for WebRTC and TURN). When the least round trip falls, every stream's wait rises by as much. The next echoes cap it.

We found two more such gaps. An overtaken packet was not dated until its stream's rate was known, as is so just after a change of edge. And when an uplink's delay ends at once, an echo can overtake
slow packets, whose wait it then capped. Now an echo that is over 100 ms quicker than the last does not count, and by the next a newer packet has come, which dates the slow ones.

**Cost.** A wait that is not real, as of timestamps that stood still, is forgiven one echo later if the echo before it met a queue.

**What that left.** If the party changes its edge just then, the newer packets go elsewhere. The former edge gets only the slow ones, and quick echoes: in 3 of 12 stories with ten such senders each, a packet came late.
A sender that has stayed, and whose timestamps stood still, sends the same packets and echoes at the same times. We thought that to drop them for both would silence that one for good. It need only be for as long as the delay was, and [that is now done](../../decisions/clients/an-unknown-age-counts-as-old.md#echoes-that-overtake-media).

**The last two causes** were taken for part of that, and were not. The sender's packets and challenges, as they went over the wire, showed both.

- An edge kept 16 open challenges, and sends 20 to 40 a second to such a party. So it had forgotten each before its echo came, never measured the queue, and could not see that a quick echo had overtaken one. It now keeps 128.
- The least queue that an echo had met since a stream's last packet did not rise when the least round trip fell. So a slow echo and a quick one, between two packets, set the wait to zero.

| | stories with a late packet, of seeds 100 to 159 |
|---|---|
| before | 8 |
| with 128 challenges | 11, of which one is among those 8 |
| with both | 0, and 0 of 60 fresh seeds |

The second was not run alone. A queue of over 2.5 to 6 s, by the rate of challenges, still outlasts them. If its sender is still served, and it ends at once, a packet could be late as before. That was not tried.

**Tests.** `nothing_is_late_through_a_relay_that_first_met_its_sender_in_a_queue` (relay stories), and `a_stream_has_waited_for_as_long_as_the_least_round_trip_falls` and the two after it (`wire/src/uplink.rs`).
Among [the findings' cases](../../../tests/outside/findings/README.md): `stock/streams.py born-in-queue`. `nothing_is_late_when_echoes_overtake_media_on_its_way_to_a_former_edge` has the change of edge, and `nor_when_they_overtake_it_after_many_challenges` the last two causes.
