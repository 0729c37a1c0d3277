# A werift call by TURN ends ten minutes after it began, if its address has moved

Status: mended.

**Found by** a tester of floating addresses and TURN's calls on the overlay, in 0.3.0. [The report](../../experiments/floating-addresses-tried-from-outside.md) has the method.

**Promise.** "an unchanged client on UDP outlives its relay" (floating-addresses.md). "werift no longer stalls at a new nonce" (CHANGELOG).

**Trigger.** Any move in the 500 s before werift's Refresh: an upgrade, a crash, or a stall of 40 ms. Unchanged werift, with a call that rang for 3 s.

**Seen.** `werift.py upgrade` (**11 minutes**): silent for good at 602 and 606 s, 2 of 2, with `turn_malformed_total` 1 and the allocation gone. With no move it lived.
`tests/stacks/floating --short --calls werift/turn,pion/turn --faults kill,none@650` says `DEAD` for werift, and pion lives. One more run of that rig lived, probably since its ChannelBind came before its Refresh.

**Cause.** `Authenticator::admit` answers 438 to a former holder's nonce for all but an Allocate. werift's next request is its Refresh, which it can't repeat, as the comment at `SOONER` says. It tries again 500 s later, and the allocation expires first.

**The tester proposed:** Take a former holder's nonce for a Refresh too, and leave the timing to permissions and channels. `time_last_mile` can give a Refresh 438 as well.

**Fix.** A former holder's nonce is good for a Refresh. Only a permission or a channel is asked for again, and werift survives that.
A client of ICE that has gone unheard is no longer given 438 for a Refresh either, since its checks can time it.

**Tests.** `the_heir_takes_the_former_holders_nonce_for_a_refresh`, `a_client_of_ice_is_not_asked_to_repeat_a_refresh`. Among [the findings' cases](../../../tests/outside/findings/README.md): `floating/werift.py upgrade`.
