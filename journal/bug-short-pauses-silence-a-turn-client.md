# Short pauses silence a TURN client without ICE

Status: open

**Found by** a tester.

**How it showed.** After eight pauses of 80 ms, none of its next 1,500 packets came. After pauses of 200 ms all did.

**Cause.** `Audio::on_packet` (`turn/src/overlay/uplink.rs`) adds each such pause to `standing`, which falls by only 1 ms a second.

**Still to try.** This is untried. Forgive a wait that comes in one step and does not drain, or test a standing wait with error 438.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `stock/turn.py short-pauses`.
