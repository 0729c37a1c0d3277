# `fleet --turn` does nothing to an existing fleet, and says nothing

Status: open.

**Found by** a tester of a coturn app's move, by the manual, in 0.3.0. [The report](../../experiments/moving-a-coturn-app-by-the-manual.md) has the method.

**Trigger.** `deploy.md`, and then `turn.md`'s `meshline fleet hosts --turn --unsigned-names`.

**Seen.** Exit 0, writes `turn.secret`, and no relay gets TURN. It prints no warning, and `turn.md` has no steps for an existing fleet.

**Tests.** Among [the findings' cases](../../../tests/outside/findings/README.md): `by-hand/words.py turn-later`.
