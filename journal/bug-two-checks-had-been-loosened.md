# Two checks from outside had been loosened

Status: mended

**How it showed.** Someone who had not made them read every change to the checker and the simulator's judge since `84367a9`.

- A call that a fault had struck was given 75 s to end, and not 40, when a party's wait for its mailbox grew from 25 s to 60.
- `state_files` no longer asked that an old state file get no acknowledgement, nor that the other party repeat no number.

**Fix.** Only a party that ends unsettled has 75 s. The two claims are back, beside those that had replaced them.

**What stays looser.**

- Seven stories now use a cell, and not one file, which no longer acknowledges. `lone_mailbox` and the stories of limits still use the file.
- The simulator's judge has [three narrow excuses](bug-judge-false-verdicts.md), and [one for a call that begins during a drain](bug-judge-excuses-too-much.md). Each removes a verdict that the judge had no grounds for.

**Test.** `state_files`, and the judging of every call.
