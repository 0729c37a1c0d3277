# `check` passed a run that lacked a machine's folder

Status: mended

**Found by** a tester, on real processes.

**How it showed.** Two hosts each played whole calls, and one host's had a gap of 3 s. Given only the other's folder, `check` passed.

**Cause.** The judge missed only calls of which it had one party.

**Fix.** Each folder says how many parties were played there, and how many the scenario has. A run is invalid unless they add up. Folders of earlier versions don't say.

**Test.** `a_run_that_lacks_a_machines_folder_is_invalid`.
