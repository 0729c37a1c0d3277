# A ringing tab that crashed after its token's expiry was refused

Status: mended

**Found by** reading [the fix for a reload](bug-an-expired-token-ended-a-pages-call.md).

**How it showed.** A page rang beyond its token's expiry, and crashed. Its next load was refused as `expired`.

**Cause.** It saved its proof of joining only at `pagehide`.

**Fix.** It saves that every 5 s. A load within a minute uses it, if the Web Lock shows that no tab of this browser is in the call.

**Cost.** A write to the storage every 5 s. Such a load, or a second tab with that storage, dials up to 40 ms later. A frame without Web Locks still needs a new token.

**Test.** "a page that crashes as it rings…" in `clients/js/test/joining.test.mjs`.
