# An epoch in place of a date

**Since this was written.** [Every proxy must vote yes](../../bugs/mailbox/bug-most-proxies-vouched-for-a-lost-write.md), and [the registrar renews a cell by itself](../../bugs/mailbox/bug-a-power-cut-needed-an-operator.md).

## The problem

A cell that has lost mail must say so. Until `61ee3f41` it recorded the *date* of each loss, and compared that with a token's `since`. Whether a cold start was a loss at all went by the age and the `ctime` of files.

So clocks decided. Each wrong clock that a tester tried brought a new rule: a median, an age on monotonic clocks, steps that were followed, disputes, `bring_back` and its undoing.
Three cases still ended with 3 messages acknowledged, none delivered, no error and `settled`: `restores/steps.py rolling`, and `steps_unfollowed.py unequal` and `young`. So did snapshots of everything that were under ten minutes old, with every clock right.

## What a token can say

A receiver comes for a call of which the cell has nothing. Either the call is new, or its mail is lost. Only the token can tell, so it must carry a time or a name.

| option | why not, or why |
|---|---|
| mend the following of steps | the fourth such rule. Young snapshots would still pass |
| a new claim with a name that the backend reads from a proxy | every backend changes, and comes to depend on proxies |
| let the doubt lapse once it has lasted longer than a token | "this token is not expired" is an edge's wall clock again |
| **the cell's number is the name** | tokens have it already, and backends take it from the directory. The price is a command after each possible loss |

The cell draws a random *epoch* at each possible loss. Its first number is good for its first epoch. `meshline renew` publishes another number, and the epoch that it is good for.
A `[[cell]]` keeps its earlier numbers under `former`, and a relay knows the cell by the first. So no host's file changes, and a backend sees only another `id`.

## Attacks on paper, and what each changed

| attack | first design | now |
|---|---|---|
| a restore to before the renewal | the cell adopted any number that it had not seen, and so adopted it again | the directory binds the number to an epoch. The cell stores no numbers |
| the directory and the operator's folder go back too | the next number was the last plus one, so old tokens became good again | it is drawn at random, from 64,536. One such second renewal in 64,000 repeats the number |
| all disks and marks are lost, which looks like a first start | a founding was always clean | it is clean only with the file `new` on all three disks. Losing files can't make a cell look new |
| the first files, with `new`, are copied to all hosts again | nothing showed it | the founding's date stays, and can only add doubt. It is also how a cell of `61ee3f41` keeps its recorded losses |
| a proxy is paused or cut off through a snapshot, and all else is restored | one proxy that had stayed up could vouch | it takes more than half |
| the same backup is restored twice | a proxy forgot the lost write with its epoch, and vouched for the old one | a proxy vouches only for the epoch that it has watched, and epochs count up |
| a proxy that was off returns after the renewal | it found its write missing, and ended the new epoch | a later epoch explains what is missing |
| a late vote passes a check after the operator has renewed | the new number was bound to an epoch that then went away | a check ends within 10 s, for good, and no epoch is shown meanwhile |
| the note `reached`, in `/run`, vouches for a store that was killed | it is 250 ms behind, so a quiet cell could lose its last write | it only accuses. A gate vouches by its own memory, or by a note that it writes after etcd has stopped |
| a disk that was set aside is deleted before the proxies have voted | nothing showed that it had the only copy | deletion waits for the check |

Calls that span a renewal stay in doubt, and keep their mail. A call that is minted from an old directory after it is in doubt too.
If the directory itself goes back to before a renewal, tokens with the forgotten number reach no mailbox. Their parties end unsettled, with no word of a loss.

## The price

- **A power cut of the stores and of half the proxies** looks just like a restore of them all. Mail flows, but the cell acknowledges none and every call gets an error, until someone runs the command. On one machine that is every reboot.
  Before, that cost nothing for ten minutes, and then only earlier calls. In return, a cut of the stores alone now costs nothing however long it lasts, and neither does copying their files.
- After a true loss, new calls used to recover by themselves. They no longer do, so a lab whose `store-crash` empties all disks stays in doubt.
- A cold start restarts etcd once more, to keep proxies out until the check is open. From the start of three killed stores to the next acknowledgement took 1.2 to 2.0 s before, and takes 2.5 to 4.9 s (six times each, side by side on three busy cores; the new program was not a release build).
- A check in the middle of an upgrade from `61ee3f41` counts as a loss, even after a short cut. The old proxies tell it to earlier calls, and the cell is in doubt once a new proxy has failed the check.
- A cell that stores of both versions found together begins in doubt, since those of `61ee3f41` don't report the file `new`.

## Proxies that don't vote

We first wrote that such a cold start "ends in doubt, since the old proxies don't vote". That was wrong: only a new proxy can fail a check, and the old ones ignored it and served. [A restore went untold](../../bugs/mailbox/bug-a-restore-amid-an-upgrade-goes-untold.md).

| option | why not, or why |
|---|---|
| the gates record a loss if a check stays open | old proxies end calls `settled` until then |
| hide the date until the check closes | with only old proxies it never closes, so no mail flows and nobody is told |
| both | a timer in the gates, which also fails the check when new proxies are only cut off for a while |
| **write the date so that an old proxy records the loss itself** | no window and no timer, and it survives a rollback |

Before it opens a check, a gate writes the date as three numbers: the date of a loss now, the largest number, and the date as it was.
A proxy of `61ee3f41` takes the first two for stores' clocks that differ. It answers nobody until it has put its own time in their place, or the first number if that is later. New proxies read the last number, and write it back alone when the check passes.
An old proxy whose clock is ahead dates the loss ahead, and calls are then told of it until that time or a renewal.

## What is left

- A cell that is set up again from its first files, with slow clocks, and with no proxy that remembers: `known_issue_a_cell_that_is_founded_as_new_again_…`.
- Most proxies were cut off since before a snapshot and kept running, while the others, the stores and the witnesses all went back to it. The same holds for a write in the cell's last 250 ms, if only a proxy that died with it had seen it.
- Machines that are resumed from snapshots of their memory, with every proxy among them. No cold start happens.

Each is a state that a sound cell can be in too, so a rule that tells the loss also doubts the sound cell.

| rule | would mend | why it was not kept |
|---|---|---|
| every proxy must vote yes, and not most | the second | tried on real processes: the stores and one proxy of three were killed, and no disk was touched. The cell was in doubt, and a new call had nothing acknowledged. With a majority it went on. A proxy that is down or restarts during any cold start would stop the cell until an operator came |
| no number is good until `meshline renew` has bound it to an epoch | the first | that is a founding without the file `new`, which works today. As the rule, every new cell would give its calls errors until a command that the released procedure lacks. Not tried |

**Tried by someone who had not written it,** once each, on real processes. Eight restores in the middle of an upgrade from `61ee3f41` were all told: with mixed proxies, one new store, a snapshot from before the upgrade, and one snapshot twice.
Five renewals kept all mail: two operators at once, a relay that was down, a released relay, `fleet` and `publish` afterwards, and `publish`, `deny` and `renew` from an old folder.

## `since`

It no longer decides a loss, and a token whose `since` is ahead is now acknowledged. We meant to acknowledge tokens without it too. But it still bounds expiry: one that is minted again a day later, with neither `since` nor `first_exp`, looks new, and its ledger is gone.
To refuse such tokens would stop calls that work. So their mail is still only carried, and an alert now says so.

## etcd's quota

etcd had a quota of half as much again as the cell's. Beyond it a receiver could not write its record, and so got no mail. It now has none: the cell refuses mail at its own, and records only replace each other. The defragmenting went with it, so a file no longer shrinks.
