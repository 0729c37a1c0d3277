# Media that keeps to the documents is over its reservation

Status: partly mended

**Found by** a tester.

**How it showed.** Ten calls of G.711 on a link of 1 Mbit/s lost 3.7 to 7.2%. Video at just its rate, in packets of 1,400 bytes, lost 2.8% in an empty fleet.

**Cause.** `wire/src/video.rs` reserves 40 kbit/s of audio, and one header for 1,200 bytes of video. `Allowance::classify` charges the real headers, and a packet of over 1,232 bytes has two.

**Fix.** The library measures what the app's packets and audio cost on the wire (`caller/src/wire_cost.rs`). If an app that follows its rate is over its reservation, the rate event falls to the video that fits.

**Tried for audio.** Reserving 29 kbit/s more for each party without video ends the loss for G.711. But that link then admits 7 calls where 10 fit, whatever their codec, and a codec above 64 kbit/s would still lose. Four pinned worlds also failed, which was not traced. So it was undone.

**Fix for audio.** A call without video has nothing to give up. So its edge measures the excess, and claims up to 90 kbit/s more on its primary path, which new calls then leave free (`edge/rich_audio.rs`). That link now admits 8 calls of G.711 if they come 7 s apart, and still 10 that keep to 40 kbit/s.

**Still to try.** The excess shows only after some seconds of speech, so calls that come together, or muted, still overfill a link. Nor does a backup have room for it. To know a codec in advance, a token must name its audio rate, and every ledger must count that beside the video.

**Tests.** `an_app_whose_packets_cost_more_headers_is_told_the_rate_at_which_they_fit` (caller), `new_calls_leave_room_for_audio_that_is_over_its_reservation` (relay stories), and `media/does_not_fit.py video`. Expected to fail: `known_issue_calls_that_are_muted_are_admitted_before_their_codec_is_known`, and among [the findings' cases](../../../tests/outside/findings/README.md): `media/does_not_fit.py audio`.
