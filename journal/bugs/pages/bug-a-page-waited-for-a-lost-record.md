# A page's messages waited for ever after its cell was in doubt

Status: mended

**Found by** a tester.

**How it showed.** Testers reloaded a page, and emptied its cell, or cut its power in the middle of a long message. Audio flowed, and no later message came.

**Cause.** A direct message waits for a record of its sender's log. That record was gone, or was a middle piece that nothing would follow.

**Fix.** The receiver stops waiting once a store in doubt has shown that the log has no more, and all that it had is handed over. No timer is involved. Relays now pass on the next number that the ledger has, since a page could not tell a lost answer from a lost record.

**Tests.** "a message does not wait for a record…", "nor for the rest of a message…" and "but it does wait…" in `clients/js/test/doubt.test.mjs`.
