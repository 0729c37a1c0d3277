# An incarnation that missed the answer to its first write took the call back

Status: mended

**Found by** a tester.

**How it showed.** A tester cut a party off as it joined, and joined elsewhere. When the first returned, it superseded the second, and got `StaleState`.

**Cause.** A record that named its mark as replaced was taken for proof of an old state file.

**Fix.** Only a later incarnation can know that mark, so it ends as `superseded`.

**Test.** `an_incarnation_that_missed_the_answer_…` (the caller's stories).
