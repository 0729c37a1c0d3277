# After its store had gone back, a page left repeats unmarked, and took messages after it had settled

Status: mended, but for a call of which every record is gone

**Found by** the random histories of `clients/js/test/tabs.test.mjs`, and by comparing pages with the library.

**How it showed.** One file went back to a backup. A new tab was handed a message again without `mayBeRepeat`, and a page that had ended settled took a new message after a reload.
With a cell in doubt, only the first window of many repeats was marked.

**Cause.** Only the mailbox's record told a load of earlier ones.

**Fix.** The other page's word counts too, and the storage remembers that it has settled. With a cell in doubt, every message is marked that an earlier tab may have had.

**Cost.** More marks after a loss.

One file [may not say](../mailbox/bug-a-restored-file-said-nothing.md) that it has gone back. But it holds no messages, so only the sender can have given one to another tab. With one file, a page now marks each that the sender says it may have, and each of a load that it never met.
A tester found that this marked all messages of a sender that was reloaded as it rang. A sender now says if its earlier loads were unloaded before they had met anyone. After a crash it can't know, and the marks stay.

**What is left.** If the file goes back and both parties return without their storage, nothing knows of the call's end, and it begins anew.

**Tests.** "a new tab learns of the earlier one…" in `lease.test.mjs`, "a new tab is warned of each repeat…" in `doubt.test.mjs`, and "a page that has ended settled takes no message…" in `joining.test.mjs`, all in `clients/js/test`.
For one file that says nothing, "a repeat has its mark though…" in `lease.test.mjs`.

**Closed** as a true limit: [every copy is gone](../../decisions/testing/twelve-limits.md#every-copy-is-gone).
