# Upgrading relays under a ringing call spoils its name

Status: open

**Found by** a tester.

**How it showed.** A rang at relays of `857a11e`, which were restarted. It was refused as `expired`, and recorded that as its goodbye.

**Cause.** In `advance_live`, `was_let_in` sends `Expired` to `close_refused`.

**Still to try.** This is untried. `expired` is never a goodbye: use `wind_down`.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `endings/expired.py upgrade`.
