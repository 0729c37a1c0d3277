# Dating from end to end

**The problem.** Ages were only ever the sum of what each hop thought. A hop that begins [behind a queue](clocks-behind-a-queue.md) thinks
too little, and packets came late; doubting it more thinks too much, and a path of 341 ms fell silent. Failures make new hops
just when queues are full and paths are long, so no amount of doubt suited both.

**What does not change in a failure** is the offset between the two callers' clocks. And a call is admitted on a path of under
290 ms, so at its start it can afford any doubt. The receiver now learns the offset from the hops once, while the call is calm, and keeps it
(`caller/src/dating.rs`). It costs two bytes a packet.

| option | why, or why not |
|---|---|
| bound the error by a round trip | rigorous, but the bound is the whole way back. Not built |
| halve the callers' own round trip | wrong for as long as the two directions take different paths. Not built |
| carry each hop's doubt beside the age | seemed to make the receiver no surer. One bit of it was [built later](paths-that-are-only-just-in-time.md) |
| keep the offset that the hops gave during a calm | chosen |

**Measured** in the simulator, on worlds of three sites made to provoke it: a site goes dark, and comes back behind links that have fallen to 2 to 8 Mbit/s
and then grow slower, while calls come and go. `crates/testing/sim/tests/found/back-behind-a-full-link.toml` is one of them.

| | seeds | runs with a late packet | oldest, ms |
|---|---|---|---|
| hops alone, limit 386 ms (`e059e12`) | 0 to 59, 1000 to 1299 | 3 | 435 |
| the offset, and hops that doubt only a one-sided loss; limit 396 | 0 to 59 | 2 | 437 |
| and hops that compare the latest round trip with the least | 0 to 399 | 1 | 401 |
| and that take heavy loss for a queue even if it is alike both ways | 0 to 699 | 2 | 438 |
| and that doubt a caller who is away from home | 100 to 599 | 0 | 395.9 |
| **but no more than the link's known delay leaves room for** | 100 to 599, 1000 to 1499, 2000 to 2499 | **0** | 396.0 |

Before its first calm a receiver adds a doubt of its own. That was 50 ms in all but the last row, which had 20 and delivered nothing late. **It is 50 again.** With 20, the receiver no longer
covers a hop that hides half a queue, and its own tests passed only once they had been made easier. A late packet is a wrong answer, and silence is not. The price: a call that has had no calm
is unheard on a path of over 346 ms, less what its hops doubt. Of twenty sweep seeds with such paths, five break recovery with 50 and four with 20.
Hops have since learnt to [vouch for their ages](paths-that-are-only-just-in-time.md), which spares most young calls that doubt.

**Wrong guesses.** That the hops' doubts could go. Every late packet above was in a call that *began* in the trouble, and so had no calm to remember.
That a full queue always shows as loss: it drops by bytes, so audio slips through whole and at a steady delay, which looks like calm.
That a queue in a hop's least delay is found out when it drains: not if the path has grown longer meanwhile.

That a later calm should always replace an earlier one: a hop that had come to doubt itself put 50 ms on calls that knew better.

**What is not proved.** A call that begins on a new hop behind a queue which, for seconds, neither wanders nor loses anything, and that
no relay remembers the link without. No measurement can tell that from a longer path.

## The last step

`connect` looked at the clock and then sent; stopped in between, it delivered up to 727 ms late. A handler for `SIGCONT` would catch only that kind of
stop. A timer set for the packet's deadline catches them all, frozen groups and pre-emption too: its signal spoils the address before the thread
runs again (`connect/src/outlet.rs`).

With the timer alone, 16 runs of `tests/outside/check.py stopped_while_writing` on an overloaded virtual machine delivered one packet late, at 481 ms. In the nine that
were watched, the stop fell between the look at the clock and the send's return 381 times, and did no harm. The cause of the one is not known. It may have been a timer on a processor that
the host had taken away, so `SIGCONT` now spoils the address too. Or the thread was pre-empted inside the system call itself, which no program can prevent, and for which only 4 ms are kept.

## The first step

Reading the way in with the same eye found three more ways to lose time. None had been seen in a run.

| where | now |
|---|---|
| `connect` worked out how long a datagram had lain in its socket, and then read the clock again to date it. A stop between the two was not counted. | It passes on the moment, not the age. |
| The kernel's stamp is by the wall clock. Had that been set back meanwhile, the datagram counted as new. | It is read by the clocks as they stood before, too (`connect/src/arrival.rs`). |
| The standard monotonic clock stands still while a machine is suspended, so what lay in its socket woke up young. | Callers and relays count from boot. We had no machine to suspend, so this is untested. |

One is left: a time service that slews a clock by more than 100 ppm makes ages err, either way, by up to what it has slewed.
