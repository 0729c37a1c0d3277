# A page can still be told `peer-hung-up` untruly

Status: open

**Found by** the random histories of `clients/js/test/tabs.test.mjs`, in 2 of 3,200 after [the other causes](bug-a-refusal-or-an-answer-was-told-as-a-hang-up.md) were mended.

**How it shows.** In seed 101186 with a cell, a new tab of a refused call gets `ending` as `peer-hung-up`.
In seed 101571, a replaced tab hangs up while offline, and one file goes back. That ends the call for the other party, though a later tab had taken over.

**Cause.** Neither was traced, and no fix was tried.

**Tests.** Expected to fail: `known_issue_an_untrue_hang_up_is_told_to_…` in `clients/js/test/tabs.test.mjs`.
