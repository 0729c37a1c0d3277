# What a packet costs

*Written between `eb6ebd6` and `6d452e7`, with figures from working copies of that time.*

**The problem.** `steady.toml` gave about 200 calls for each core, where a relay at its limit does several times
better. Its 18 relays each see some 25 datagrams a millisecond, so we took the difference to be wake-ups. All timings
here are from quiet virtual machines of 32 AMD EPYC cores; two of them, or two runs on one, differ by 10% or more.

## Kept: a beat

A lane slept for 500 µs but never past a timer, and with hundreds of callers some timer is always due. It also made two
system calls for each sleep. Now a working lane takes input and timers together, on a beat. Only a replay, a waiting
handshake and left-over work cut it short (`Relay::firm_deadline`), so failover keeps its pace. One run each, of
16 s, with redb as the store:

| slowest beat | calls for each core | stretch p50, ms |
|---|---|---|
| 0.5 ms | 241 | 2.5 |
| **1.2 ms** | 324 | 3.4 |
| 1.8 ms, with the profiler running | 291 | 4.5 |
| 3 ms | 349 | 6.0, over the bound of 5 |

Past 1.2 ms, little is gained and the delay is felt. **The cost** is about 1.3 ms of stretch at the median, and a timer
may be 1.2 ms late, which is added to a gap. The beat quickens with the load. At first it aimed for 96 datagrams a
turn, and a transit relay at half its limit then took 2.25 ms at p99; it now aims for 48.

## Kept: runs for each peer, and small pages

A batch's datagrams are grouped by peer before they are sent, so that callers behind one socket get theirs as one run.
It went in together with [small pages](huge-pages-and-stalls.md), and its own gain was not measured.

## Kept: the newest hello first

With 40,000 callers knocking, a queue of a second that is worked off in order serves those nearest to giving up.
It is now worked off from the other end. That is reasoning, not a measured gain: the one comparison (9,546 callers
in after 60 s, against 18,522 after 30 s) was of a trial that was itself wrong. Its callers were quiet but attached, and
such a caller probes its edge twenty times a second, so four lanes were offered 800,000 datagrams a second and lost
30 to 70% of their media. It does show that **nothing but the directory's capacities protects a relay's processor**.
With true standbys, 40,000 are welcomed in 3.6 s and no media is lost.

## Kept: more padding in long batches

With calls of uneven sizes the kernel took 55% of a transit relay's time. A run of datagrams crosses it as one only if they are of one
length, and bundles of audio differ by up to a packet, where only 40 bytes were padded. A batch of four or more now pads up to 200.
One lane went from 1,565,000 packets for each CPU-second to 2,724,000, one run each, and four lanes carried 40,000 calls on 2.6 cores instead
of 3.3. **The cost** is, by arithmetic, about a twentieth more bytes on such trunks. Four lanes gained less than one, and now miss three times one.

## Set aside

With the beat, the profile is flat: sending 37% (over loopback it includes the receiver's side of the kernel),
AES-GCM 17%, receiving 10%, sleeping 5%, and none of our own functions over 2.3%. That looked like cache misses. Three
rounds, in turn, in calls for each core:

| | runs | median |
|---|---|---|
| as shipped | 301, 278, 289 | 289 |
| AES-GCM from `ring` instead of aws-lc | 309, 330, 283 | 309 |
| that, and prefetching a caller's keys, windows and queues | 288, 338, 293 | 293 |

Either may be worth a few percent, but neither is clear of the noise, and one needs a second cryptographic library
and the other `unsafe` in a pure layer. What is left is the kernel's price for one datagram to each caller.
Both were [taken up later](waiting-for-memory.md), for edges with thousands of callers.

## Wrong guesses

- **That wake-ups were most of the cost.** They were about a quarter.
- **That frames allocate.** Twelve relays made 10,030 allocations in 10 s with 10,000 frames, and 10,022 with 80,000.
  They come from chores. `crates/testing/emulation/tests/allocation.rs` keeps it so.
- **That a stand-in for a relay may call every foreign frame wrong.** An overloaded relay takes its neighbour for
  silent and rightly replays to a sibling. The benchmark counts those frames as lost.

## Not done

An idle relay of four lanes uses 1.3 to 2.2% of a core, against an aim of 1%, since each lane probes for itself.
Sharing the probe budget among lanes would meet the aim, and find a dead idle trunk four times later. We kept the probes.
