# Records that are cheap to write and hard to fool

*Written at `085e24b`, with figures from working copies of that time.*

## The problem

The largest lab run sends about 160 million packets, and every one must be followed from sender to
receiver by a checker that takes nothing on the system's word. The load generator shares its machine
with the relays, so recording must cost it almost nothing. The simulator has 3 million calls of which
only a sample sends packets, and the seed sweep wants no files at all.

## Options

| option | size | why, or why not |
|---|---|---|
| Each receiver keeps running statistics | tiny | Not built. The rules would live in the load generator, and a run could not be judged again or merged across machines |
| A fixed row for each event (call, stream, number, time) | 16 bytes an event by arithmetic, so 5 GB | Not built. It must be sorted by call before anything can be judged |
| **A diary for each party, in 2 KiB pages of time differences** | measured below | Only the pages' headings are sorted, and calls are then judged one at a time on all cores |

Measured on a 32-core machine that was busy with other work (load average about 100):

| records | packets | on disk | to check | peak resident |
|---|---|---|---|---|
| made up, 40,000 calls for 45 s | 169 million | 1.3 GiB | 1.3 s (7.7 s of CPU) | 1.5 GiB, nearly all of it the mapped tape |
| made up, 3,010,000 calls on 140 sites, 10,000 measured | 57 million | 471 MiB | 3.4 s (8.7 s of CPU) | 1.6 GiB |
| `herd.toml`, simulated | 10.6 million | 54.5 MB | | |

That is 2.6 bytes for each sending or arrival in the real run. Making, recording, verifying and
recording again a 100-byte packet took 54 ns in all. As a cross-check, a separate short script decoded
the tapes of one lab run and one simulated run, and found the same packet counts, delays and longest gap.

## Blaming an overfilled queue

`admission` is broken when a call becomes unusable *because* a queue was overfilled. "It was unusable,
and some queue overflowed" would convict every large run, since a world of 140 sites has calls whose best
path is over 300 ms. Asking the relays which links the call took would let the accused choose the
evidence. So the call is judged a second time with the overfilled moments left out, for queues near its
best path or on a reported one, and the queue is blamed only if the verdict changes.

## A wrong guess

At first the silences before and after a caller's time offline were added into one gap, which seemed the
stricter reading. The first simulated `control-chaos.toml` showed the flaw: a gap of 181 ms, suffered
when a caller came back at 40 s, began on paper at 32 s, and so was charged to a crash whose window had
closed at 35 s. Time that is left out now ends a stream and starts it again, and a test holds that.
