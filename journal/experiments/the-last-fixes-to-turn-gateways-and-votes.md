# The last fixes to TURN, gateways and votes

A tester who had written none of them tried `1f41aa54`, `4236b511`, `6b05cf7c`, `8a785c4e` and `e06e8ae7`, with a debug build of `6b05cf7c` on four shared cores. Each row is one run, unless it says more.

Two fixes are incomplete: [a listener's ChannelBind ends a young call](../bugs/turn/bug-a-listeners-channelbind-ends-a-young-call.md), and [a restart whose checks back off never connects](../bugs/turn/bug-a-restart-whose-checks-back-off-never-connects.md).

| case | result |
|---|---|
| `mended_turn/room.py late-bind`, `restart`, `busy-block` | gaps of 0.03 and 0.92 s, and 200 allocations of 200 |
| `mended_turn/room.py lanes` | 12 held calls were all admitted. Of the 10 large ones the eighth was refused, **as it was by 0.3.0** |
| `gateways/new_calls.py 2,4 0,1,3`, three runs | all 36 calls were heard within 0.2 s |
| `last_fixes/gateways.py restarted`, `all` | all 20 were heard within 0.5 s, and no relay used over 3% of a core |
| `last_fixes/gateways.py mixed`, two runs | with two of the three lost gateways at 0.3.0, 1 and 2 calls of 10 were not heard in 4 s. With all relays at 0.3.0 that was 5, and with no cut none. It is not among the cases |
| `last_fixes/votes.py` | In 11 stages of an upgrade from 0.3.0, back and forth again, proof was demanded from the first change with only new voters. 0.3.0's command kept that. After going back, the new command needed `admin.key`, and said so |

## Leads

- The pace of checks in real stacks at a full server. One that checks a spare pair quickly may overfill it again.
- While an old relay runs in a fleet that has signed, a command without `admin.key` only says that it was "not reached".
- Not tried: relays of 0.2.0, relays that do not vote, a replaced admin secret after going back, and `--serial` with a file from before the fleet signed.
