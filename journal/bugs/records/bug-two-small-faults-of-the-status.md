# Two small faults of `status`

Status: mended

**Found by** a tester.

**How it showed.** `status SITE` did not know a site that a colleague had added, though plain `status` showed it. After a drafted cell was dropped by hand, `status` said that its stores did not serve.

**Cause.** A site's name is looked up before any relay is asked. The cell's would-be proxies keep their `[[mailbox]]`.

**Fix.** None has been tried. Fetch the directory, or take that section out of their configurations.

**Tests.** Expected to fail: the cases `undoing.py new-site-status` and `drop-cell`.

**Since `61ee3f41`.** Commands take the fleet's directory before they look a site up, and `status` leaves out the stores of a cell that it does not list. Both cases pass.
