# Calls admitted into a failure

**The problem.** Of 20,000 seeds of the sweep, 37 broke the fourth promise, and in about three of four the call was young: admitted between 0 and 1,000 ms after a fault
that nobody had yet noticed, or a few milliseconds before one. A fault *hits* only the calls that its target carried when it began. So such a call suffers what
the hit calls suffer, and counts as a bystander.

**No ledger can prevent it.** A fall in capacity shows only as a queue, which takes 20 ms or more to stand out, and a round trip to be seen by the gateway. Loss on a thin
trunk takes 0.4 to 1 s to prove. Asking again before admitting only moves that blind spell.

**Three things were tried.**

1. *Counting a call that an edge has just admitted as carried by it.* In six of the first 25 failures that we read, the call's own edge or link died as it was admitted. Its gap was the
   failover's, and the judge blamed whichever link was full meanwhile. We counted such calls as hit. A reviewer showed that this is laxer than the definition: it could hide a real breach,
   and raised one run's main number from 36.8% to 38.1%. **It was taken out again**, so those seeds still fail. The figures below were measured with it.
2. *A warning.* A gateway tells its steward at the first queue of 60 ms, and the steward answers no new call on that link for half a second. It only delays, since a false
   alarm must not cost a refusal. That mended one seed of the 44 then known. A lower threshold would catch more, but every noisy host would then slow every set-up.
3. *An escort.* If the failure can't be known, the call can still be made to survive it: for its first moments it also sends on its backup.

The sweep has too few such calls to compare designs. So we took its worlds of three or more sites, kept their first fault if it harmed a link or a relay, and made calls last 2 to 4 s:
820 worlds, and 133,000 calls.

| escort | worlds that broke admission | unusable bystanders, audio and video |
|---|---|---|
| none | 20 | 151, 51 |
| audio, for 1 s | 13 | 126, 43 |
| audio, for 1.5 s | 14 | 116, 47 |
| audio, and video where links are wide, for 1.5 s | 7 | 119, 32 |
| **the same, but video begins at most 2.5 times a second at an edge, and only at a roomy relay** | **10** | **125, 41** |

We chose the last, since the cost must be small where there are no failures at all. The wire ratio of the shared scenarios, whose calls all begin within the run, rose by
0.00 to 0.03. Calls of three minutes pay under 1% of their bytes. Only the calls that the simulator follows packet by packet send their copies there.

**What it can't do.** Between two sites there is no backup. In a surge most calls get no escort. And a call of a second or two is unusable if one packet takes 300 ms, which
one resend on a long hop does.

**Set aside.** Pacing thin links to 96% would have cleared most of the rest, since the judge calls a link overfilled at 98%. It would have made no call better. Nor would
dropping a packet that is about to be slow, which the definition of *usable* happens to reward in short calls.

**Wrong guess.** That thin links only needed more slack. The links in question were 60 to 70% full before the fault; it was repair for 15% of loss that filled them.

**Also found.** A steward that lost 45% of its packets saw that loss on every link, took its mate for the lossy one, and sent calls off sound links. Its own word of loss now comes last
when no mate looks sound. That works only where mates carry traffic for each other. With two relays on wide links, a lossy one still causes 10 to 54 needless reroutes among 40 calls, unheard.
