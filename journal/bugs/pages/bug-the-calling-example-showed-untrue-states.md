# The calling example rang on, stayed silent or named the wrong person

Status: mended.

**Found by** a tester who used the example in Chromium, in 0.3.0. [The report](../../experiments/the-dashboard-and-the-example-in-a-browser.md) has the steps.

| how it showed | cause | fix |
|---|---|---|
| Without a microphone, a reload silenced the call, and the page said "Connected" | The browser lets a page that captures nothing make no sound until the user clicks | The page says that the sound is off, and has a button for it |
| A closed tab left the other side ringing for 120 s. A second caller was not told "Busy" | The callee's devices were looked at only when a call began to ring | They are looked at whenever one goes or answers. A caller who is gone for 5 s has cancelled |
| A user who closed the tab and came back got "Answered on another device", and "Busy" for a minute | The old tab kept its seat for that minute | If its page has said that it is going, it loses the seat 2 s after its user's new tab connects |
| **Add** failed without a word | The page ignored a 409 | It says why |
| "Carol · Declined" stayed while Carol was in the call, and an ending named a person who had left | The views were of the first invitation and the first call | They are of the last |
| The chat was below the fold, or under a later call's outcome. **Call** showed nothing while the minter hung | The layout, and no state for a request under way | The chat is beside the call, and goes with it. The page says "Calling…" |

**What failed first.** A closed stream of views was taken for a closed tab. A second tester cut a tab from the backend for 7 s, and the backend ended a call that was flowing. Only the page's own word at `pagehide` now shortens the minute of an answered call.

**What is left.** No page can make sound before that click, so the other side says "Reconnecting…" until then.

**Tests.** The last three in `clients/js/test/calling.mjs`, in Chromium, and the last ones in `ringing.test.mjs` and `calling-backend.test.mjs`.
