# Two WebRTC calls with one SSRC were crossed when their NAT restarted

Status: mended

**Found by** a tester.

**How it showed.** A gateway played one stream into two calls at one edge, and its NAT gave both sockets new ports. For 15 s one call got the other's packets, both ways, though every party went on checking. One call never came back.

**Cause.** An edge follows a party to a new port by its stream, and kept one session for each SSRC. That session then held the address against the real owner's checks, which counted as forged.

**Fix** (`ice/src/lib.rs`). No stream is followed while two sessions have its SSRC, or to an address from which another call has checked. A check takes an address that another call has only by its stream, or by another relay's word.

**Cost.** Parties that share an SSRC at one edge wait for their next check after their ports change, usually 2 to 3 s. Whoever has a credential, and forges a party's new address before its first check from there, can [take it](../security/bug-a-forged-check-takes-an-address.md).

**Tests** (relay stories). `two_calls_with_one_ssrc_are_not_crossed_when_their_ports_change` and `a_check_takes_an_address_that_another_call_has_only_by_its_stream`. Among [the findings' cases](../../../tests/outside/findings/README.md): `stock/same_ssrc.py`.
