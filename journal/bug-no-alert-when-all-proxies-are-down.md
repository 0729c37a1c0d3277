# With all of a cell's proxies down, nothing pages

Status: open

**Found by** a tester.

**How it showed.** There were only warnings for relays and links. With the stores down instead, `MeshlineMailboxFailing` pages.

**Cause.** Only proxies count failures of the mailbox.

**Still to try.** This is untried. Have edges count the requests that no proxy answers.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `operations/no_alert_for_the_mailbox.py proxies`.
