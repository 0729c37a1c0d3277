# A listener's ChannelBind ends an admitted call that is under ten seconds old

Status: mended.

**Found by** a tester of the last fixes to the TURN server, on real processes. It is what `4236b511` left of [an earlier bug](bug-a-late-channelbind-ended-an-admitted-call.md), and 0.3.0 does not have it.

**How it showed.** A link had room for audio only. A client without ICE, whose name stated no video, talked by Send indications and was admitted. The other party, with `v1000`, listened for 4 s and then bound a channel.
It got 508, and the audio stopped for 5.02 and 5.04 s in two runs. The longest gap was 0.03 s with 0.3.0, with no ChannelBind, and if the second party had talked too.

**Cause.** `Pair::expect` takes a call for one that has just opened if it is under ten seconds old and this client has sent nothing. `on_status` then takes the refusal of its video for a refusal of the call.

**Fix.** A ChannelBind asks for the name's video only while neither party has sent data. That replaces the ten seconds. The case's gap is now 0.02 s.

**Cost.** If the caller talks before the other party binds, a link with room only for audio gives that party audio, and no 508. So it did in 0.3.0.

**Tests.** `a_listener_that_binds_a_channel_in_a_young_call_goes_on_hearing`. Among the findings' cases: `last_fixes/turn.py young-bind`.
