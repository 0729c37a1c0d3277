# The whole fleet on separate machines

The aim was 8,400 relays in 140 sites, with 30,000 calls, through nine kinds of fault: a valid run, all four promises, 99% of the calls hit by each single failure usable, 99% of new calls set up,
a denial in force in 5 s, and under 100 probes and datagrams of link state a second for the mean relay.

**It was missed.** The fleet starts, takes every change, is restarted under calls, and does not collapse. But its hosts were too small for the calls, and no run of the whole fleet was valid.
With a quarter of the calls most of the figures were met.

The hosts were virtual machines of eight cores, on two kinds of AMD EPYC, with an MTU of 1,500. Their traffic crossed tunnels that ran on those cores.
They were in eight zones 70 to 436 ms apart, which lost 0.1% each way. Each ran a site's 60 relays and its callers, by `meshline lab host`. Every run is below.

## The whole fleet

The questions were [whether a dark site, a new directory and a rolling restart pass](a-thousand-relays-on-one-machine.md#the-question-for-more-machines), and then
whether calls suffer because there are 8,400 relays or because the hosts are full. Run 6 tells those apart. It is `fleet-whole.toml` with the calls of `fleet-quarter.toml`: a diagnosis, and not a pass.

London, New York, Tokyo and Singapore had three hosts each, which makes 148. Runs 5 and 6 had the same hosts and code.

| | run 4 | run 5 | run 6 |
|---|---|---|---|
| calls at once | 26,589 | 27,662 | 7,545 |
| valid (hosts whose callers fell behind) | no (77) | no (73) | no (7) |
| all ready after | Paris did not start | 12.7 s | 7.9 s |
| the median host was idle for | 18% | 20% | 41% |
| the hypervisor withheld, from the median host and the worst | 5%, 45% | 5%, 31% | 8%, 37% |
| calls set up; dropped | 83.3%; 4 | 85.4%; 19 | 99.7%; 0 |
| usable, of all calls | 50.0% | 51.0% | 95.8% |
| calls hit, and usable: a crash | 51, 35% | 33, 6% | 10, 100% |
| a pause | 42, 57% | 45, 4% | 12, 100% |
| a cut | 191, 75% | 181, 0% | 200, 100% |
| congestion | 204, 83% | 139, 0% | 204, 97.1% |
| ten of London's relays, counted for each | 332, 60% | 305, 12% | 163, 96% |
| Paris goes dark | | 451, 9% | 121, 72% |
| a rolling restart of all, in 120 s | 23,804, 39% | 25,037, 39% | 7,513, 93% |
| a denial is in force at half the relays, and at all | 3.9, 9.0 s | 4.6, 9.1 s | 2.8, 4.6 s |
| a new directory, at all | 11.2 s | 10.6 s | 5.8 s |
| probes and link state a second, for the mean relay | 241 + 49 | 321 + 46 | 71 + 27 |
| recovery | broken, 8,308 times | broken, 9,762 times | broken, 180 times |
| at most once: packets delivered late | 6,149 | 25,608 | 195 |
| control | held | held, for 992,915 messages | held |
| admission | broken, 4 calls | broken, 16 calls | held |

- **No packet was repeated, foreign or corrupt.** Nearly all the late ones went to WebRTC parties, by up to 1.8 s. Their hosts stalled, so they were most likely [held up after the last edge](../bugs/packet-age/bug-held-up-after-the-last-edge.md), but that was not traced.
  Library callers' were at most 4 ms late, and the estimates of two hosts' clocks disagreed by up to 16.
- **Loss is judged over a whole call.** So in runs 4 and 5 the shares say more of the hosts that a fault's calls crossed than of the fault.
- **Why run 5's faults went so much worse than run 4's is not known.** All but one strike the four shared sites, whose hosts each put about 105,000 datagrams a second into their tunnels, against 58,000, and lost 4 to 5% there.
  Loss inside a site brings parity and watches, which may have kept that going. But both the hosts and the code were newer, so a regression is not ruled out.
- **It recovers.** In run 5 the new directory raised the fleet's loss to 17% for a moment, since 60 relays read it together on each full host. Then loss was back at 1 to 4%. [An earlier fleet](a-thousand-relays.md) stayed at 94%.
- The longest gaps that we traced, up to 18 s in run 4, were on a host from which the hypervisor withheld over half of its time. Those of run 6 were not traced.
- In run 4 another program had the port of Paris's store, so that host gave up. The stores' ports have moved.

## A quarter of it

`fleet-quarter.toml` has 2,100 relays and 7,500 calls. All were ready in 7 to 9 s. In each run control held, and recovery and "at most once" were broken.

| run | hosts | what had changed | valid | set up | usable | crash, pause, cut, congestion | denial | probes and link state |
|---|---|---|---|---|---|---|---|---|
| 1 | 35 | relays at nice 19 | yes | 81.8% | 50.7% | 3, 0, 0, 0% | 6.4 s | 270 |
| 2 | 35 | normal priority, and [a slower beat](../decisions/speed/a-slower-beat-on-a-crowded-host.md) | no | 98.9% | 87.7% | 98, 64, 57, 2% | 6.0 s | 196 |
| 3 | 60 | busy sites on two or three hosts; batch jobs; the nearest relay for a change | no | 98.2% | 85.0% | 90, 81, 99.5, 48% | 5.6 s | 311 |

## Wrong guesses, and what was mended

- **We lowered the relays' priority** to protect the tunnels and callers. That [starved them](a-thousand-relays-on-one-machine.md#with-calls).
- **We expected more hosts to help.** A site's inner hops then cross the tunnel, which doubled each host's share of that, and run 3's hosts lost 10% of their time to the hypervisor, the worst 61%.
- **A denial took 4 s to reach its first relay** in run 1. The command fetched and delivered the whole directory at relays picked by number, which may be across an ocean. It now picks those that answered soonest, and run 3 took 2 s, on other hosts.
- **A relay offered its whole directory to any neighbour that was silent,** if only for a stall. It now waits until the silence is longer. The gain was not measured by itself.

## Still open

- **Probes.** An idle relay sends about 30 a second. Each WebRTC party adds watches between siblings, at 100 datagrams a second for each pair that has no media to share. They are bounded only by the size of the site.
- **Link state follows jitter.** With 140 sites on late hosts some link always has news, so leaders send their siblings 25 bundles a second, and each empties the caches of paths. Those searches were about a tenth of the lanes' time.
- **A denial still writes and moves the whole directory,** and the command returns only after 9 to 11 s.
- A relay says that a directory "was changed after it was signed" when, most likely, its upload was only cut short. That was logged twice.
- A valid run needs hosts with cores of their own: 16 for a site of this load, by our estimate.
