# A silent G.711 sender made its call unusable in the record

Status: mended

**Found by** a tester.

**How it showed.** A WebRTC party sent G.711 with silence suppression, and paused for a second. Its last mile was blamed.

**Cause.** The meter took all audio's clock for 48 kHz, so five sixths of a pause were a gap.

**Fix.** The telephone's payload types count at 8 kHz, as they do for a packet's age.

**Tests.** `a_telephone_that_is_silent_leaves_no_gap`. Among [the findings' cases](../../../tests/outside/findings/README.md): `operations/stock_records.py g711`.
