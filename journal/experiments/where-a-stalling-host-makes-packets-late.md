# Where a stalling host makes packets late

**The question.** In [the fleet's runs](the-fleet-on-hosts-that-fit.md) WebRTC parties got packets that had taken up to 1.1 s, though the runs were valid. Did a relay send those too late, or were they held up [where no relay sees](../decisions/testing/twelve-limits.md#late-where-no-relay-sees)?

**The suspects.** A packet can wait in a relay's socket before it is dated, in its shaper or queues, or between its last look at the clock and the system call. Clock offsets that were learned in a stall could hide an age. Or the wait was in the rig: in a caller, or in a tunnel between hosts.

## Method

`meshline lab host` ran three sites of three relays, each site in a network namespace with its own callers, on four cores of a busy machine. There were 50 WebRTC calls at once, a tenth with video. A site went dark for 3 s, and then every relay was restarted.
A capture in each namespace timed every RTP packet as it left its sender, and again as it left its last edge. Its header is the same at both points, and all had one clock. So the age at the last edge owes nothing to the relays' estimates, or to the judge.
Packets that leave in one system call show as their first, so the capture has fewer than were delivered: 85% with the tunnels.

Each suspect was held up in turn, about every 2 s, for a tenth of the longest time to all of it. A tunnel's stall was a queue in front of a host, whose rate fell to almost nothing.

## Results

| what was held up | left a last edge | the oldest then | delivered late | the longest delay | valid |
|---|---|---|---|---|---|
| each relay and each whole site, stopped for up to 1.2 s | 163,831 | 361 ms | 0 | 362 ms | yes |
| all nine relays on one core, at nice 10 beside three busy loops | 72,308 | 349 ms | 0 | 349 ms | yes |
| the callers, stopped for up to 0.8 s | 184,749 | 246 ms | 2,047 | 1,284 ms | no |
| whole sites as above, and **the tunnels** for up to 1 s; three runs | 149,879; 159,417; 149,482 | 361; 362; 360 ms | 514; 938; 297 | **989; 1,010; 959 ms** | **yes** |

The emulated network gave the same for relays, with four sites up to 200 ms apart and no capture. With single relays stopped, whole sites stopped, or all starved, the longest delays were 397, 398 and 395 ms, counting the library's.
So did the simulator, where only the stalls of callers made packets late.

**No packet left a relay late.** The last row is the fleet's symptom: a valid run, and delays of a second. While a site's relays stall, its parties move to the next site, and a fifth of all packets then cross a tunnel after their last edge. The judge calls a run invalid when its callers stall, but knows nothing of its tunnels.
A tunnel that stalls before the first edge did no such harm, since timestamps show that wait.

**What this does not show.** The fleet's own late packets were not captured, and its records are gone. Its tunnels did run on the same full cores, below the priority of the lanes and the callers. That they held those packets is the likeliest cause, and no proof.

**The limit.** [No relay can drop such a packet](../bugs/packet-age/bug-held-up-after-the-last-edge.md). The library and `clients/js` do, at the receiver.
`stalls_of_a_second_make_packets_late_only_if_they_are_a_stock_receivers_own` keeps both halves: a stalling relay delivers nothing late, and a stalling receiver is given late packets only if it is a stock client.
