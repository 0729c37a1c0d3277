# A stall of a TURN client's uplink silences its downlink too

Status: open. No fix is possible that sends no call to a stranger.

**Found by** a tester.

**How it showed.** The uplink of a TURN client with ICE stalled for 3 s. Its downlink was well, but it heard nothing for 2.4 s.

**Cause.** A relay [stops sending to an address that no longer answers](bug-a-turn-address-was-sent-anothers-call.md), since a NAT may have given it to another user. A dead uplink looks the same.

**Why no fix is possible.** Take two runs. In one the uplink stalls. In the other the client has gone, and its address belongs to someone who sends that server nothing. The server gets nothing from either, so it sends to both or to neither.
A client on TCP or TLS is not affected, since no other can be given its connection.

**Tests.** Among [the findings' cases](../../../tests/outside/findings/README.md): `stock/streams.py turn-uplink`, which is expected to fail.
