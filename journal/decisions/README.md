# Decisions

## Admission

- [A cheaper reroute](admission/a-cheaper-reroute.md)
- [A relay that falls behind](admission/a-relay-that-falls-behind.md)
- [Admitted calls come first](admission/admitted-calls-come-first.md)
- [Admitting against the burst](admission/admitting-against-the-burst.md)
- [An overloaded lane stays useful](admission/an-overloaded-lane-stays-useful.md)
- [Bidding for all of a dead edge's parties at once](admission/bidding-for-all-parties-at-once.md)
- [Bundling under overload, and what else kept the rows at peak load from their aims](admission/bundling-under-overload.md)
- [Calls admitted into a failure](admission/calls-admitted-into-a-failure.md)
- [Catching up after a takeover](admission/catching-up-after-a-takeover.md)
- [Counting the kernel's receiving](admission/counting-the-kernels-receiving.md)
- [How much is admitted](admission/how-much-is-admitted.md)
- [Moving without a stampede](admission/moving-without-a-stampede.md)
- [One load figure for each relay](admission/one-load-figure.md)
- [One steward for each site](admission/one-steward-for-each-site.md)
- [Overload makes less work](admission/overload-makes-less-work.md)
- [A lane's own calls before its guests, and more slack at a lone relay](admission/own-calls-before-guests.md)
- [Pacing onto a link](admission/pacing-onto-a-link.md)
- [Rates, not classes](admission/rates-not-classes.md)
- [Refuges that are too far](admission/refuges-that-are-too-far.md)
- [Refusing for want of processor time](admission/refusing-for-want-of-processor-time.md)
- [Room for callers away from home](admission/room-for-callers-away-from-home.md)
- [Single file on a narrow link](admission/single-file-on-a-narrow-link.md)
- [Slack by default](admission/slack-by-default.md)
- [Relays with room for only a few calls](admission/small-relays.md)
- [Telling wired callers, and putting off reviews](admission/telling-wired-callers-and-putting-off-reviews.md)
- [The first moments of an overload](admission/the-first-moments-of-an-overload.md)
- [Time for a lone neighbour's WebRTC calls](admission/time-for-a-lone-neighbour.md)
- [What a lane really inherits](admission/what-a-lane-really-inherits.md)
- [What a survivor is measured to inherit](admission/what-a-survivor-is-measured-to-inherit.md)
- [When the only link overflows](admission/when-the-only-link-overflows.md)

## Call control

- [A goodbye is written once, and edges tell of a denial](call-control/a-goodbye-is-written-once.md)
- [A lease on receipts](call-control/a-lease-on-receipts.md)
- [A void token finishes only a record of its own](call-control/a-void-token-finishes-only-its-own-record.md)
- [A window of messages](call-control/a-window-of-messages.md)
- [Control messages: directly first, or always through the store?](call-control/direct-first-or-always-store.md)
- [Hanging up without losing an acknowledged message](call-control/hanging-up-without-losing-messages.md)
- [Lives without state, and disks that lie](call-control/lives-without-state-and-disks-that-lie.md)
- [One protocol for every mailbox](call-control/one-protocol-for-every-mailbox.md)
- [Only a fresh start takes over](call-control/only-a-fresh-start-takes-over.md)
- [Printing a message exactly once](call-control/printing-a-message-exactly-once.md)
- [Relays order a party's runs](call-control/relays-order-a-partys-runs.md)

## Clients

- [A browser changes its address or its network](clients/a-browser-changes-its-network.md)
- [A lease by promises](clients/a-lease-by-promises.md)
- [A longer deadline for slow last miles](clients/a-longer-deadline-for-slow-last-miles.md)
- [A network that nobody announced](clients/a-network-that-nobody-announced.md)
- [A packet's age, for a client that can't tell it](clients/a-packets-age-for-a-stock-client.md)
- [A page that keeps its own call](clients/a-page-that-keeps-its-own-call.md)
- [A queue on the uplink must not silence the downlink](clients/a-queue-on-the-uplink.md)
- [A room collects the mail of its calls that are over](clients/a-room-collects-its-own-mail.md)
- [A service that mints](clients/a-service-that-mints.md)
- [A sidecar for media servers](clients/a-sidecar-for-servers.md)
- [A stalled TCP connection: stop writing, and do not reset it](clients/a-stalled-tcp-connection.md)
- [A TURN call keeps its place](clients/a-turn-call-keeps-its-place.md)
- [A wait is forgiven only on evidence](clients/a-wait-is-forgiven-only-on-evidence.md)
- [A will for a TURN call that has both ends at one relay](clients/a-will-for-a-call-at-one-relay.md)
- [Admitting a TURN call when it is used](clients/admitting-a-turn-call-when-it-is-used.md)
- [An unknown age counts as old](clients/an-unknown-age-counts-as-old.md)
- [Feedback in place of heartbeats](clients/feedback-in-place-of-heartbeats.md)
- [Floating addresses among stalls](clients/floating-addresses-among-stalls.md)
- [Floating addresses at the peak](clients/floating-addresses-at-the-peak.md)
- [Floating addresses](clients/floating-addresses.md)
- [Following a party by its stream](clients/following-a-party-by-its-stream.md)
- [Moving a browser between sites](clients/moving-a-browser-between-sites.md)
- [No relay drops the only copy](clients/no-relay-drops-the-only-copy.md)
- [One reader of RTP, for ICE and TURN](clients/one-reader-of-rtp.md)
- [One record for a stock party](clients/one-record-for-a-stock-party.md)
- [One way to join, for pages, phones, servers and TURN users](clients/one-way-to-join.md)
- [Pages and sidecars sign their echoes](clients/pages-and-sidecars-sign-their-echoes.md)
- [Peers in the fleet only](clients/peers-in-the-fleet-only.md)
- [Reaching a relay: two families, TCP, and the nearest site](clients/reaching-a-relay.md)
- [Receipts from the app, in place of guesses about its reader](clients/receipts-from-the-app.md)
- [Redundant audio on a lossy last mile](clients/redundant-audio-under-loss.md)
- [Ringing several devices](clients/ringing-several-devices.md)
- [Rooms of up to four, as calls in pairs](clients/rooms-of-calls-in-pairs.md)
- [Signed challenges, for stacks that ignore unsigned ones](clients/signed-challenges.md)
- [The edge as the far end of ICE](clients/the-edge-as-the-far-end-of-ice.md)
- [The rules of the ICE agent](clients/the-rules-of-the-ice-agent.md)
- [The rules of the TURN server](clients/the-rules-of-the-turn-server.md)
- [TURN for every network](clients/turn-for-every-network.md)
- [TURN on the overlay](clients/turn-on-the-overlay.md)
- [TURN without a caller](clients/turn-without-a-caller.md)
- [What a standby may send when a browser's edge dies](clients/what-a-standby-may-send.md)
- [Which site a TURN call uses](clients/which-site-a-turn-call-uses.md)

## Failover

- [A cheap takeover](failover/a-cheap-takeover.md)
- [A detour, or audio on both paths](failover/a-detour-or-audio-on-both-paths.md)
- [A last mile that stops](failover/a-last-mile-that-stops.md)
- [A witness for the edge](failover/a-witness-for-the-edge.md)
- [Audio first on the last mile](failover/audio-first-on-the-last-mile.md)
- [Audio through the fallback relay at the first suspicion](failover/audio-through-the-fallback-at-first-suspicion.md)
- [Braiding long hops](failover/braiding-long-hops.md)
- [Bytes between sites](failover/bytes-between-sites.md)
- [Detection time against false alarms](failover/detection-time-against-false-alarms.md)
- [Hubs, hot regions and dark sites](failover/hubs-and-dark-sites.md)
- [Leaving a relay that loses a little](failover/leaving-a-relay-that-loses-a-little.md)
- [Looking ahead for a dead neighbour](failover/looking-ahead-for-a-dead-neighbour.md)
- [One watcher for each site](failover/one-watcher-for-each-site.md)
- [Short headers](failover/short-headers.md)
- [Short hops against stretch](failover/short-hops-against-stretch.md)
- [Two watchers for each relay](failover/two-watchers-for-each-relay.md)
- [Video on a link that is too long for repair](failover/video-on-a-link-too-long-for-repair.md)
- [What a false alarm costs](failover/what-a-false-alarm-costs.md)
- [When a caller changes edge](failover/when-a-caller-changes-edge.md)

## Mailbox

- [A host starts alone first](mailbox/a-host-starts-alone-first.md)
- [An epoch in place of a date](mailbox/an-epoch-in-place-of-a-date.md)
- [Copying the log between gates](mailbox/copying-the-log-between-gates.md)
- [Fewer and fuller batches, and who waits](mailbox/fewer-and-fuller-batches.md)
- [Keys, leases and compaction](mailbox/keys-leases-and-compaction.md)
- [A cell on openraft and fjall](mailbox/openraft-and-fjall.md)
- [Registers in place of etcd: tried, and set aside](mailbox/registers-in-place-of-etcd.md)
- [Revoking a proxy's certificate](mailbox/revoking-a-proxys-certificate.md)
- [Storing less](mailbox/storing-less.md)
- [The gate before etcd](mailbox/the-gate-before-etcd.md)
- [What a cell keeps for a day](mailbox/what-a-cell-keeps-for-a-day.md)
- [Which etcd, and whether the gate must still write its log](mailbox/which-etcd.md)
- [Who remembers a revocation](mailbox/who-remembers-a-revocation.md)

## One hop

- [Clocks behind a queue](one-hop/clocks-behind-a-queue.md)
- [Copying video at the first sign of trouble](one-hop/copying-video-at-the-first-sign.md)
- [Dating from end to end](one-hop/dating-from-end-to-end.md)
- [Messages that can grow](one-hop/messages-that-can-grow.md)
- [Narrow paths, and one dead route among many](one-hop/narrow-paths-and-dead-routes.md)
- [One clock filter](one-hop/one-clock-filter.md)
- [One estimator and one scheduler](one-hop/one-estimator-and-one-scheduler.md)
- [Parity after a stall](one-hop/parity-after-a-stall.md)
- [Parity against bursts](one-hop/parity-against-bursts.md)
- [Paths that are only just in time](one-hop/paths-that-are-only-just-in-time.md)
- [Resend, parity, or both](one-hop/resend-parity-or-both.md)
- [Telling congestion from loss](one-hop/telling-congestion-from-loss.md)
- [Telling how long a datagram waited](one-hop/telling-how-long-a-datagram-waited.md)
- [The onset of a policer](one-hop/the-onset-of-a-policer.md)
- [What a full link sends, and how soon it is trusted again](one-hop/what-a-full-link-sends.md)

## Operations

- [A call's history: by user, with refusals, on each relay's own disk](operations/a-calls-history.md)
- [A client's own report in its call's record](operations/a-clients-own-report.md)
- [A dashboard for 8,400 relays](operations/a-dashboard-for-8400-relays.md)
- [A few voters, and leases by grant](operations/a-few-voters-and-leases-by-grant.md)
- [A plan by the relays' own rules](operations/a-plan-by-the-relays-own-rules.md)
- [An operator's old folder is not trusted](operations/an-old-folder-is-not-trusted.md)
- [Blame only what was measured](operations/blame-only-what-was-measured.md)
- [Bounded work for each relay](operations/bounded-work-for-each-relay.md)
- [A record of each call](operations/call-records.md)
- [Calls whose relays are stopped, but listed](operations/calls-whose-relays-are-stopped.md)
- [Drains that wait for room](operations/drains-that-wait-for-room.md)
- [A record's evidence where no meter is](operations/evidence-where-no-meter-is.md)
- [Floating addresses on a host](operations/floating-addresses-on-a-host.md)
- [Hosts that come and go](operations/hosts-that-come-and-go.md)
- [Hosts with several addresses, few descriptors or a proxy](operations/hosts-with-several-addresses-or-a-proxy.md)
- [Reading the directory one site at a time](operations/reading-the-directory-by-sites.md)
- [Call records without keepers](operations/records-without-keepers.md)
- [Relays that were removed, and may still run](operations/relays-that-were-removed-and-may-run.md)
- [Safe defaults, and no silent guess in a typed file](operations/safe-defaults-and-typed-files.md)
- [Spreading the directory](operations/spreading-the-directory.md)
- [The switches that are off by default](operations/switches-that-are-off.md)
- [Denials and drains are a list at the top of the directory](operations/the-list-at-the-top-of-the-directory.md)
- [Three crates for the daemon](operations/three-crates-for-the-daemon.md)
- [Upgrade only from 0.2.0](operations/upgrade-only-from-0-2-0.md)
- [Whatever renews a lease names the directory](operations/what-renews-a-lease-names-the-directory.md)

## Security

- [A flood of hellos](security/a-flood-of-hellos.md)
- [Changing keys under calls](security/changing-keys-under-calls.md)
- [Media keys across restarts](security/media-keys-across-restarts.md)
- [What one token can take](security/what-one-token-can-take.md)
- [What one user could deny to all](security/what-one-user-could-deny-to-all.md)

## Speed

- [A beat that fills a turn](speed/a-beat-that-fills-a-turn.md)
- [A budget for the big relay](speed/a-budget-for-the-big-relay.md)
- [A cheaper load generator](speed/a-cheaper-load-generator.md)
- [A fair rig over veth](speed/a-fair-rig-over-veth.md)
- [A flat profile: two small gains, and what gave none](speed/a-flat-profile.md)
- [A flow table, and a fast path](speed/a-flow-table-and-a-fast-path.md)
- [A lane count for each relay](speed/a-lane-count-for-each-relay.md)
- [A longer beat under load](speed/a-longer-beat-under-load.md)
- [A record that is cheap to fetch, and batches in stages](speed/a-record-that-is-cheap-to-fetch.md)
- [A slower beat on a crowded host](speed/a-slower-beat-on-a-crowded-host.md)
- [A steady packet by ICE: runs, a record in one piece, and calm reviews](speed/a-steady-packet-by-ice.md)
- [A store of blocks](speed/a-store-of-blocks.md)
- [A takeover on warm memory](speed/a-takeover-on-warm-memory.md)
- [A turn's bundles as one run, and less work for each of them](speed/a-turns-bundles-as-one-run.md)
- [AF_XDP behind the same interface as sockets](speed/af-xdp.md)
- [Delay only where it buys calls](speed/delay-only-where-it-buys-calls.md)
- [Huge pages and stalls](speed/huge-pages-and-stalls.md)
- [Lanes instead of shared state](speed/lanes-instead-of-shared-state.md)
- [Letting input gather](speed/letting-input-gather.md)
- [Looking for work that need not be done](speed/looking-for-work-that-need-not-be-done.md)
- [Stalls and storms](speed/stalls-and-storms.md)
- [TCP past the peak](speed/tcp-past-the-peak.md)
- [The kernel's part of a packet, and the build profile](speed/the-kernels-part-of-a-packet.md)
- [The other ways in](speed/the-other-ways-in.md)
- [The packets of stock clients](speed/the-packets-of-stock-clients.md)
- [The target's calls in the benchmark](speed/the-targets-calls-in-the-benchmark.md)
- [TURN on the lanes](speed/turn-on-the-lanes.md)
- [Two relays for a packet](speed/two-relays-for-a-packet.md)
- [Waiting for memory](speed/waiting-for-memory.md)
- [What a packet costs](speed/what-a-packet-costs.md)
- [What a sidecar's packet costs](speed/what-a-sidecars-packet-costs.md)
- [What a TURN packet fetches](speed/what-a-turn-packet-fetches.md)
- [What the heir of TURN calls does first](speed/what-an-heir-does-first.md)
- [Why cheaper packets admit few more calls](speed/why-cheaper-packets-admit-few-more-calls.md)

## Testing

- [A big rig that can be believed](testing/a-big-rig-that-can-be-believed.md)
- [A rig for a herd on separate hosts](testing/a-herd-on-separate-hosts.md)
- [A relay of 40,000 calls, on one machine](testing/a-relay-of-40000-calls-on-one-machine.md)
- [A stricter judge, and the baseline](testing/a-stricter-judge.md)
- [A TURN caller for the simulator and the lab](testing/a-turn-caller-for-the-rigs.md)
- [Emulating real queues and last miles](testing/emulating-real-queues-and-last-miles.md)
- [Emulating the network outside the relays](testing/emulating-the-network.md)
- [Judging a change by rates, and not by pinned seeds](testing/judging-a-change-by-rates.md)
- [Leaving out the packets that a last mile lost or held](testing/leaving-out-a-last-miles-packets.md)
- [Load from hosts that do not confer](testing/load-from-hosts-that-do-not-confer.md)
- [Measuring at peak load](testing/measuring-at-peak-load.md)
- [Records that are cheap to write and hard to fool](testing/records-and-the-checker.md)
- [Testing with seven real WebRTC stacks](testing/seven-real-stacks.md)
- [Simulating on many cores, with the same result on any number](testing/simulating-on-many-cores.md)
- [Tests side by side](testing/tests-side-by-side.md)
- [A table of the main number, by kind of fault and of call](testing/the-fault-table.md)
- [The lab on AF_XDP](testing/the-lab-on-af-xdp.md)
- [Twelve limits, and a finite list of wrong answers](testing/twelve-limits.md)
- [What modelled calls pay](testing/what-modelled-calls-pay.md)

<!-- Written by scripts/journal_index.py. -->
