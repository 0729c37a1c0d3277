# After a move, packets that were late at the holder pass at the heir

Status: mended.

**Found by** a tester of floating addresses and TURN's calls on the overlay, in 0.3.0. [The report](../../experiments/floating-addresses-tried-from-outside.md) has the method.

**Promise.** "Packets arriving later than 400 ms are dropped and counted." "The server estimates ages from RTP timestamps" (turn.md). [An older bug](../packet-age/bug-late-from-a-queued-uplink.md) is of streams that no server can date. These were dated, and dropped, until the move.

**Trigger.** A client's uplink has a queue of 0.7 s, or stalls for 1.5 s, while its address moves by SIGTERM.

**Seen.** `uplink.py`, with 4 calls. Every control, with the same uplink and no move, had none.

| client | `queue` | `stall` |
|---|---|---|
| TURN without ICE | 1,597 and 1,800 late: all, for as long as the queue lasted | 224, up to 1.5 s old |
| TURN with ICE that ignores unsigned requests, as pion does | 626 and 644, for 3.2 s | none |
| a party of ICE at the relay | 143 and 147, for 0.7 s | none |
| TURN with ICE that echoes | none | none |

**Cause.** `LastMile::date_by` (`turn/src/overlay/last_mile.rs`) uses the inherited clock only to pass a packet. One that is far behind it makes it forget the clock, and the stream is dated afresh from that packet.
`doubt` holds nothing without ICE, and gives up after 100 ms since `has_answered_check` is not inherited. `Path::vouch` in `ice` likewise begins with the least round trip.

**The tester proposed:** A packet that is behind the inherited clock has waited for that long, until an answer shows otherwise.

**Fix.** `Uplink` takes the former holder's reading of the clock, for TURN and for ICE alike. The stream begins as far behind as that shows, and at the rate that it had settled at. Without the rate, the packets after the first would have been undated again.
For TURN the clock is that of video if there is no audio, and it is recorded through a stop, which may be a stall. Other streams are held until that one has come, for 100 ms at most.
An ICE party's record also has its standing queue, in steps of 100 ms, which dates the streams that have no clock until the first echo.

**Rejected.** Holding a client like pion until it answers: the heir has no check to ask it with until its peer's next, up to 6 s later. Recording that check: the holder's repeats of it may still be in the queue, and their answers would pass for prompt ones.

**Cost.** A client that ignores challenges, and whose timestamps stood still in a mute that ends just after a move, is unheard until its peer's next check. A stream whose rate has not settled is dated afresh, as before.

**Tests.** `a_queue_or_a_stall_still_counts_after_a_move` and `with_no_queue_a_move_costs_a_client_only_what_was_on_its_way` in `core/turn`, and `a_queue_on_a_partys_uplink_still_counts_at_the_heir` in `core/relay`. Among [the findings' cases](../../../tests/outside/findings/README.md): `floating/uplink.py stall plain`, `floating/uplink.py queue plain`, `floating/uplink.py queue pion`, `floating/uplink.py queue bare`.
