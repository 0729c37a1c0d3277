# A mended link stayed lossy, or on trial, for over a minute

Status: mended

**Found by** a tester, in the demo. The dashboard was right about the link state, so routing avoided those links for as long.

**How it showed.** Two links lost 10% for 20 s. They "lost 5%" 80 s after that had ended, and one still "lost 3%" after 130 s. A link that had been 80 ms slower stayed "on trial" for 80 s.

| | cause | fix |
|---|---|---|
| loss | a trunk averages 400 datagrams. Calls leave a lossy link, and an idle trunk in the demo sends one in 2 s. Only a trunk that had lost over 15% was probed faster, and forgot | a relay's trunk that has lost over 2%, and then nothing for 5 s, is probed eight times a second, within the budget for samples. It forgets after a run without a loss in which six were due (`trunk/measure/loss.rs`) |
| on trial | a host's stall looks like a queue, so it undid any rise of the RTT that had not held steady within 1 ms, which with jitter is seldom. The link's delay fell back and rose again four times in 20 s, and each rise doubled its hold-down | a rise that has stood for 2 s is the path's own (`trunk/measure/round_trip.rs`) |

The second did not show in the simulator, whose hosts did not stall, nor in every run of the demo. It showed once the dashboard told each change of the delay.

**Now.** In one run of the demo both lossy links were clear 18 s after their loss had ended, and the slow link's trial was over after 24 s.

**A third cause.** In that run, with 24 relays on three busy cores, the slow link still read its old delay twice, for a second each time, and the feed said that it had come back.
On a host that stalls, an idle trunk takes any rise of less than three stalls for lateness, and so keeps its old RTT for good. Once the calls have left the link, such trunks outvote those that took the rise, by turns.

| option | |
|---|---|
| Let every trunk take the rise | The RTTs of a crowded host would follow its stalls, which is what that patience prevents |
| Raise the RTT to the floor of the last seconds | An idle trunk's floor rises by 20 ms for one late sample. Not tried |
| **A trunk whose last sample is as slow as the published delay does not vote to lower that** (`leader/src/gateway.rs`) | It never raises a delay, and one quick sample frees it |

In a story, one of four relays stalls five times a second, for up to 20 to 150 ms. In 50 s the link went back to its old delay up to 18 times, on 8 seeds of 12. It now does on none.

**Tried first.** Probing fast for as long as the loss is over 2%. That spends the probes while the link is still bad, and on thin links just as calls leave them.

**Cost.** A link that always loses over 2% gets up to eight probes a second on each idle trunk. About one loss in 400 makes such a trunk read as sound for some seconds, which the median of a link's trunks mostly hides.

**Tests.** `an_idle_link_is_seen_to_be_mended_within_half_a_minute` and `a_link_that_has_grown_slower_does_not_read_its_old_delay_while_hosts_stall` (relay stories), and `a_stall_undoes_a_new_rise_and_not_one_that_has_stood`.
