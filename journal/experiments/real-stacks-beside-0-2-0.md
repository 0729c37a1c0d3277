# Seven real stacks, beside 0.2.0

**The question.** Stock clients' packets are now dropped at more signs of age, and as more kinds of copy. Does a call with no fault lose more than in 0.2.0?

**The run.** `tests/stacks/run --long 40 --way ice --way turn`, once for each program, on three cores of a busy machine. Each figure is the least share that any flow had of its nominal rate, so it also counts what a starved sender never sent.

| stack | ICE, now | 0.2.0 | TURN, now | 0.2.0 |
|---|---|---|---|---|
| Chromium | 99.8% | 100% | 99.8% | 99.8% |
| Firefox | 96.8% | 97.5% | 97.0% | 97.0% |
| pion | 100% | 100% | 100% | 100% |
| aiortc | 94.5% | 95.2% | 94.5% | 95.2% |
| GStreamer | 99.5% | 99.5% | 99.8% | 99.5% |
| libdatachannel | 99.2% | 99.5% | 99.2% | 99.5% |
| werift | 99.2% | 99.2% | 99.2% | 99.2% |

**The answer.** They are within 0.7 points. One run can't say whether that is noise, but no counter of the present relays showed a packet dropped as late or as a copy.

These calls have steady audio, and so missed [a loss of data beside slow video](../bugs/turn/bug-a-report-first-in-a-stall-came-late.md) that a tester found. With that mended, libdatachannel and aiortc got 57 of 57 messages beside one frame a second, by ICE and by TURN.
