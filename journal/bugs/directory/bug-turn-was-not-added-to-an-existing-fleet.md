# `fleet --turn` does nothing to an existing fleet, and says nothing

Status: mended.

**Found by** a tester of a coturn app's move, by the manual, in 0.3.0. [The report](../../experiments/moving-a-coturn-app-by-the-manual.md) has the method.

**Trigger.** `deploy.md`, and then `turn.md`'s `meshline fleet hosts --turn --unsigned-names`.

**Seen.** Exit 0, writes `turn.secret`, and no relay gets TURN. It prints no warning, and `turn.md` has no steps for an existing fleet.

**Cause.** These options are for new relays only, and nothing but `--help` said so.

**Fix.** The command says that the option does not change the relays that were there, and what to do for those. So it does for `--unsigned-names`, `--open-admin` and `--state`. `turn.md` has the table to add.
It still edits no existing `relay.toml`: that file is on the host, and a copy under `fleet/` may be old or gone. A host of `relay --join` gets the table at its next start.

**Tests.** `an_option_that_reaches_only_new_relays_says_so_…` (fleet). Among [the findings' cases](../../../tests/outside/findings/README.md): `by-hand/words.py turn-later`.
