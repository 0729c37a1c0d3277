# The check for rotated secrets can refuse right ones, and slows joins

Status: mended

**Found by** a tester.

**How it showed.**

1. A new fleet was prepared for hosts on which an old one still ran. Adding a line was refused, with the advice to get the running relays' `admin.key`.
2. During an upgrade, the one upgraded relay had missed a rotation, and the secret that the other three had was refused.
3. With one voter paused, 19 of 100 hosts that joined at once gave up after 300 s. Two of those were listed all the same.

**Cause.** [The check](bug-a-join-gave-out-rotated-secrets.md) believes whatever answers at a listed URL, hears only relays of this version, and waits 2 s for a silent one at every join.

**Fix.** None has been tried. It could count only relays whose directory this publisher signed, name those that lack the secret, and stop once most have agreed. Until then: stop the old fleet, give the relay the secret, or let the hosts join in smaller batches.

**Tests.** Expected to fail: the cases `undoing.py second-fleet`, `one-upgraded` and `many-joins`.

**Since `61ee3f41`.** [The check goes by votes](../../decisions/operations/an-old-folder-is-not-trusted.md#secrets), and asks nobody else. `second-fleet` passes. `one-upgraded` was deleted: nothing is recorded until most voters name their secrets. `many-joins` listed all 100 hosts in 180 s. Each join still waits a second for the silent voter, so about 160 at once would time out.
