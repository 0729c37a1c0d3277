# On a full link a new TURN call takes the reservation of an admitted one, which goes silent

Status: mended.

**Found by** a tester of floating addresses and TURN's calls on the overlay, in 0.3.0. [The report](../../experiments/floating-addresses-tried-from-outside.md) has the method.

**Promise.** "When capacity is short, new calls are refused instead of degrading calls already admitted." "A TURN credential ... takes nothing from admitted ones" (SECURITY.md). Audio is released only "after 60 s" without use (turn.md).

**Trigger.** Several calls without ICE between the same two user names, as between two gateways, whose parties send nothing while they don't speak. The link is full, and another call is placed. No fault, and no floating address.

**Seen.** `same_users.py pauses`: the link was full at 10 calls. All 8 further calls were admitted, and the link was booked to 107%. From 10 to 26 s later, 8 of the 10 old calls were losing audio: most got half in one direction or both, and four parties nothing. 2 runs of 2.
If the new calls are of other users, all are refused and the old ones get 100%. **0.2.1 refuses all 8, and the old calls get 100%.**

**Cause.** `Claim::fits` (`turn/src/overlay/takeover.rs`), its last arm. A ChannelBind with no evidence fits any call of the same users in which the mover has been quiet for 450 ms and the other has not. That describes anyone who listens.
The old call yields, ends after 1 s of silence (`ABANDONED`), and must ask again on a full link.

**The tester proposed:** Silence is no evidence that a call has been left. Without a session or a stream, take over only a call whose allocation has been released. `None if is_ice`, for data channels, has the same weakness.

**Fix.** A ChannelBind makes no claim, and one from a relay of 0.3.0 fits nothing. A client without ICE that has released its allocation needs none, since its call ends at once.

The same mistake was in `None if is_ice`. A refused connection sends its last flight again 5 s later, on a fresh call, and that passed for a connection that was up. Now any pair that begins with a handshake is a new connection.
Two connections of the same users that both have only a data channel still can't be told apart when one of them restarts ICE.

**Cost.** A client without ICE that changes network on a full link, and can't release its old allocation, is refused, as in 0.2.1.

**Tests.** `a_client_without_ice_takes_no_place_from_a_call_whose_party_listens_but_gets_one_that_was_released`, `a_handshake_takes_no_place_from_a_silent_data_channel`. Among [the findings' cases](../../../tests/outside/findings/README.md): `floating/same_users.py pauses`.
