# A party on TCP went home after a cut, and was unheard for as long again

Status: mended

**Found by** a tester.

**How it showed.** A site's only relay was cut off from a caller for 6 s while the call rang. When the party came back to it, its packets counted as late for 6 to 8 s.

**Cause.** An echo had waited through the cut. The next was quick, and was taken to have overtaken packets that were as slow.

**Fix.** Nothing overtakes on TCP, so `Paths::on_echo` assumes that only on UDP.

**Tests.** `an_echo_overtakes_no_packet_on_tcp` (ice). Among [the findings' cases](../../../tests/outside/findings/README.md): `ages/tcp_way_home.py`.
