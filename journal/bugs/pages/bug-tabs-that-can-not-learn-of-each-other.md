# A tab that can't learn of another may still end the call

Status: open

**Found by** reading the fixes for second tabs.

**How it showed.** Each of these is left by a fix, and shows in virtual time. None was tried in a browser, and no fix was tried.

| case | cause |
|---|---|
| Old storage with an unacknowledged message replaces a tab that has been silent for 5 s, and then gives up itself. Joining again takes the call back | The mailbox is down, and [media does not wait for it](bug-a-replaced-tab-ended-both-tabs.md) |
| New tabs of an admitted call end it when they are refused | The mailbox is down, and [neither page knows of the admission](bug-a-new-tabs-refusal-ended-an-admitted-call.md) |
| A load with an expired token and a copy of the storage replaces a tab that rings | It is in another browser, and so [sees no lock](bug-an-expired-tab-ended-the-ringing-one.md) |

**Tests.** Expected to fail: `known_issue_old_storage_ends_…`, `known_issue_new_tabs_of_an_admitted_call_…` and `known_issue_a_copy_of_the_storage_…` in `clients/js/test/joining.test.mjs`.
