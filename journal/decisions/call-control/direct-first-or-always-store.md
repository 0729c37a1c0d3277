# Control messages: directly first, or always through the store?

*Written at `2348a82`, with figures from working copies of that time.*

**The problem.** An acknowledgement must mean "safe". The plain way is to store every message and then pass it on.
At 200,000 messages a second that makes the store as important as the relays, and puts every live call's control
channel at its mercy. The design sends directly first; this is what that buys and costs.

**How it was measured.** Both were built: until `6a4c57e6`, `--policy always_store=true` made a scenario's callers store each letter
before sending it on. The simulator ran `control-chaos.toml` on the measured world (500 calls, two messages a second
from each party, 1% loss, one cell in Europe), with its faults and with them removed, on seeds 101 to 103. Requests
were counted where they reach the cell, retries included, with a temporary counter. Ranges are over the three seeds.

| | ack p50, ms | ack p99, ms | writes | reads | messages |
|---|---|---|---|---|---|
| no faults, direct first | 112 | 275–284 | 1–11 | 3,321–3,402 | 93,387–93,814 |
| no faults, always store | 96–97 | 447–451 | 96,288–96,778 | 101,131–101,550 | 93,425–93,870 |
| faults, direct first | 112–113 | 7,124–7,235 | 12,389–12,699 | 12,826–13,447 | 92,440–92,813 |
| faults, always store | 162–163 | 7,256–7,328 | 115,554–116,239 | 89,780–90,426 | 92,454–92,895 |

No run lost, repeated or reordered an acknowledged message. With faults, both acknowledged 98.6 to 98.8%, and the
p99 is that of senders who were themselves offline for 8 s.

**Chosen: direct first.** In calm weather it writes almost nothing, and reads once for each party that joins. With
40% of calls having a party offline for much of the run, it still writes a ninth as much, and its median does not
notice the store's crashes.

**A wrong guess.** We expected storing to be slower throughout. Its median in calm weather is 15 ms *better*: three of
this world's five sites hold the cell, so it is often nearer than the other party. Callers far from it pay in the tail.
Nearly all of its reads are fences (see [hanging-up-without-losing-messages.md](hanging-up-without-losing-messages.md)),
which a store could fold into the write.
