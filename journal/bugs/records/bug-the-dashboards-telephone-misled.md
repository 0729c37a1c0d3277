# The dashboard's telephone tells the wrong move, and hangs up at a double click

Status: open.

**Found by** a tester of the dashboard, in a browser.

**How it showed.**

- Both of London's relays were killed in turn, and the call went to Paris. The story said "moved to new-york › paris › london", though London was dark, and never named the new edge. That was so in two runs of five.
- A double click on **Call** gave "The call has ended".

**Cause,** by reading. `Felt.story` tells the first of the moves that are near the longest gap, and that can be the other party's passing change of path. **Call** becomes **Hang up** at the first click.

**Test.** Among the findings' cases: `screens/lab.mjs second-kill` and `double-click`.
