# Bounded work for each relay

**Problem.** At `61ee3f41`, 128 sites of two relays had 255 trunks each, and on nine cores none was ready in 209 s. Redials of 552 dead peers stalled a lane for 70 to 125 ms.
A directory of 8,400 stalled it for 11 to 26 ms. The leader of a site of 60 spent 9.8% of a media lane on link state.

Figures here are single runs on shared, busy cores. [Scale](../../../docs/test/scale.md) has those from a quiet machine.
Builds were slow that day, so several changes were measured only together. The tables say which.

## Trunks

A link had four gateways at each end, and so 16 trunks.

| option | 140 sites of 7 | 128 of 2 | cost |
|---|---|---|---|
| as it was | 318 | 254 | |
| one crew of two for each link | 79 | 254 | two failures can take a link, and calls then go round it |
| only some links, of four gateways | 128 | 128 | a transit site for most calls, even where sites are fairly large |
| **crews first, and then fewer links** | 79 | about 128 | |

Those are computed. One real relay of 128 x 2 had 142: its draw was high, and links to fallback sites come on top.

Which links does a small site keep? Its nearest sites plus a few hubs would need a pass over all sites that both ends repeat, and would make the hubs' work unbounded.
A fixed hash of each pair needs no pass, and a site that grows loses no link. The directory's fallback sites supply the short hops.

| simulated, 140 x 2, 400 calls, one seed | stretch p50 / p99 / max, ms | bytes between sites for each of payload | probes a second | usable |
|---|---|---|---|---|
| every link | 0.2 / 11.5 / 13.9 | 2.94 | 3,455 | 100% |
| about 64 each | 1.5 / 15.4 / 21.9 | 3.51 | 1,170 | 100% |

So it costs a fifth more bytes between sites. An operator gets a busy link back by naming it. The bound is 128 so that fleets of up to 33 sites of four are as they were.
A trunk that no link needed any more used to be probed and redialled for ever. It is now let go.

## Dials and directories

Key exchanges for dials queue for a budget of 200 a second, six at once. Jitter alone would not have helped a directory that adds hundreds of peers.
A new directory is compared, and its gateways are chosen, on another thread (`relay/update.rs`). Making the comparison one pass was not enough: with 46 sites of 183, choosing gateways is cubic.

| a site of 3, as 8,340 absent relays are listed (`scripts/site_cost.py`) | the lane's longest turn |
|---|---|
| `61ee3f41` | 46.6 ms |
| fewer trunks, paced dials and the update off the lane, together | 5.2 ms |

The 5.2 led to a bug: the 20 dials that are free at the start could be spent at any later time.
With that mended, a quiet machine still gave **7.1 ms** for a site of 3, and 2.0 for one of 60. The aim is 5. The likely cause, untraced, is that one turn makes all the new trunks.

## The leader

| option | why, or why not |
|---|---|
| a thread of its own | Not built. It reads its siblings' trunk health at every step, and its datagrams would still pass the lane's trunks |
| a relay that takes no media | Not built. It costs all of a relay's lanes to spare part of one |
| **do less** | Each of 60 readings a second made it merge all 139 links again. Now it merges the links that were read, and the rest twice a second |

In a site of 60 beside 139 lone relays, the leader now takes 3.4% of a core and its siblings 1.0%, against 9.8 and 1.2. They send 368 and 19 probes and datagrams of link state a second.
That gain includes the fewer links, and a lease that no longer reads link state. **The leader is still on the first lane.** Admission counts its time, as it does any other.

When a site went dark, all 139 other leaders told each other at once: 393,000 datagrams a second in the simulator. Now, with 25 sites or more, news of a link that holds no reservation waits for the next LSA.
That was not measured by itself. Its price is that `meshline sim scale`, which has no calls, learns of a cut up to 4 s later.

## Wrong guesses

- We took the growth of each tick's work for the cause of the failed starts. [It was not](../../experiments/a-thousand-relays-on-one-machine.md).
- aws-lc's jitter entropy was a tenth of a start. A plain relay no longer uses it, but the lab's, which have TURN and TCP ports, still do.
- Breaking the tie of a simultaneous open before the key exchange first drew one random number fewer, which flipped a pinned world.

## Not tested

A fleet of over 33 small sites, while some relays run `61ee3f41`. The two versions choose different gateways, as relays do while a directory spreads, but for longer.
