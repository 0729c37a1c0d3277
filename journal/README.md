# Journal

One file for each decision: the problem, the options with their figures, the choice, and what we got wrong on the way.
The figures are those of the day, and are not measured again. [The README](../README.md#results) leads to the current ones.

| folder | holds |
|---|---|
| [decisions](decisions/README.md) | why each mechanism is as it is, by topic |
| [experiments](experiments/README.md) | measurements and trials, and what they found |
| [bugs](bugs/README.md) | each bug, by topic. Its `Status:` line says whether it is open, partly mended or mended, or that no fix is possible |
| [history](history/README.md) | older changelogs and results, and the finer rules that the manual leaves out |

Entries name releases by commit. [The changelog](../CHANGELOG.md#which-build-is-which) has their numbers.

After you add an entry or change a status, run `scripts/journal_index.py`.

## Read these first

1. [A detour, or audio on both paths](decisions/failover/a-detour-or-audio-on-both-paths.md): why failover is local repair
2. [What a false alarm costs](decisions/failover/what-a-false-alarm-costs.md): how quickly a failure can be declared
3. [Resend, parity, or both](decisions/one-hop/resend-parity-or-both.md): loss recovery on one hop
4. [One estimator and one scheduler](decisions/one-hop/one-estimator-and-one-scheduler.md): congestion control
5. [One clock filter](decisions/one-hop/one-clock-filter.md): a packet's age, without synchronised clocks
6. [One steward for each site](decisions/admission/one-steward-for-each-site.md): who grants reservations
7. [Moving without a stampede](decisions/admission/moving-without-a-stampede.md): rerouting many calls without oscillation
8. [Directly first, or always through the store?](decisions/call-control/direct-first-or-always-store.md): call control, exactly once
9. [A lane count for each relay](decisions/speed/a-lane-count-for-each-relay.md): using many cores
10. [Each mechanism, switched off](experiments/each-mechanism-switched-off.md): what each one is worth

## Old words

The entries keep the words and file names of their day, and some describe mechanisms that have since been removed.

| in the journal | now |
|---|---|
| steward; its office | site leader; its term |
| row; edition | link-state advertisement (LSA); sequence number |
| room; books; tariff | capacity or bandwidth; reservation table; bandwidth model |
| ask; claim; holdings | reservation request; refresh; local reservations |
| guest; host (at an edge) | client session; call leg |
| mate; refuge; lodging; meeting place | sibling; fallback site; remote access; rendezvous point |
| escort; lot | start-up copies; hash bucket |
| strain; overwork | CPU load; CPU overload |
| frame (between relays); parcel; born; due | packet; payload; sent at; deadline |
| gate (of a link); line; spare; trickle | shaper or scheduler; queue; best effort; minimum video rate |
| door; lobby; knock; ration | handshake responder; accept queue; hello; rate limit |
| dating; life | clock offset; incarnation |
| letter; line; shelf; office (of a cell) | message fragment; message stream; sequence range; store proxy |
| stage; siege; throng; crowd; diary | emulation; attack tests; fluid model; load generator; party record |
| thrift; single file; a link's rest | removed; [congestion](../docs/design/congestion.md) describes what there is now |
