# Calls with `video_kbps` and no ICE are admitted without their video in one direction

Status: mended.

**Found by** a tester of floating addresses and TURN's calls on the overlay, in 0.3.0. [The report](../../experiments/floating-addresses-tried-from-outside.md) has the method.

**Promise.** "Calls are admitted with this much video, or refused" (turn.md). "new calls are refused instead of degrading calls already admitted". [the known lack of video](../../experiments/open-finds-without-an-entry.md) is of names without video. These have it.

**Trigger.** Clients without ICE, both with `v400`, fill a link. Calls are placed from both sites. No floating address, and no fault.

**Seen.** `video_terms.py plain`: 16 calls were admitted where 9 fit, and all 16 got no video at all in one direction. With ICE, or if all calls are placed from one site: 9 admitted, none without video.

**Cause.** The second party's call is opened by the invitation, with no video (`Pair::on_letter` passes no quota, `overlay/pair/far_end.rs`). Its own ChannelBind finds the call open, so `want` does nothing, and the answer is success.

**The tester proposed:** Ask for the name's video when the second client binds, and answer that ChannelBind by the result. A call that a hello opens is the same.

**Fix.** As proposed: a new channel on a call that the peer has opened asks for the name's video, and gets 508 if that is refused. In the case 9 calls are now admitted, each with both directions.
Asking on the invitation would be simpler, but any user could then reserve another's video.

A ChannelBind was also granted after 1.5 s while admission had yet to decide, and the call could then be silent. It now waits for the verdict, once the far server has joined the call.

**Tests.** `a_call_without_ice_is_admitted_with_the_video_of_both_names_or_refused`, `a_channel_is_not_granted_while_its_call_may_yet_be_refused`. Among [the findings' cases](../../../tests/outside/findings/README.md): `floating/video_terms.py plain`.
