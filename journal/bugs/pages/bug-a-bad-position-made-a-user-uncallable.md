# In the calling example, a bad position made a user uncallable

Status: mended

**How it showed.** After one visit with `at=london`, every call to that user failed, even once the tab had closed. No release had the fault.

**Cause.** The backend stored NaN as the position, which the minting service refuses.

**Fix.** It stores only positions on earth. A party without one is taken to be near the other.

**Test.** `clients/js/test/calling-backend.test.mjs`.
