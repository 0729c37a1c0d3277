# A stored promise and patch outlived a serial that was too high

Status: mended

**Found by** a tester.

**How it showed.** A fleet of 0.2.0 at serial 10¹⁹ was given a file from `--sign-only`, with the same key. `deny` then failed, and a directory of over 64 KB had its old serial again.

**Cause.** Neither `directory.toml.promise` nor `directory.toml.patch` was held to the ceiling.

**Fix.** A relay ignores both above the ceiling, once its directory is under it. Beside a directory that is itself above, they are still read, so that neither an upgrade nor a wrong clock drops a confirmed denial.

**What it leaves.** A relay still learns such a promise from a neighbour that runs 0.2.0 and has kept it. Delete both files at any relay that is to start as 0.2.0 again.

**Tests.** `a_promise_and_a_patch_above_the_ceiling_do_not_outlive_their_directory` (fleet), and the case `upgrades/last_serial.py high-serial`.
