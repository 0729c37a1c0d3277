# Checking from outside, on many machines

*Written between `7d36b9f` and `3fc32b1`, with figures from working copies of that time.*

**The problem.** The [outside checker](../../tests/outside/README.md) ran in the lab, where a store's traffic is never lost or limited and
nothing can lose power. On real machines it must judge a limit of 400 ms across clocks that differ, and it must strike hosts over a
network that it is itself cutting.

| choice | instead of | why |
|---|---|---|
| both parties of a call on one machine, 20 ms from every site | parties at their own sites, with measured offsets | an offset can be bounded only to half a round trip, 8 to 75 ms here, and the oldest packets come within 14 ms of the limit. The price is that a far site is as near to a caller as its own |
| each host plays a seeded timetable | a coordinator | the coordinator would be cut off too. Each host writes down what it did, and the judge fails a run in which a step was late or a cut dropped nothing |
| cuts by a route into a device that leads nowhere | a `blackhole` route | that fails the sender's system call, which no real cut does |
| each store node takes each part in turn | aiming at the leader | no timetable can know who will lead |

**What it found that the lab had not.** A rehearsal in 17 network namespaces, with no delay and 32 calls, held every promise. The
same timetable with distance and 240 calls showed two things.

- A party that was refused left without its acknowledged messages. Close together, a refusal mostly comes before any message is stored.
- A store node took 8 to 40 s to copy the store, and the gate gave up on it sooner than that. Over loopback it mostly takes under a second.

**Our own mistakes.** The first run blamed Meshline for 23 calls whose `connect` could not bind a port: we had assumed where the
kernel's own range of ports begins. It also read the gate's `rejoining` as "has no vote yet", which no document says; it now asks etcd.
Both were mended, and the run was repeated with the same seed, load and limits.

**Two parties that restart together.** At `7b485d5`, 2 of 2,255 restarted parties went unheard for over 2 s. In each case both parties had restarted within 0.3 s, and
one came back with a ticket that named the other's old edge. Once, that edge still answered for a caller that had been dead for 0.3 s, and was believed. The other time
nobody answered, and the right edge saw no reason to come to the meeting place. An edge now says nothing for a caller whose trunk is silent, and a hello that
rests on a ticket also goes to the other party's edges at home. Both have stories in `crates/core/relay/tests/stories/restarts.rs` that fail without this.
