# A short pause of its relay stops a TURN client's video over TCP

Status: partly mended

**Found by** a tester.

**How it showed.** The client sent only packets of 1,150 bytes. After each of nine pauses nothing arrived for 1.8 to 1.9 s. With audio too, the gap was 0.2 s.

**Cause.** `Dating` (`daemon/src/tcp/arrival.rs`) keeps the old date for `LONGEST_BACKLOG` unless a run is short.

**Fix.** A client that has a backlog is never silent for longer than a round trip, unless it waits to retransmit. So three such silences show that it has caught up.

**What is left.** If the last mile's round trip is longer than the time between two frames, and every frame is a segment or longer, frames look just like the bursts of a backlog. The limit of 2 s [is deleted](../packet-age/bug-a-backlog-in-bursts-was-forgiven.md), and timestamps or an answer end the gap instead. A client that has neither loses its allocation after 10 s.

**Tests.** `a_client_that_sends_only_whole_segments_has_caught_up_once_it_pauses_between_them` (daemon). The `known_issue_…` after it is expected to fail. Among [the findings' cases](../../../tests/outside/findings/README.md): `operations/stock_clients.py video-over-tcp`.
