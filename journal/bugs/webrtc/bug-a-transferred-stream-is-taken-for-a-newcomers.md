# A stream that goes on in another call is taken for a newcomer's

Status: partly mended. For the rest no fix is possible that keeps calls apart.

**Found by** a tester.

**How it showed.** A gateway stopped in one call, and sent the same RTP stream, with the next number, in another call at the same relay. It was unheard for 3.3 s, and heard nothing for 2 s.

**Cause.** That is just what [a running call that a NAT has moved to another party's port](../security/bug-any-stream-proves-a-party.md) looks like. A check lifted the verdict, but the next packet brought it back, until 100 numbers had passed.

**Fix** (`ice/src/newcomer.rs`). The party's check from that address makes those streams its own.

**What is left.** The wait for that check, usually 2 to 3 s. Nothing else tells the two apart: any agent echoes a challenge, and an agent makes a check out of turn only for a request that is signed with its own password, which no relay knows. And without the rule packets cross between calls for as long as a newcomer sends. A gateway that takes a new SSRC for each call does not wait. Nor does one behind [a sidecar](../../decisions/clients/a-sidecar-for-servers.md), which checks at once.

**Tests.** `a_stream_that_goes_on_in_another_call_passes_once_its_sender_has_checked` (relay stories). Among [the findings' cases](../../../tests/outside/findings/README.md): `stock/streams.py transfer`, and the same with `WAIT=3.2`, which is expected to fail.
