# A page's later loads did not know how its call had ended

Status: mended

**Found by** a tester, who saw the first, and had the others from the code.

| how it showed | cause | fix |
|---|---|---|
| With one file, a new tab rang for a party that had hung up | only the first tab's storage had the goodbye | the file's summary has the `ending` too. A page waits up to 2 s for that write, so a file that is down then still lacks it |
| Storage of `072be367` ended every later tab as `lost` | that version said goodbye for a lost call, and the reason was copied to the record | such a goodbye counts as `hung-up` |
| After its call was lost, a page with an expired token could load again and store messages | a call that was once admitted needed no edge's word | after `lost` a load begins outside, as a first one does |

**What was tried first.** Every load with an expired token began outside. A reload in a long call would then be refused if two edges that did not know of the call answered first, so that was taken out.

**Tests.** "with one file, new tabs know…", "a goodbye that an earlier version said…" and "a page that has lost its call is reloaded…" in `clients/js/test/joining.test.mjs`.
