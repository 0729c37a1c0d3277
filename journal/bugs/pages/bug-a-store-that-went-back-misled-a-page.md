# After its store had gone back, a page left repeats unmarked, and took messages after it had settled

Status: partly mended

**Found by** the random histories of `clients/js/test/tabs.test.mjs`, and by comparing pages with the library.

**How it showed.** One file went back to a backup. A new tab was handed a message again without `mayBeRepeat`, and a page that had ended settled took a new message after a reload.
With a cell in doubt, only the first window of many repeats was marked.

**Cause.** Only the mailbox's record told a load of earlier ones.

**Fix.** The other page's word counts too, and the storage remembers that it has settled. With a cell in doubt, every message is marked that an earlier tab may have had.

**Cost.** More marks after a loss.

**What is left.** One file does not say that it has gone back. A new tab's repeat then has no mark if the sender was reloaded too, or if it is beyond the first window. To mark those in every call with one file would mark much that is no repeat; a file that could tell of its loss was not tried.
If the file goes back and both parties return without their storage, nothing knows of the call's end, and it begins anew.

**Tests.** "a new tab learns of the earlier one…" in `lease.test.mjs`, "a new tab is warned of each repeat…" in `doubt.test.mjs`, and "a page that has ended settled takes no message…" in `joining.test.mjs`, all in `clients/js/test`.
Expected to fail: `known_issue_a_repeat_has_no_mark_if_one_file_…` in `lease.test.mjs`.
