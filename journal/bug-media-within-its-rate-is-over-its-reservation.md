# Media that keeps to the documents is over its reservation

Status: open

**Found by** a tester.

**How it showed.** Ten calls of G.711 on a link of 1 Mbit/s lost 3.7 to 7.2%. Video at just its rate, in packets of 1,400 bytes, lost 2.8% in an empty fleet.

**Cause.** `wire/src/video.rs` reserves 40 kbit/s of audio, and one header for 1,200 bytes of video. `Allowance::classify` charges the real headers, and a packet of over 1,232 bytes has two.

**Still to try.** This is untried. Let a token name its audio rate. Police video by its payload, or lower the rate event by the headers that the app's packets really cost.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `media/does_not_fit.py audio` and `media/does_not_fit.py video`.
