# Probes for loss kept a site late

Status: mended

**Found by** [a run of 8,400 relays](../../experiments/the-fleet-on-hosts-that-fit.md). It is the brief's first failure of scale: the fleet sent 11 million probes a second.

**How it showed.** In about half of the sites each relay sent 1,500 to 3,900 probes a second, and in the others 50 to 190. A site's 60 relays shared one host. The storm began when that host was full for a few seconds, often before any call, and most storms lasted to the end.

**Cause.** A lane that is behind drops old probes, so its siblings see loss. Each trunk with a loss is then probed every 2 ms until clean samples outweigh it, up to 1,667 probes a second for each lane, and as many answers.
But samples are discarded while either end is behind, and the probes kept the host behind. So the doubt never ended. We read this in the code, and did not count the discarded samples.

**Wrong guesses.** We suspected the ring of watchers, which is off before any call; the check for isolation, which probes all siblings; and messages about the directory.
Stalls alone did not start it on one machine, nor in the simulator. Loss alone made a storm that ended with the loss. It took both.

**Fix** (`trunk/session/transmit.rs`). These probes are spaced by the host's recent lateness, as those on idle links already were.

One idle site of 60 ran on two cores. It lost 15% for 3 s, and a real-time thread took each core for up to 40 ms at a time, for 17 s. One run each, side by side on a busy machine:

| datagrams a second in the site | during the loss | 8 s after the last stall |
|---|---|---|
| before | 24,000 to 59,000 | 151,000 |
| after | 11,000 to 14,000 | 4,000 |

**Cost.** A lane that has lately stalled has only its burst of 100 probes to find a lossy sibling quickly. That delay was not measured. A site whose network really loses packets, on hosts that are on time, still probes at the full rate.

**Tests.** `a_late_host_sends_few_probes_to_measure_loss_inside_its_site`: 344 a second before, and 62 after.
