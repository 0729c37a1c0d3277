# Journal

One file for each decision: the problem, the options with their figures, the choice, and what we got wrong on the way.
The figures are those of the day, and are not measured again. [The README](../README.md#results) leads to the current ones.

## Read these first

1. [A detour, or audio on both paths](a-detour-or-audio-on-both-paths.md): why failover is local repair
2. [What a false alarm costs](what-a-false-alarm-costs.md): how quickly a failure can be declared
3. [Resend, parity, or both](resend-parity-or-both.md): loss recovery on one hop
4. [One estimator and one scheduler](one-estimator-and-one-scheduler.md): congestion control
5. [One clock filter](one-clock-filter.md): a packet's age, without synchronised clocks
6. [One steward for each site](one-steward-for-each-site.md): who grants reservations
7. [Moving without a stampede](moving-without-a-stampede.md): rerouting many calls without oscillation
8. [Directly first, or always through the store?](direct-first-or-always-store.md): call control, exactly once
9. [A lane count for each relay](a-lane-count-for-each-relay.md): using many cores
10. [Each mechanism, switched off](each-mechanism-switched-off.md): what each one is worth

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
| thrift; single file; a link's rest | removed; [congestion](../docs/congestion.md) describes what there is now |

## All entries

**Failing over**
- [A detour, or audio on both paths](a-detour-or-audio-on-both-paths.md)
- [Braiding long hops](braiding-long-hops.md)
- [Short hops against stretch](short-hops-against-stretch.md)
- [Bytes between sites](bytes-between-sites.md)
- [Detection time against false alarms](detection-time-against-false-alarms.md)
- [What a false alarm costs](what-a-false-alarm-costs.md)
- [Hubs, hot regions and dark sites](hubs-and-dark-sites.md)
- [When a caller changes edge](when-a-caller-changes-edge.md)
- [A witness for the edge](a-witness-for-the-edge.md)
- [Audio first on the last mile](audio-first-on-the-last-mile.md)
- [A last mile that stops](a-last-mile-that-stops.md)
- [Short headers](short-headers.md)

**One hop**
- [Resend, parity, or both](resend-parity-or-both.md)
- [Parity against bursts](parity-against-bursts.md)
- [Parity after a stall](parity-after-a-stall.md)
- [One estimator and one scheduler](one-estimator-and-one-scheduler.md)
- [Telling congestion from loss](telling-congestion-from-loss.md)
- [One clock filter](one-clock-filter.md), which replaced the mechanisms of the next three
- [Clocks behind a queue](clocks-behind-a-queue.md)
- [Dating from end to end](dating-from-end-to-end.md)
- [Paths that are only just in time](paths-that-are-only-just-in-time.md)

**Capacity and admission**
- [One steward for each site](one-steward-for-each-site.md)
- [Moving without a stampede](moving-without-a-stampede.md)
- [Pacing onto a link](pacing-onto-a-link.md)
- [Single file on a narrow link](single-file-on-a-narrow-link.md)
- [When the only link overflows](when-the-only-link-overflows.md)
- [Admitted calls come first](admitted-calls-come-first.md)
- [Calls admitted into a failure](calls-admitted-into-a-failure.md)
- [How much is admitted](how-much-is-admitted.md)
- [Relays with room for only a few calls](small-relays.md)
- [Room for callers away from home](room-for-callers-away-from-home.md)
- [Refuges that are too far](refuges-that-are-too-far.md)

**Call control**
- [Control messages: directly first, or always through the store?](direct-first-or-always-store.md)
- [Hanging up without losing an acknowledged message](hanging-up-without-losing-messages.md)
- [Lives without state, and disks that lie](lives-without-state-and-disks-that-lie.md)
- [Printing a message exactly once](printing-a-message-exactly-once.md)
- [The gate before etcd](the-gate-before-etcd.md)
- [Which etcd, and whether the gate must still write its log](which-etcd.md)
- [Copying the log between gates](copying-the-log-between-gates.md)
- [Keys, leases and compaction](keys-leases-and-compaction.md)

**Keys and attackers**
- [Media keys across restarts](media-keys-across-restarts.md)
- [Changing keys under calls](changing-keys-under-calls.md)
- [What one token can take](what-one-token-can-take.md)
- [A flood of hellos](a-flood-of-hellos.md)

**Speed**
- [The baseline](the-baseline.md)
- [Two runs of the benchmark](two-runs-of-the-benchmark.md)
- [Lanes instead of shared state](lanes-instead-of-shared-state.md)
- [A lane count for each relay](a-lane-count-for-each-relay.md)
- [Letting input gather](letting-input-gather.md)
- [What a packet costs](what-a-packet-costs.md)
- [Looking for work that need not be done](looking-for-work-that-need-not-be-done.md)
- [Waiting for memory](waiting-for-memory.md)
- [Huge pages and stalls](huge-pages-and-stalls.md)
- [Stalls and storms](stalls-and-storms.md)
- [A relay that falls behind](a-relay-that-falls-behind.md)
- [Why the big relay's death was not survived](why-the-big-relay-was-not-survived.md)
- [Refusing for want of processor time](refusing-for-want-of-processor-time.md)
- [One load figure for each relay](one-load-figure.md)

**Clients and operators**
- [TURN on the overlay](turn-on-the-overlay.md)
- [The edge as the far end of ICE](the-edge-as-the-far-end-of-ice.md)
- [A page that keeps its own call](a-page-that-keeps-its-own-call.md)
- [What one user could deny to all](what-one-user-could-deny-to-all.md)
- [A dashboard for 8,400 relays](a-dashboard-for-8400-relays.md)

**Finding out whether it works**
- [Records that are cheap to write and hard to fool](records-and-the-checker.md)
- [Emulating the network outside the relays](emulating-the-network.md)
- [Emulating real queues and last miles](emulating-real-queues-and-last-miles.md)
- [Simulating on many cores, with the same result on any number](simulating-on-many-cores.md)
- [Earlier runs in the lab](earlier-runs-in-the-lab.md)
- [What the sweep found](what-the-sweep-found.md)
- [The first sweep under the stricter judge](the-sweep-under-the-stricter-judge.md)
- [Two findings in the ledgers, and a refusal](two-findings-in-the-ledgers.md)
- [Three million calls in the simulator](three-million-calls-in-the-simulator.md)
- [What only the full size showed](what-the-planet-found.md)
- [What modelled calls pay](what-modelled-calls-pay.md)
- [Load from hosts that do not confer](load-from-hosts-that-do-not-confer.md)
- [Runs on separate machines](runs-on-separate-machines.md)
- [Checking from outside, on many machines](checking-from-outside-on-many-machines.md)
- [What the check from outside found](what-the-outside-check-found.md)
- [Rates, not classes](rates-not-classes.md)
- [Each mechanism, switched off](each-mechanism-switched-off.md)
- [A stricter judge, and the baseline](a-stricter-judge.md)
- [Narrow paths, and one dead route among many](narrow-paths-and-dead-routes.md)
- [Reaching a relay: two families, TCP, and the nearest site](reaching-a-relay.md)
- [Messages that can grow](messages-that-can-grow.md)
- [A record of each call](call-records.md)
- [A packet's age, for a client that can't tell it](a-packets-age-for-a-stock-client.md)
- [TURN without a caller](turn-without-a-caller.md)
- [Spreading the directory](spreading-the-directory.md)
- [A thousand relays](a-thousand-relays.md)
