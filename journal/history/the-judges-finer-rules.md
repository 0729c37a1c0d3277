# The judge's finer rules

*Moved here from the manual at `61ee3f41`. They were in force then.*

## Where there was a choice

**Several failures** are two different relays or links that begin to fail within 3 s of each other, an
outage of a site with more than one relay, or a partition that cuts more than one link. A link that
flaps is one failure, and so is the cut of a shared risk, even beside a fault on one of its own links; `clock`, store and caller faults are none. Several failures excuse only trouble
that begins in their window (or their first 3 s), and not once a later single failure has begun.
The drop of a call that they were the last to hit is excused whenever it comes.

**Time is left out** of a call's figures while a party is `caller-offline`, and while the faults in
force leave no path under 400 ms in one direction or the other. A site can be passed through if one of
its relays works, a congested link if one packet of audio fits in its buffer and leaves it within 400 ms (a deep queue excuses nothing),
a degraded one unless it stops every such packet, and a caller whose site is dark can use any other. A stream ends where such a
time begins and starts again where it ends, so a slow return is a gap. Packets sent in it, or in the
400 ms before, are not counted, but nothing excuses a wrong delivery. A call with no time left is in no share.

**A call's first packet** is expected by the best path that there was as the call began.

**A gap that reaches into a window** counts at its full length. The exception is one that begins in
the window's last 50 ms and outlasts it, since a gap begins a packet's interval before its cause.
`lost_per_call` also counts packets sent in the 400 ms before the window, which may have been in flight.

**A queue is overfilled** in each 100 ms in which it dropped a datagram or took 98% of its capacity. It
is blamed for an unusable call if the call would have been usable without those times, and if a path
through it is within 50 ms of the call's best. A path that the system reports can add a suspect, but
never clears one. It is not blamed for a WebRTC call whose only trouble is the loss that its last miles make.

**Relays are blamed by elimination**, since what they drop inside is not seen on the network. A call that no
fault hit breaks `admission` if it is unusable even after allowing for all that the world could have done to it:
three times the worst loss and jitter of the links on its way and the longest stalls (such a loss may show as a lost packet or a slow one); the time of a `lossy` or
`degrade` fault on its way; the first second of a failure that began within a second of its admission; and
time in which its best path took 250 ms. On real machines the network is unknown, so this rule is not used.

**A last mile** adds its delay to every path, and excuses no gap and no lost packet. An `access` fault hits its calls, but they are
still judged for `admission`, as are those of a `clock` or store fault. Relays are not blamed for what the last mile can explain: its loss, jitter, bursts and stalls, and the time in which it
has a trace, a small MTU, or too little rate or buffer for the call. A WebRTC party's late packet counts as lost, and not in `late_delivered`, if it
would have been in time but for what jitter, queues and stalls added to that very packet on the two last miles.

**Withheld video is excused** for the part of each frame that lay above 70% of the narrowest rate that the sender's uplink or the receiver's downlink
had, then or in the 5 s before. A trace's rate is its mean over each whole second of the run. `video.delivered_share` excuses nothing.

**A fault touches a link** from its start until 100 ms after its undo (or until a deep queue could have drained), in both directions, if it names
the link or one of its risks, cuts it in a partition, or is the outage of one of its ends.

**A sample is weighted** so that the measured calls of each group and video rate that the same faults hit
add up to their true number. Counts of calls, set-up times and drops are of all calls. What must be 0 is
never scaled.

## Several machines

    meshline check host-1/ host-2/ host-3/ --out merged/

Counters and faults are added together, so each must be recorded by only one machine. Each folder has
its own idea of time 0. No packet arrives before it is sent, so the quickest packet each
way between two machines bounds their offset; the checker takes the middle, or the machines' own
recorded offsets if those are tighter. `clocks.error_ms` is the most by which a delay can then be
wrong, if the clocks run at the same rate. It is a hard bound (half the quickest round trip), and the
true error is only half the difference between the two directions. `clocks.disagreement_ms` shows how large
that is: it is the most by which any two machines' own estimate differs from the offsets that were chosen.
Gaps are measured on one clock and need no correction.

`--faults FILE` adds faults that were imposed from outside ([machines.md](../../docs/test/machines.md)).

## The records

`records/run.json` holds the scenario and the faults as they really happened, `records/network.bin`
the network's counters in 100 ms windows, and each `records/*.tape` the party records that one thread kept.
A packet takes about three bytes where it is sent and three where it arrives. The checker maps the
recordings and unpacks one call at a time on each core.

## The same choices, as they stood at `6e0b1b14`

| | rule |
|---|---|
| several failures | two relays or links fail within 3 s, a site of several relays goes dark, or a partition cuts several links. A shared risk is one failure |
| time left out | while a party is `caller-offline`, or no path under 400 ms exists. Nothing excuses a wrong delivery |
| an overfilled queue | one that dropped a datagram, or took 98% of its capacity, in 100 ms. It is blamed if it was near the call's path, and the call would have been usable otherwise |
| blaming relays | by elimination: the call fared worse than its links, last miles, stalls and faults can explain. Not used on separate machines |
| a last mile | excuses no gap and no loss. A WebRTC party's packet that is late only by what its last miles, or a late load generator, added to it counts as lost, and not in `late_delivered` |
| withheld video | is excused above 70% of the narrowest last mile's rate, then or in the 5 s before |
| a sample | is weighted by group, video rate and the faults that hit it. What must be 0 is never scaled |

A **trickle** is a time in which no run of 25 audio packets has 80% arrive. Less is asked of a path that is known to be lossy, narrow or long.
Packets that were sent in a call's last 400 ms do not count against it. For `admission`, a fault that hits a call also excuses a lower video rate for 3 s after its window.
Only `reroutes`, `wire_ratio`, `calls_hit` and the choice of the busiest targets rest on paths that the system reports. Counters of the network cover time 0 to `duration_s`.
