# `publish` counted the old hosts of relays that it moved

Status: mended

**Found by** a tester.

**How it showed.** Two of three relays were given hosts that did not run yet. `publish` confirmed that, and then no relay was ready, and a call fell silent.

**Cause.** A fix for `deny` asked a relay at its published address if the operator's file had moved it. It did so for every command, so the old hosts voted for the new ones.

**Fix.** Only an amendment does that, since it moves no relay.

**What is left.** A tester found that a move is told only by the `admin` URL. If just the `address` of most voters is edited before the new ones work, it is confirmed, and no relay is ready (`undoing.py move-by-address`). `publish` could refuse new addresses for half of the voters, which was not tried.

**Tests.** `a_denial_reaches_relays_that_the_operators_file_has_yet_to_move`, and `upkeep/publish_moves_most_voters.py`.

**Mended later.** `publish` refuses new addresses for half of the running voters, if they are two or more (`publish/guards.rs`).
