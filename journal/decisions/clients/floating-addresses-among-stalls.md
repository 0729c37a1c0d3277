# Floating addresses among stalls

Code: `core/floating/heir.rs` and `holder.rs`, `turn/overlay/pair/call.rs`. [The design](../../../docs/design/floating-addresses.md) has the rules.

## The problem

At the peak, [two runs of ten](floating-addresses-at-the-peak.md#afterwards-still-a-miss) left TURN calls silent for 3.5 to 6 s after a crash. The simulator did the same when each relay stalled about once a second.
We printed each relay's role for each address in the seeds that failed. There were three causes, and only the first had been suspected.

| cause | seeds, of a site of three or of two | what the clients lost |
|---|---|---|
| The heir stalled for about 200 ms as its holder died. Its copy was complete, but it could no longer be sure of that | three: 46, 55, 107. Two: 46 | every call at the address |
| An heir took over from a holder that had stalled, and died before it had an heir itself. The holder woke, read that it had been replaced, and threw its records away | two: 15, 69, 84, 87 | every call at the address |
| An invitation was lost as a young call changed pair. Its sender was admitted all the same, and so did not repeat it | three, with 60 calls: 21 | that call, until ICE restarted |

The first two fit the real run in which half of the calls hit were silent, and the third fits the run with about three. Those runs' logs were not kept, so this is inferred.

## An heir that stalls

A holder waited 150 ms for a silent heir, and then gave it 250 ms of notice. The heir counted only the 250, and needed 50 of those to see that it was connected. One that woke and read the notice dropped its copy, too.

| option | result |
|---|---|
| Take over with a copy that may be old, in place of none | No. A client whose end was confirmed could come back |
| Trust that a paused heir would find the notice in its socket | No. It can't tell a pause from a pause and a cut |
| Wait a second for a silent heir | Not tried. After each death, new calls at the siblings would wait that long |
| **Count all 400 ms, and let the notice leave the copy alone** | Chosen. The holder waits just as long as before, and an heir that wakes in time stays the heir |

An heir that is dismissed for another reason, and does not say that it has left, is now waited for 400 ms, and not 250.

## A successor that dies

| option | result |
|---|---|
| The old holder keeps its records, and uses them if it hears no more | No. Its successor may have answered clients meanwhile |
| The old holder's term goes on | No. Its calls have been resumed with later epochs, so it needs a new term |
| **With no other sibling free, the successor appoints the old holder at once, and answers nobody without it** | Chosen. The old holder's records are then a whole copy, and the usual stream overwrites them |

The old holder drops the records that it had made but not saved, since its successor might never delete them. It distrusts the floors until the copy is complete.
**The price:** after a real death in a site of two, requests at the inherited addresses wait 400 ms more, as those at the survivor's own already did. Media does not wait.
A successor whose hook is still running does not do this, because it would need a dead relay's word for its lease.

## A lost invitation

When ICE moves to a better pair, the first end inherits the call's place and is admitted without the second. It then invited again only with its claims, which a move of the address ends, or after 3 s of silence, which each move began anew.
An end that has never heard the other now repeats its invitation every 250 ms.

The first guess was that a record's time drifts when the heir stalls, so that an allocation seems too young for a letter. A trace showed no such letter.

## Results

These are simulated, with one crash, and each relay stalling once a second unless the row says otherwise. A cell counts the seeds with a gap over 1 s.

| relays | longest stall, ms | calls | before | after |
|---|---|---|---|---|
| 3 | 300 | 12 | 3 of 150 | 0 of 300 new seeds. The longest gap was 680 ms |
| 2 | 300 | 12 | 4 of 100 | 0 of 300 new seeds, and 551 ms |
| 3 | 150, every 0.4 s | 60 | 5 of 30, with the first two causes mended | 0 of the same 30, and 719 ms |

With the first two mended, seeds 1 to 110 of the first two rows had none, and seed 21 with 60 calls was unchanged. Those two were not measured apart, but each has a story of its own.

**What is left:** an heir that is away for over about 350 ms when its holder dies can't know that its copy is whole. That is two faults at once, and the calls at that address end.

## The histories: two holders

After these changes, 10,000 new histories with 74,073 inherited terms had **two holders in one,** seed 55426. The rule at fault was older than the changes.
With 19% loss and a hook of up to 60 ms, an heir's claim worked but its probes were lost, so it claimed again. A router that seems to send the address elsewhere was counted as soon as a probe came back.
Here that probe was due to the first claim. The holder then took the address back for 18 ms and renewed its lease, and the second claim hid that.

A claim that follows another within a lease now counts only once it is over. To treat every claim so would be simpler, but a hook that lingers would then lengthen every move. Nothing changes with ARP, whose claims are over at once.
The seed takes another course with the new rule, so a test of the probes alone has the exact case. A story of two relays that fight under 30% loss did not show it in 1,500 seeds, and was dropped.

With the rule, the same 10,000 histories broke no promise, with 74,076 inherited terms, and nor did 10,000 new ones, with 73,633. Another 200 seeds of each of the table's first two rows had no gap over 680 ms.
The judge still catches a build with the lease off. [Real processes](../../experiments/floating-addresses-measured.md) were measured just before this last change.
