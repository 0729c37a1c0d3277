# `enrol` prints its token into the system's log

Status: mended.

**Found by** a tester of a coturn app's move, by the manual, in 0.3.0. [The report](../../experiments/moving-a-coturn-app-by-the-manual.md) has the method.

**Trigger.** `enrol --token-file`, which the manual says to start at boot.

**Seen.** It prints the token, so that goes to the system's journal, and the URL `http://0.0.0.0:9401` (`cli/src/enrol.rs:37`).

**Fix.** With `--token-file` it prints that option, and not the token. For a wildcard it prints the machine's address towards the fleet's first relay.

**Cost.** A script that read the token from that line must read the file that it gave.

**Tests.** `a_host_that_the_operator_has_removed_stays_out_…` (fleet) checks the line. Among [the findings' cases](../../../tests/outside/findings/README.md): `by-hand/words.py enrol-token`.
