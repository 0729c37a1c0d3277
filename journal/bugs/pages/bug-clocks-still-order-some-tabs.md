# With wrong clocks, the latest tab can end `superseded`

Status: open

**Found by** a tester's fuzzer, and by a variant of `clients/js/test/tabs.test.mjs` whose tabs' clocks were up to a minute apart: in 5 of 300 histories. They were not all traced.

**How it shows.** An earlier tab's clock was ahead. The latest tab is held up before its first record, or the mailbox is down or has gone back. That tab then ends as `superseded`. Joining again takes the call back.

**Cause.** A load's name begins with its time, and only a fresh load may take a greater one.

**Untried fix.** Order loads by the number of their first record, and use names only while the mailbox is down.

**Test.** Expected to fail: `known_issue_a_new_tab_that_is_held_up_is_superseded_…` in `clients/js/test/joining.test.mjs`.

With right clocks, seed 10530 with one file shows an untrue `superseded` too. Two loads with expired tokens share a storage that holds messages, and begin 80 ms apart. Both are refused, and both then end so.
