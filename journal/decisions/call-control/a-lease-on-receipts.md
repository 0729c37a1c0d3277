# A lease on receipts

**The problem.** `settled` promises that the party has had every message that will ever be acknowledged. A replaced process that still ran [could break that](../../bugs/call-control/bug-settled-is-not-final.md):
a message passed its check, was held up, and reached that process after its successor had hung up and ended. Its receipt then acknowledged the message. A story showed it at will, and one random history in 250,000 by chance.

| option | an acknowledgement, 250 ms from both the other party and the cell | verdict |
|---|---|---|
| check as the message is sent (`61ee3f41`) | 255 ms | has the bug |
| check after the receipt | about 500 ms (estimated) | needs no clock, but every far sender pays for a rare fault |
| the receiver reads its record before each message | the same | and nothing is delivered while the cell is down |
| a check covers receipts for 0.5 s, and no successor settles within 0.5 s of taking over | 255 ms | chosen for the library |

**Why it holds.** Let a check leave at time t, and show incarnation E in the other party's record. Any successor takes over after t, so it ends settled after t + 0.5 s. A receipt of E that comes before then is for a message
that the party had before that end. A later receipt, or one of another incarnation, waits for a check that is sent after it. If that shows a successor's goodbye, only the successor's own receipt counts.

It needs clocks that run at about the same rate, and that go on while a process is stopped. The library's do. A successor of `61ee3f41` does not wait, so beside one the fault is narrowed to 0.5 s and not gone.

**The length.** A shorter lease makes long calls pay for a second check. A longer one is felt by each run that only collects. Nearly all usable calls have a round trip under 0.5 s.

**Pages** check after the receipt instead. They write a summary then in any case, and the two go side by side, so it costs them no time. The check as the message is sent was dropped, so it costs no request either.

**A wrong guess.** Checks were named by how many messages had been written. A second check for the same messages could then take a late answer to the first for its own, so they now have serial numbers.
