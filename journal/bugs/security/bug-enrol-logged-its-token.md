# `enrol` prints its token into the system's log

Status: open.

**Found by** a tester of a coturn app's move, by the manual, in 0.3.0. [The report](../../experiments/moving-a-coturn-app-by-the-manual.md) has the method.

**Trigger.** `enrol --token-file`, which the manual says to start at boot.

**Seen.** It prints the token, so that goes to the system's journal, and the URL `http://0.0.0.0:9401` (`cli/src/enrol.rs:37`).

**Tests.** Among [the findings' cases](../../../tests/outside/findings/README.md): `by-hand/words.py enrol-token`.
