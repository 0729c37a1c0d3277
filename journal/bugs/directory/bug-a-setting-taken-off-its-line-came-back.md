# A setting that was taken off its line was made again

Status: mended

**Found by** a tester.

**How it showed.** `lanes=4` was put on a line by mistake, and taken off before it was published. `meshline fleet` made the change again in a fetched directory. With `mbps=` it went on refusing a conflict that the line no longer had.

**Cause.** Any unpublished setting was taken for one that `--lanes` or `--relay-mbps` had given.

**Fix.** `hosts.applied` notes whether the line itself said it. If so, it is forgotten when the line and the options are silent.

**Tests.** `a_setting_that_is_taken_off_its_line_is_not_made_again`; the cases `ops.py taken-off` and `stuck-conflict`.
