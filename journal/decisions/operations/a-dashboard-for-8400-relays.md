# A dashboard for 8,400 relays

*Written at `116c13c`, with figures from working copies of that time.*

**The problem.** No relay knows the whole fleet's state, and nothing collects it. A dashboard that asked every
relay each second would be the largest load on the admin APIs, and a map of all 9,730 links would show nothing.

**Whom to ask.** Every relay holds the whole link table, so links come from one. The rest comes from rounds of 48
relays a second, which is the whole of a lab and takes three minutes on the full fleet. The price is that totals and
single deaths are late there. Relays could push instead, but then each would have to know of the dashboard, and
metrics already do that job. This was chosen by arithmetic; it has not been run against 8,400 relays.

In a lab of 140 sites of one relay, on an overloaded machine, the links were 0.97 MB and took the page 48 and 98 ms
to fetch in two runs. A round was 16 kB, and took 0.3 and 1.6 s.

**Which calls.** A census gives only ids, and would disturb one that the lab was taking. So the admin API gained
`/v1/calls`, which lists at most about 64 legs. Keeping the lowest 200 ids gives a sample that holds still.

**What was wrong at first**, each found by looking at a screenshot:

- Every silent trunk was news. On a busy host those filled the list, and hid the one relay that had been killed.
  Now a silence must last 200 ms, and is left out if its link went down.
- Each link's fall was a line, so a dark site would have been 139. Now like events within 5 s are one line.
- Links in trouble were always bold. That lab never settled (half its links or more were down throughout, with 0.2
  to 1.2 Gbit/s between relays and next to no calls), and the map was a red and blue blot. Beyond 30 they are now thin.
  I guessed that the emulator needed more threads, but with four in place of one more links were down. The cause
  is not known; the machine's load average was above 110 on 32 cores.
- The calm planet was therefore judged on made-up answers. With the 80 most used links and a spark for each call,
  sparks could not be told from sites. It is now 25, and sparks run only on links that are drawn.
