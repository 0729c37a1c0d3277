# A TURN client stays silent after its downlink's queue has drained

Status: open

**Found by** a tester.

**How it showed.** After a queue of 500 ms, both directions stayed silent for up to 1.3 s.

**Cause.** `LastMile::on_packet` (`turn/src/overlay/last_mile.rs`) challenges only every 2 s, though `excess` is dropping everything.

**Still to try.** This is untried. Make `is_urgent` true while `excess()` is notable.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `stock/turn.py after-queue`.
