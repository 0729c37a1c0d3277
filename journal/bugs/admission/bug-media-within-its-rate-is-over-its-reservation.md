# Media that keeps to the documents is over its reservation

Status: partly mended

**Found by** a tester.

**How it showed.** Ten calls of G.711 on a link of 1 Mbit/s lost 3.7 to 7.2%. Video at just its rate, in packets of 1,400 bytes, lost 2.8% in an empty fleet.

**Cause.** `wire/src/video.rs` reserves 40 kbit/s of audio, and one header for 1,200 bytes of video. `Allowance::classify` charges the real headers, and a packet of over 1,232 bytes has two.

**Fix.** The library measures what the app's packets and audio cost on the wire (`caller/src/wire_cost.rs`). If an app that follows its rate is over its reservation, the rate event falls to the video that fits.

**Tried for audio.** Reserving 29 kbit/s more for each party without video ends the loss for G.711. But that link then admits 7 calls where 10 fit, whatever their codec, and a codec above 64 kbit/s would still lose. Four pinned worlds also failed, which was not traced. So it was undone.

**Fix for audio.** A call without video has nothing to give up. So its edge measures the excess, and claims up to 90 kbit/s more on its primary path, which new calls then leave free (`edge/rich_audio.rs`). That link now admits 8 calls of G.711 if they come 7 s apart, and still 10 that keep to 40 kbit/s.

**Calls that have not been heard.** The excess shows only after some seconds of speech. Until then a leg now claims the median excess of the last 15 that its lane has heard. So once an edge has carried G.711, that link admits 8 muted calls, and 10 again once it has heard lighter audio. A user who makes most of an edge's calls can so raise the claims of calls that are young or muted, to twice their reservation at most.

**What is left.** Calls that come within a second still overfill a link, and so do the library's before their edge has heard any. Nor does a backup have room for the excess.
No relay can mend the case of the first calls, if they are muted. Until they speak, ten of G.711 send the same bytes as ten that fit, so it must admit both sets or refuse calls that fit. A token would have to name its audio rate. Meanwhile an app can reserve the least video for such audio.

**Firefox by TURN fared worse.** Its audio had packets of 158 bytes, which is 63 kbit/s, with no setting changed. A link of 0.5 Mbit/s admitted four such calls that came a second apart. Each lost packets, and three of the eight directions were silent for 7 to 13 s, while `connectionState` stayed `connected`.
With 5 s between calls it admitted three, and one direction was silent for all of the 15 s that were watched. `6a4c57e6` was silent for over 7 s in five directions of eight, with calls a second apart. On a link of 100 Mbit/s five calls lost nothing, so the host was not the cause.
Two more runs had silences of 18 s. The sender's server counted those packets as `unadmitted`, and the count of refused TURN calls rose to 25 while the edges refused only one call. So the audio was taken for video, which the full link refuses.

**Why.** A capture showed that Firefox estimates bandwidth for audio too, and probes with up to 15 packets of padding in the audio's own stream. They repeat the last timestamp, and each wore down the classifier's sign of an audio clock. Without that sign 160 kbit/s is video, for 15 s.
A free link grants that video, and so hid it. Such padding now says nothing about the clock. ICE has the same classifier.

**Stock clients' first second.** The excess was known only once the policer's burst was used up and two samples agreed, after 3 s or more. A leg of ICE or TURN now also claims what its first ten packets and more have cost, reports included, until it has been heard.
Packets that waited for admission come in a burst, so each counts for at least 20 ms. Reserving the excess as video was not built: a video rate changes the route, the shedding and the record, and a token may allow none.

| five Firefox calls, a second apart, on 0.5 Mbit/s; one run each on a busy machine | admitted | packets lost in each direction, of about 750 | longest gap |
|---|---|---|---|
| before | 4 | 23 to 239 | 0.7 s, and 7 to 18 s in the runs above |
| with both changes | 3 | none in five, and 12 in one | 72 ms, which is the page's polling |

**Tests.** `an_app_whose_packets_cost_more_headers_is_told_the_rate_at_which_they_fit` (caller), `new_calls_leave_room_for_audio_that_is_over_its_reservation` and `muted_calls_are_taken_to_have_the_codec_of_those_that_were_heard` (relay stories), `new_calls_leave_room_for_rich_audio_from_its_first_second` (TURN stories), `audio_stays_audio_through_the_probes_in_its_stream` (rtp), and `media/does_not_fit.py video`. Expected to fail: `known_issue_calls_that_are_muted_are_admitted_before_their_codec_is_known`, and among [the findings' cases](../../../tests/outside/findings/README.md): `media/does_not_fit.py audio`.
