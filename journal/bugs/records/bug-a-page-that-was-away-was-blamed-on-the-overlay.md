# A page that was away was blamed on the overlay

Status: mended.

**Found by** a tester of the dashboard and the calling example, in a browser.

**How it showed.** B left its page for 15 s and came back to the same edge. There was no fault. The record said "unusable because of the overlay", and gave the audio for A a worst gap of 41 ms.
All five calls with an absence of 8 to 31 s were blamed so. A reload that changed edge was recorded as usable.

**Causes,** from a capture.

- B came back with a new SSRC, and a meter takes the time before a new stream for nothing at all. A restart of the library was missed in the same way.
- A's browser stopped sending while B was away, and sent 770 packets within a second when B was back. A's edge counted them, and dropped most as over the rate. That was the "loss in the overlay".
- The browser then numbered 100 to 140 probes a second among its audio. Each that an edge dropped counted as lost audio.

**Fix.** The silence before a party's new streams is a gap, and its own. Audio can lose no more packets than its clock has room for. [The decision](../../decisions/operations/blame-only-what-was-measured.md) has the rules, and their figures.
The same steps now give "B's own network or device", and a gap of 15.5 s.

**Cost.** One optional field in a stretch's line, and four bytes in a meter. The held packets still show as loss in B's `at_edge`, though nobody is blamed for them.

**Tests.** `no_record_is_wrongly_usable_or_blames_the_wrong_part_and_few_say_unknown` and `probes_that_are_numbered_among_audio_and_dropped_are_no_loss_of_audio`. Among the findings' cases: `screens/records.mjs absence`.
