# A TURN secret of any text stopped every join

Status: mended

**Found by** a tester.

**How it showed.** A tester put 64 hexadecimal digits in `fleet/turn.secret`, as the documents allow. `join` said that it was not a key.

**Cause.** It was read as one of Meshline's keys.

**Fix.** Its text is copied.

**Tests.** In `cli/tests/fleet/hosts.rs`: `a_new_relay_gets_a_turn_secret_of_any_text`.
