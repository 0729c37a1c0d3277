# Three checks from outside had been loosened

Status: mended

**How it showed.** Someone who had not made them read every change to the checker and the simulator's judge since `84367a9`.

- A call that a fault had struck was given 75 s to end, and not 40, when a party's wait for its mailbox grew from 25 s to 60.
- `state_files` no longer asked that an old state file get no acknowledgement, nor that the other party repeat no number.
- Seven stories had been moved from a mailbox of one file to a cell, since a file no longer acknowledges. Not all of them needed that.

**Fix.** Only a party that ends unsettled has 75 s. The two claims are back, beside those that had replaced them. `power_cuts`, `stuck_and_orphaned` and `cut_lines` run with each kind of mailbox.

**What stays looser.**

- `parties`, `state_files`, `not_let_in` and `ring_and_refuse` ask for an acknowledgement while the receiver is away, and so run only with a cell. So does `slow_readers`, for which `cut_lines` stands in.
- The simulator's judge has [three narrow excuses](bug-judge-false-verdicts.md), and [one for a call that begins during a drain](bug-judge-excuses-too-much.md). Each removes a verdict that the judge had no grounds for.

**Test.** `state_files`, and the judging of every call.
