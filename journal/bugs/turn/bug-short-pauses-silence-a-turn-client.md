# Short pauses silence a TURN client without ICE

Status: partly mended. It keeps its allocation, and is [heard again after its next request](bug-a-congested-uplink-ended-a-turn-call.md). Until then no fix is possible that delivers nothing late.

**Found by** a tester.

**How it showed.** After eight pauses of 80 ms, none of its next 1,500 packets came. After pauses of 200 ms all did.

**Cause.** `Audio::on_packet` (`turn/src/overlay/uplink.rs`) adds each such pause to `standing`, which falls by only 1 ms a second.

**Why no fix is possible.** Another client keeps its timestamps running, as RFC 3550 demands, and its uplink grows 80 ms slower eight times. It sends the same bytes at the same times, and its packets are 640 ms old. To forgive the one is to deliver the other's late.
Error 438 would time the uplink, but only in answer to a request, and those can be minutes apart. A client that does ICE is challenged, and is not silenced.
To end its allocation [was tried](bug-a-congested-uplink-ended-a-turn-call.md), and on UDP told it nothing sooner. A short lifetime can't be given from the start, when no client has shown ICE yet, since [that ends Firefox's calls](bug-a-short-lifetime-ended-a-firefox-call.md).

**Test.** Expected to fail, among [the findings' cases](../../../tests/outside/findings/README.md): `stock/turn.py short-pauses`.
