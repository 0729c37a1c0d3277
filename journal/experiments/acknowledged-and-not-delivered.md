# Acknowledged and not delivered: slow mail, or lost mail?

**The question.** With 10,000 calls in `big-relay.toml`, and with many short calls on eight cores, the lab reported promise 3 as broken at `61ee3f41`. Each such run was overloaded.
The lab stopped 10 s after the last packet, and did not record how a party had ended. So it could not tell mail that waited in a slow cell from mail that was gone.

**The method.** A party's record now says whether it ended `settled`. With a cell, parties that are still collecting may go on for 50 s more.
What comes then still counts as `control.lost`, as the scenario format demands, and also as `control.collected_late`.
We chose that over reading the cell's keys, since a message that reaches its app proves more than a sealed fragment does.

**What failed to show it.** Two cores with 400 to 1,200 short calls starved the relays first, so few messages were sent. Stopping the cell for 97% of each second left most messages
unacknowledged, and none undelivered. It takes a cell that is slow, and yet answers.

**The runs,** on 32 quiet cores, with the call control and the stores of `61ee3f41`. All six were invalid.

| scenario | acknowledged | median time to that | not delivered in time | of those, collected late | receiver ended `settled` without it |
|---|---|---|---|---|---|
| `big-relay.toml` with 10,000 calls, at `581bbedd` | 23,313 | 0.5 s | 0 | | |
| | 20,137 | 12.0 s | 83 | 83 | 0 |
| | 17,934 | 13.2 s | 68 | 68 | 0 |
| 2,400 calls of 4 s, 0.2 messages a second, on 8 cores, at `f0c52f2d` | 4,728 | 5.8 s | 11 | 11 | 0 |
| | 4,330 | 8.9 s | 24 | 23 | 0 |
| | 4,179 | 4.3 s | 8 | 8 | 0 |

**The answer.** Of 194 such messages, 193 were only slow. No receiver was told that it had everything when it did not.
One had not come when the 50 s ran out. Its receiver had not ended `settled`, so it was still collecting, or had given up and said so. We did not look for that message in the cell.

**Since then.** That run's cell is gone, so its one message stays unaccounted for. The lab now reads the cells after a run, for each sender with an undelivered message, and opens what it finds.
The report counts each such message as `control.still_waiting` or `control.gone`. An overloaded cell now [puts collecting first](../decisions/mailbox/fewer-and-fuller-batches.md).
