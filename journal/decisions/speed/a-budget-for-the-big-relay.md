# A budget for the big relay

Code: `wire/prefetch.rs`, `trunk/session/fast_path`, `Caller::prefetch`, `lab/net/switch.rs`. It follows [a cheaper load generator](a-cheaper-load-generator.md).

## The problem

`big-relay.toml` has 40,000 calls, or 4 million packets a second. A failure needs a quarter of 32 cores to be free, which leaves 6 µs for a packet's whole way.
**That was not reached.** These are µs of processor time for each packet, with 10,000 calls on 32 cores of AMD EPYC (family 25):

| | budget | `161ee140`, one run | now, three runs |
|---|---|---|---|
| two callers, their access legs and the judge's records | 2.5 | 13.5 | 9.1, 7.8, 7.9 |
| two edges | 2 | 8.5 | 7.7, 6.3, 6.4 |
| transit | 0.7 | 1.2 | 1.1, 1.0, 1.0 |
| the emulated links | 0.4 | 1.6 | 0.9, 0.9, 0.9 |
| etcd | 0.4 | 0.9 | 0.8, 0.7, 0.8 |

The two columns are from different machines of that type. AES-GCM alone takes 0.6 µs at the callers and about 0.4 at the edges.

Those three runs were of `6c428839`, in turn with the release, whose runs ended 4 s after the crash. The host took 4.6 cores away from the first.

| 10,000 calls | `61ee3f41` | now |
|---|---|---|
| cores used | 26.9, 28.6, 28.8 | 19.5, 16.7, 17.0, for the parts above |
| valid | none | all |
| usable, of those hit | 89.1, 99.9, 100% | **99.7, 100, 100%** |
| longest gap, ms | 260, 205, 199 | 210, 151, 159 |
| messages acknowledged | 49, 53, 52% | 100, 99.996, 100% |
| their median wait, and p99, in s | 10.8 to 11.0; 28 to 29 | 0.47 to 0.50; 5.6 to 7.2 |

No larger run passed. The only ones tried had the fewer lanes that failed below. With 14 cores idle the limit is probably higher, and was not found. `big-edge.toml` had no valid run at a large size.

## Where the time goes

A throwaway program ran real parties and two real edges in one thread, in virtual time, on a busy machine of family 26.
With 100 parties a packet cost its two callers 1.95 µs, and with 8,000 it cost 4.2 to 6.2. So most of it is waiting for memory.
That machine's speed changed by half from one minute to the next, so the figures below are the callers' cost over that of the edges in the same run.

| change, each with those above it | callers over edges |
|---|---|
| none | 2.5 to 2.7 |
| a packet no longer reads the idle session, the hash of aliases or the list of candidates, and allocates nothing. Call control and the responder are boxed, so a party is 4.2 KB and not 7.8 | 2.1 |
| **a batch is prefetched by reading it** | 1.65 to 1.8 |

Three more were not measured by themselves: a caller's few slots and timers are held inline; a thread lends all its callers one set of buffers; and a timer that is not its group's earliest changes nothing above it.

### AMD's CPUs drop prefetch hints

The profile showed cache misses on fields that had just been prefetched. A small C program then fetched 16,000 objects of 128 cache lines, and read each in a scattered order. Nanoseconds for each object, on small pages:

| | nothing | hints, six objects at once | hints, one object ahead | loads, six at once |
|---|---|---|---|---|
| family 25 | 6,900 | 2,500 | 2,800 | 1,350 |
| family 26, busy | 15,200 | 5,600 | 1,150 | 1,300 |

Hints for the second cache were no better. So passes over a whole batch now load one byte of each line. Batches of 3 to 24 callers cost the same.
The edges' pipeline keeps its hints, since it gives only a few at a time. Loads made it 35 to 55% slower, and loads in batches of twelve gained nothing.

### The fast path was lost just when it was needed

In the lab a packet cost twice what that program showed. Counters of every way into and out of the [fast path](a-flow-table-and-a-fast-path.md), with 3,000 calls, and the code, gave the causes:

| cause | how often | now |
|---|---|---|
| a caller's review set its idle probe to the value that it had, which ended the fast path | 20% of a caller's packets | it does nothing |
| a caller whose fallback relay is down reviewed its roles every 50 ms. In this scenario half of them are so | 10 reviews a second, for the mean caller | it waits until a dial is due |
| a gap brings bare acknowledgements, and its replay brings bundles in a lower class | every session at both ends, at the fault | the fast path takes all three |
| a peer that is behind sends full acknowledgements, and a session did not return to the fast path until they stopped | whenever a thread is 8 ms late | it takes any that has nothing to report |
| the load generator sorted a tick's datagrams by length, and so could reorder one caller's, which keeps the fast path off for 10 s | not counted | only lone audio is moved |

A full header's acknowledgement is encrypted, so the fast path must open a datagram before it knows that it can take it. If it can't, it seals it again, and the session starts afresh.
That costs one more seal for a rare datagram, and keeps one entry to the session.

These changes move the timing of simulated worlds. See [the one that flipped](../../bugs/admission/bug-a-lossy-leader-overfills-a-link.md).

### The emulated links

In a large run a switch now wakes every millisecond, and not four times as often. A sixth of its time had gone to waking.

## What failed

| tried | result |
|---|---|
| Fewer lanes at the edges, for longer batches: two each in place of five to eight | the relays admitted only 10,500 to 12,600 calls of 16,000 to 26,000, and 7,600 with one lane each. Refused calls dial again every 5 s, which is more work still |
| Three lanes each, with 13,000 calls | valid, but 5,990 refusals and 0.2% usable. Lanes waited for 5 to 10 cores while 3 to 8 were idle. The idle time is probably in pieces, on the load generators' cores |
| Dealing parties to load generators by their edge, for longer runs through the kernel (`0f4a15b6`) | the kernel's share of their time stayed at 11 to 19%. And a dead edge's callers were then all on a few threads: on eight busy cores, two runs in five had gaps of over 200 ms |
| Huge pages in the relays | 9.1 cores against 9.4, in one run each |

**Shared memory for the last miles was not built,** again. The kernel is a fifth of the callers' and edges' time, and a factor of three is missing.

**A wrong guess.** That one thread's gain would be the machine's. With every core busy a packet costs about three times what it does alone, and any lateness brings probes, reviews and slow paths.

## What is left

- A caller still reads about 130 cache lines for a packet, of which its four expanded keys are 35. One flat record from the app's payload to the socket might halve that, but would write the rules of delivery twice.
- A caller leaves the fast path when an acknowledgement is 4 ms late, since it must then probe. On a crowded machine that is often.
- The lab's one cell is full before the processors are: messages wait for seconds while calls join at 670 a second.
- 40,000 calls need callers on other machines than their relays.
