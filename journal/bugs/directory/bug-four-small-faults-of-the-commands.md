# Four small faults of the commands

Status: mended

**Found by** a tester.

**How it showed.**

1. Without `--open-admin`, `publish --wait --to TUNNEL` was confirmed, and exited with 2.
2. `--check` passed a configuration whose own ports clashed.
3. The dashboard showed no problem at a relay that could not store the directory.
4. A first `meshline fleet` that was killed could leave a directory without a head, which `publish` then refused.

**Cause.** The wait knew only the listed URLs. Nothing compared the ports. The dashboard read only the problem of a reload. The first directory was written, and then signed.

**Fix.** The wait also asks at the `--to` URLs, and counts the other relays as silent. The ports are compared, by the code that a start runs. The dashboard shows the directory's problem too. The first directory is written with its head.

**Tests.** `a_directory_is_waited_for_through_a_tunnel` and `each_mistake_is_named_with_its_line`; the cases `ops.py wait-by-tunnel`, `check`, `dashboard` and `first-run-killed`.
