# A ballot above the ceiling stopped later denials

Status: mended

**Found by** a tester.

**How it showed.** Relays of 0.2.0 held a thief's serial 2⁶⁴ − 1. The operator tried `publish --serial 10` with a new key, which failed. After `--sign-only` and an upgrade, every `deny` failed.

**Cause.** Only `--after-theft` kept a proposal under the ceiling. Without it the new key signed a ballot for the last serial, and the voters stored that if its digest was the greater.

**Fix.** A command refuses to propose any serial above the ceiling, and names `--sign-only`.

**What it cost.** After a thief has reached the ceiling, a command is refused on a machine whose clock is behind the time of the theft.

**Tests.** `a_fleet_comes_back_from_a_thiefs_last_serial` (fleet), and the case `upgrades/last_serial.py theft`.
