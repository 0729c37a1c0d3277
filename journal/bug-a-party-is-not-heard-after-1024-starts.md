# A party that has been started 1,024 times in a call is never heard again

Status: open

**Found by** a tester.

**How it showed.** In a crash loop it was admitted, nothing was heard either way, and the other party ended `lost`.

**Cause.** `Seal::open` (`caller/src/seal.rs`) refuses any new salt beyond `MOST_INCARNATIONS`.

**Still to try.** This is untried. Forget all but the salts of the oldest incarnations, and refuse just those.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `media/many_restarts.py`.
