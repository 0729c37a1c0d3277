# With all of a cell's proxies down, nothing pages

Status: mended

**Found by** a tester.

**How it showed.** There were only warnings for relays and links. With the stores down instead, `MeshlineMailboxFailing` pages.

**Cause.** Only proxies count failures of the mailbox.

**Fix.** Every relay exports `meshline_mailbox_proxy` for every cell: 1 if it is a proxy of it, and ready. `MeshlineMailboxUnreachable` pages when none is. Unlike a count of unanswered requests, that needs no call to fail first.

**Tests.** `every_panel_has_data_and_every_alert_can_be_evaluated` (fleet), and the case `operations/no_alert_for_the_mailbox.py proxies`.
