# Refused calls made admitted calls unusable

Status: partly mended

**How it showed.** With no fault, 2,500 refused calls made all 50 admitted ones on a link of 100 Mbit/s unusable. On 8 Mbit/s, 100 were enough.
Seed 8001086 of the first sweep overbooked a ledger for a related reason.

**Cause.** A refused call sends a few kB of signals over the link, and they were in the control class, above admitted video.
A link had no shaper until its first media, so the first signals overran it, which was taken for congestion.
And each joining caller pinged every relay that its credential names at other sites. Those datagrams pass no scheduler.

**Fix.** The signals of a leg that is not admitted, requests for new bandwidth and their answers, and such a leg's own messages and
status are best effort. Best effort gives a link its shaper. A caller pings one relay at each other site.

**What it cost.** In a surge, calls wait longer for their answer, since they get only what admitted media leaves: of 1,000 calls placed at once
on the link of 8 Mbit/s, half were still unanswered after 4 s. If the one relay that is pinged is dead, its site is not found to be nearer.

**What is left.** The remaining pings, where callers' datagrams share the link between two sites. A relay can't rank what it has not yet received.
Callers would have to spread their pings over a time that grows with their number, which they don't know.

**Tests.** `refused_calls_take_nothing_from_admitted_ones` and `the_first_signals_on_a_link_are_shaped`, in `sim/tests/found/admission.rs`.
`known_issue_the_pings_of_thousands_of_callers_fill_a_thin_link` is expected to fail.
