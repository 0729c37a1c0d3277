# Dead pieces of video kept out a TURN call's large datagrams

Status: mended

**Found by** a tester, on real processes, at `cc437d93`.


**How it showed.** After 5 s of video over its rate, 0 of 30 datagrams of 3,000 bytes came in the next half minute.

**Cause.** When 64 pieces waited, the lowest *number* was dropped, though each kind is numbered by itself. Video's orphans had the higher numbers, so a datagram's third piece evicted its first.

**Fix.** The piece that came first is dropped.

**Tests.** `pieces_of_video_that_lost_their_fellows_keep_out_no_other_kind`, in `turn/src/overlay/framing.rs`. The case is `turn/turn_pieces.py over-rate`.
