# After a move, packets that were late at the holder pass at the heir

Status: open.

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

**Proposed fix.** A packet that is behind the inherited clock has waited for that long, until an answer shows otherwise.

**Tests.** Among [the findings' cases](../../../tests/outside/findings/README.md): `floating/uplink.py stall plain`, `floating/uplink.py queue plain`, `floating/uplink.py queue pion`, `floating/uplink.py queue bare`.
