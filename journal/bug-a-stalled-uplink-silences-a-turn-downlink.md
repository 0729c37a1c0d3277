# A stall of a TURN client's uplink silences its downlink too

Status: open

**Found by** a tester.

**How it showed.** The uplink of a TURN client with ICE stalled for 3 s. Its downlink was well, but it heard nothing for 2.4 s.

**Cause.** A relay [stops sending to an address that no longer answers](bug-a-turn-address-was-sent-anothers-call.md), since a NAT may have given it to another user. A dead uplink looks the same.
The rule stays: without it a stranger is sent the call.

**Tests.** Among [the findings' cases](../tests/outside/findings/README.md): `stock/streams.py turn-uplink`, which is expected to fail.
