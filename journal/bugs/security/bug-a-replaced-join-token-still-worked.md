# A join token that had been replaced still let a host join

Status: mended

**Found by** a tester.

**How it showed.** Ten seconds after the file of `enrol --token-file` was replaced, the old token got the fleet secret, and the new one was refused.

**Cause.** The file was read once, at the start.

**Fix.** It is read for each join. While it can't be read, nobody joins, and the registrar logs that.

**Tests.** `a_token_that_has_been_replaced_or_deleted_lets_nobody_join` (fleet). The case is `directory/join_token.py`.
