# Relays order a party's runs

**The problem.** A run's stream is an ordered number, but it gets that only from its first record. Before that, the devices' wall clocks ordered two runs, and a fast clock let an old device
[replace](../../bugs/call-control/bug-an-earlier-process-supersedes-a-later-one.md) or [hang up](../../bugs/call-control/bug-a-fast-clock-lets-an-old-device-hang-up.md) the live one.
And a run that heard no mailbox could not tell an outage from having been replaced.

**Options.** Only the last was built.

| who gives the order | why not |
|---|---|
| The store, by the order of first records | Whichever run retries first wins. The earlier would win half of the races after an outage, even with right clocks |
| The other party | It is absent while a call rings, and after it has gone |
| The relays' wall clocks, in place of the devices' | Two relays' clocks can be wrong too, and be stepped |
| A relay that both runs reach, by its monotonic clock | chosen |

**The rule** (`wire/src/sightings.rs`). A run tells each relay that it connects to how long it has been running. Edge, standby and fallback follow from the call's name, so two runs nearly always share one.
The relay keeps a party's last eight runs until ten minutes after its last session, and tells each when the others started and were last heard, counted from its own start.
A rendezvous point that has two runs at different edges tells both edges. That gives no order, but shows that there is a rival.

- A run that was held up waits up to 0.5 s for that word before it replaces a record. It gives way to a later run.
- While the mailbox is silent, a run takes no message that may be stored if it has had a rival since it last read its record.
- One that has none takes them on the sender's word, with the mark. Its relays' word alone was tried, and [a cut can make that untrue](../../bugs/call-control/bug-a-cut-passed-for-an-outage.md).

**Cost.** One small signal on each of a caller's three sessions. One more, and its answer, with each retry to the mailbox, and four a second while an app waits for its lease.
By the sizes of the types, about 100 bytes at a relay for each leg, and about 10 MB a lane for those that have left. Simulated callers and the benchmarks have no wall clock and introduce themselves to nobody, so this was not measured at scale.
A stolen relay can lie about rivals. It can then end a run that has no record yet, or let a replaced one repeat a message during an outage.

**What is left.** `started_ms` stays in the record, and decides if no relay has seen both runs: their tokens name other sites, or the relays have restarted or run 0.2.0.
To give way there too would end, as `lost`, each party that restarts without state while its site has a power cut. A hang-up that was held up no longer goes by those clocks.

**Checks.** 102,000 fresh histories held (six kinds, seeds 82000000 to 82017000), and so did 300 calls of `restarts/last_words.py`.
That was before a tester found three bugs of this change, which those missed: [a cut](../../bugs/call-control/bug-a-cut-passed-for-an-outage.md), [a passing run](../../bugs/call-control/bug-a-run-that-never-took-over-stopped-messages.md) and [a repeated hang-up](../../bugs/call-control/bug-a-hang-up-while-offline-was-forgotten.md).
