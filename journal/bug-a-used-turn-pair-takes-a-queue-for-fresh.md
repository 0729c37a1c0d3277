# Packets are late on a TURN client's second pair, if that has carried any data

Status: open

**Found by** a tester.

**How it showed.** The second pair had carried three DTLS records. Up to 105 packets came, as much as 1.14 s old. It is what [the fix for second pairs](bug-late-on-a-turn-clients-second-pair.md) left.

**Cause.** `begins_with` (`turn/src/overlay/last_mile.rs`) inherits only if the pair has never sent a challenge.

**Still to try.** This is untried. Keep one `Uplink` for each allocation, or inherit whenever another pair has had the packet's SSRC more recently.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `stock/second_credentials.py touched`.
