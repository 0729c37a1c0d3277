# Telling wired callers, and putting off reviews

Code: `edge/standby_watch.rs`, `edge/client.rs` and `edge/contact.rs`. It follows [catching up after a takeover](catching-up-after-a-takeover.md), and answers [the table of where the time went](../../experiments/where-a-big-relays-recovery-goes.md).

## The library's callers waited twice

A wired caller asks its standby for no watch, since that costs probes. It moves when the standby has answered its own probe. In a mass takeover that probe waits 60 ms in the backlog, and then its `Attach` waits there too. Only 68 to 84% of the library's audio calls stayed usable.

| option | |
|---|---|
| Every caller asks for a watch | Probes in every site, and the report waits out 50 ms of patience. Not built |
| The standby reads probes first | A second queue, and the `Attach` still waits. Not built |
| Report when the backlog stands | That is at about 90 ms, so the `Attach` is behind all the WebRTC parties. Not built |
| **Report at the verdict, unasked** | Chosen. It goes to the callers whose token names the silent sibling first. It is the old message, so old callers gain too |

The caller still needs 50 ms of silence from its edge, and ignores a report about another relay. A lane with under 256 sessions answers in time, and sends none. A caller whose edge is not its token's first gets none either, and is as slow as before.

Reading that code showed that the reports which callers *have* asked for were sent 32 in a turn, like the reviews of legs. In a backlog a turn is 5 ms or more, so 2,000 callers on radios would have waited 300 ms. They no longer count against that limit. The benchmark has no radios, so this was not measured.

**By itself** it moves the library's detection, which nothing else here touches: in a site of four from 91 / 128 / 246 ms (half, 90%, last) to 65 / 80 / 102. Its audio calls now keep 100%.

## A resumed leg did too much

These are shares of one lane's time in the 125 ms of a takeover of 2,460 parties. They are from `perf` with call graphs, on a loaded machine.

| | % | now |
|---|---|---|
| the new leg's first review: routes, history, limits | 3.9 | waits with the leg's status, among the chores |
| the same again, when the other party's state comes | 5.4 | the same |
| the dead edge's trunk, read in full twice for each party | 4 | only the one field is read |
| in a site of four: the leg's state for the other party's standby, sent and read | about 15 | not sent in a mass takeover if both parties are at this edge. The next ticket has it |

A leg waits only if it is at home, admitted and unlimited, and its route still leads to the other party. Any alarm reviews it in full.

The last row would have cost 350 ms if the standby died too, before its tickets were out: the next successor would have told only two dead relays. So a leg whose other party's edge and standby are both silent also tells its own relay.

On one lane of a loaded machine, these (but for the last row), the report and [warm memory](../speed/a-takeover-on-warm-memory.md) together took the 90% from 107 and 116 ms to 91 and 103, in turn.
**A wrong guess:** the first such pair gave 157 and 96, but the machine had grown quieter between the two.

## Two smaller things

**Challenges in a backlog.** An echo waits in the relay's own backlog, so packets seemed to have waited on the last mile, and each party was challenged five times a second. A wait now prompts a challenge only if it is 40 ms longer than the backlog.
No age changes, so no packet is taken for younger. Timing the echo by its arrival was set aside, since that is only a lower bound. The gain was not measured by itself.

**An overloaded relay that hears no other** had been seen to take a far site's WebRTC parties, and to hold them for 1.4 s. **A wrong guess** was that overload delays the verdicts on siblings, and not the one on the far site.
"Keep an overloaded relay that hears no other from taking a far site's parties" guarded against that, but its test passed without it. So did 20 variants, in sites of three and four, with the same gaps of 259 to 279 ms. The guard was removed, and the test stays.
So the case no longer shows. Which change ended it was not traced.
