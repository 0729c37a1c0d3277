# With BBR, a stock client on TCP got late media with no fault

Status: mended

**Found by** a tester.

**How it showed.** Over a last mile with an RTT of 150 ms, up to 41 packets a minute came late, up to 545 ms old. With Reno none did.

**Cause.** Every ten seconds BBR cuts its window to four segments, and what has been written waits in the kernel. That is inferred from the period and the control.

**Fix.** A connection that would use BBR changes to CUBIC, or else Reno, at its first packet for a stock client.

**What it cost.** Those slow down on loss, which BBR does not. With 30% of segments lost on loopback (`stock/tcp_loss.py`), six calls heard 47 to 58% of their audio, against 54 to 64%. A lossy path with a long RTT was not measured. Whatever has been written [can still come late](bug-held-up-after-the-last-edge.md) then.

**Tests.** `media_is_not_sent_with_bbr` (daemon). Among [the findings' cases](../../../tests/outside/findings/README.md): `ages/tcp_unsent.py turn` and `ice`.
