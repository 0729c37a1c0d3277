# A short pause of its relay stops a TURN client's video over TCP

Status: open

**Found by** a tester.

**How it showed.** The client sent only packets of 1,150 bytes. After each of nine pauses nothing arrived for 1.8 to 1.9 s. With audio too, the gap was 0.2 s.

**Cause.** `Dating` (`daemon/src/tcp/arrival.rs`) keeps the old date for `LONGEST_BACKLOG` unless a run is short.

**Still to try.** This is untried. A socket that stays empty for a round trip shows as well that the client has caught up.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `operations/stock_clients.py video-over-tcp`.
