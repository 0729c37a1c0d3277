# A page whose storage was nearly full was handed a message twice

Status: mended

**Found by** a tester.

**How it showed.** Twice in 150 calls, a reload repeated the last message.

**Cause.** The state fitted before the message was handed over, and not with its cursor.

**Fix.** A page first saves 48 spare characters, and gives them up for the cursor.

**Cost.** One more write to the storage for each message.

**Test.** "a storage that is nearly full…" in `clients/js/test/joining.test.mjs`.
