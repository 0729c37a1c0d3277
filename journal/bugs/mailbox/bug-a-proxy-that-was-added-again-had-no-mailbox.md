# A relay that was added again was a proxy without a mailbox

Status: mended

**Found by** a tester.

**How it showed.** A tester added two relays, fetched a colleague's directory, and ran `meshline fleet` again with a cell's lines. They became its only proxies, and no message was acknowledged.

**Cause.** A relay that is added again keeps its folder, which was written before it had that cell. Keeping the folder was itself a recent fix.

**Fix.** Such a folder gets the mailboxes that its relay needs now, and the command says to copy it again. Its key and its other settings stay.

**Tests.** In `cli/tests/fleet/hosts.rs`: `a_relay_that_is_added_again_gets_the_mailboxes_that_it_needs_now`.
