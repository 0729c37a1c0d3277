# A TURN client stays silent after its downlink's queue has drained

Status: mended

**Found by** a tester.

**How it showed.** After a queue of 500 ms, both directions stayed silent for up to 1.3 s.

**Cause.** `LastMile::on_packet` (`turn/src/overlay/last_mile.rs`) challenges only every 2 s, though `excess` is dropping everything.

**Fix.** A client is challenged every 80 ms while its latest echo is 40 ms slower than its quickest.

**Cost.** That goes on for the rest of the call if its last mile stays so much slower.

**Tests.** `a_client_of_ice_is_heard_soon_after_a_queue_on_its_downlink_has_drained` (TURN stories). Among [the findings' cases](../../../tests/outside/findings/README.md): `stock/turn.py after-queue`.
