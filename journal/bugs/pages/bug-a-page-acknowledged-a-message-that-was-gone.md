# A page was told `acked` for a message that was on no disk

Status: mended

**Found by** a tester.

**How it showed.** A tester emptied the stores between a message's fence and the summary after it. The page got the error, and then `acked`. The message never came.

**Cause.** The page dropped the message at its fence. After a loss it stopped waiting for the summary, and told the app of all that it had dropped.

**Fix.** A message stays in the storage, and on the direct way, until a store that still vouches has taken that summary. The app is told in the same step. Records now say which messages had a receipt, and only that counts after a loss.

**Tests.** "whenever a cell loses a message…" in `clients/js/test/doubt.test.mjs`, and `histories.test.mjs`.
