# A setting that was taken off its line beat `--lanes` and `--relay-mbps`

Status: mended

**Found by** a tester.

**How it showed.** `lanes=4 mbps=50` was put on a line, and taken off again. `meshline fleet --lanes 2 --relay-mbps 500` left it in the draft, and publishing that took the relay's trunks down. A rate that was moved from a line to `--relay-mbps` was lost for that relay when the directory was fetched.

**Cause.** [A fix](bug-a-setting-taken-off-its-line-came-back.md) forgot the setting first, and an option that repeats the fleet's default then counted as nothing new.

**Fix.** It is forgotten only if the run's options don't give it.

**Tests.** `a_setting_that_is_taken_off_its_line_gives_way_to_the_options`; the cases `undoing.py usual-options` and `line-to-option`.
