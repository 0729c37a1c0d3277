# A ChannelBind in the middle of an admitted call ends it on a full link

Status: mended.

**Found by** a tester of the fixes to the TURN server, on real processes. It came with `9861c694`.

**How it showed.** Two clients without ICE, whose names had `v1000`, sent only audio by Send indications. After 18 s other calls filled the link, and one of the two bound a channel.
It got 508, and the audio stopped for 5.02 s in both runs. With 0.3.0 it got success, and the longest gap was 0.06 s. With no ChannelBind that was 0.03 s.

**Cause.** For a new channel, `Pair::expect` asks for the video in the name whenever the call has less. That is meant for a call that an invitation has just opened, but it also fits one whose video has been released.
`on_status` then takes the refusal of video for a refusal of the call.

**The tester proposed:** Ask so only if the pair's own client has sent no data.

**Fix.** A ChannelBind asks for the name's video only if its client has not used the call, and that is under ten seconds old. The first test alone would have missed a party that only listens. The second [was later replaced](bug-a-listeners-channelbind-ends-a-young-call.md).

**Tests.** `a_channel_that_is_bound_late_ends_no_call`. Among the findings' cases: `mended_turn/room.py late-bind`.
