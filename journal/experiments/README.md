# Experiments

- [`61ee3f41` at peak load](61ee3f41-at-peak-load.md)
- [A fleet's record under faults, after packed mail and moves between sites](a-fleets-record-after-packing-and-moves.md)
- [A fleet's record under faults, while its relays refuse calls](a-fleets-record-at-capacity.md)
- [A full fleet under faults, with every kind of client](a-full-fleet-with-every-kind-of-client.md)
- [A herd on real processes](a-herd-on-real-processes.md)
- [Why a page's first audio was late](a-pages-first-audio.md)
- [Design review of what was added since 0.2.1](a-review-of-the-stock-clients-code.md)
- [A thousand relays on one machine](a-thousand-relays-on-one-machine.md)
- [A thousand relays](a-thousand-relays.md)
- [Acknowledged and not delivered: slow mail, or lost mail?](acknowledged-and-not-delivered.md)
- [Cheaper packets, beside 0.3.0](cheaper-packets-beside-0-3-0.md)
- [Checking the promises from outside, at peak load](checking-from-outside-at-peak-load.md)
- [Checking from outside, on many machines](checking-from-outside-on-many-machines.md)
- [Dark sites, the fault table and the sweeps at 0.3.0](dark-sites-and-the-fault-table-at-0-3-0.md)
- [Each mechanism, switched off](each-mechanism-switched-off.md)
- [Earlier runs in the lab](earlier-runs-in-the-lab.md)
- [Every kind of client at peak load, under faults](every-client-at-peak-load.md)
- [Failures at peak load](failures-at-peak-load-traced.md)
- [Finding a browser's dark site sooner](finding-a-browsers-dark-site-sooner.md)
- [Floating addresses and `join`, as their users meet them](floating-addresses-and-join-as-a-user.md)
- [Floating addresses, measured](floating-addresses-measured.md)
- [Floating addresses, and TURN's calls on the overlay](floating-addresses-tried-from-outside.md)
- [Large sites under faults, checked from outside](large-sites-under-faults.md)
- [The later mechanisms, switched off](later-mechanisms-switched-off.md)
- [Leads that were not followed](leads-that-were-not-followed.md)
- [Lost links, survivors, and cases for the dashboard](lost-links-survivors-and-the-dashboards-cases.md)
- [Moving a coturn app to Meshline 0.3.0, by the manual](moving-a-coturn-app-by-the-manual.md)
- [Open finds that have no entry of their own](open-finds-without-an-entry.md)
- [Call control and the mailbox, tried from outside (0.3.0, `bf85ed7c`)](packed-mail-tried-from-outside.md)
- [Peak load after the wrong answers were mended](peak-load-after-the-wrong-answers.md)
- [Failures at peak load, at 0.2.0](peak-load-at-0-2-0.md)
- [Failures at peak load, before and after the redesign](peak-load-before-and-after.md)
- [Failures at peak load, with bids at once](peak-load-with-bids-at-once.md)
- [Failures at peak load, with the flow table](peak-load-with-the-flow-table.md)
- [Random flips and restores of a cell](random-flips-and-restores.md)
- [Seven real stacks, beside 0.2.0](real-stacks-beside-0-2-0.md)
- [Real stacks by TURN, on four kinds of network](real-stacks-by-turn-on-four-networks.md)
- [Reloads, frozen video and slower links, as a user meets them](reloads-freezes-and-slower-links-as-a-user.md)
- [Hosts that return, and an upgrade from 0.3.0, tried from outside](returning-hosts-and-an-upgrade-tried-from-outside.md)
- [Clients and connectors: finds in Meshline 0.3.0](rooms-and-phones-tried-from-outside.md)
- [Runs on separate machines](runs-on-separate-machines.md)
- [Sidecars under faults, the C library, and Firefox by TLS](sidecars-the-c-library-and-firefox-by-tls.md)
- [Testing the fixes to the TURN server](testing-the-fixes-to-turn.md)
- [Tests that changed after 0.2.0](tests-that-changed-after-0-2-0.md)
- [Are the tests that changed after `6a4c57e6` as strict?](tests-that-changed-after-6a4c57e6.md)
- [Tests that gave way after 0.3.0](tests-that-gave-way-after-0-3-0.md)
- [Tests that gave way before 0.2.0](tests-that-gave-way-before-0-2-0.md)
- [The baseline](the-baseline.md)
- [The dashboard and the calling example, in a browser](the-dashboard-and-the-example-in-a-browser.md)
- [The fault table at 0.2.0](the-fault-table-at-0-2-0.md)
- [The figures of 0.3.0](the-figures-of-0-3-0.md)
- [The fixes at peak load, beside 0.3.0](the-fixes-at-peak-load-beside-0-3-0.md)
- [The fixes to floating addresses, ICE's election and the sidecar, under faults](the-fixes-to-floating-addresses-and-the-election-under-faults.md)
- [The fixes to rooms, pages and the calling example, tried from outside](the-fixes-to-rooms-tried-from-outside.md)
- [The fleet on hosts that fit](the-fleet-on-hosts-that-fit.md)
- [The flow table, the fast path and AF_XDP under faults](the-flow-table-under-faults.md)
- [The hardest rows at peak load, beside the release](the-hardest-rows-beside-the-release.md)
- [The herd at full size](the-herd-at-full-size.md)
- [The last fixes to TURN, gateways and votes](the-last-fixes-to-turn-gateways-and-votes.md)
- [The library on other systems](the-library-on-other-systems.md)
- [The media path of WebRTC parties by ICE, and of the library (0.3.0, `bf85ed7c`)](the-media-path-under-cuts-and-restarts.md)
- [The operator's tools in 0.3.0 (`bf85ed7c`)](the-operators-tools-under-an-autoscaler.md)
- [The outside check after the redesigns](the-outside-check-after-the-redesigns.md)
- [The checks from outside, before 0.3.0](the-outside-suites-before-0-3-0.md)
- [The planet after the redesigns](the-planet-after-the-redesigns.md)
- [The runbook, followed by hand](the-runbook-followed-by-hand.md)
- [The runbook's procedures under calls, at 0.3.0](the-runbook-under-calls-at-0-3-0.md)
- [The short cuts on a packet's way, read and tried](the-short-cuts-read-and-tried.md)
- [The first sweep under the stricter judge](the-sweep-under-the-stricter-judge.md)
- [The testers' cases after the first fixes](the-testers-cases-after-the-first-fixes.md)
- [The whole fleet on separate machines](the-whole-fleet-on-separate-machines.md)
- [The whole suites on real processes, after the fixes to 0.2.0](the-whole-suites-after-0-2-0.md)
- [Thin trunks, and a rush of set-ups: where each breaks](thin-trunks-and-a-rush-of-set-ups.md)
- [Three million calls in the simulator](three-million-calls-in-the-simulator.md)
- [Three versions in turn](three-versions-in-turn.md)
- [TURN's new admission and the new records, as users meet them](turn-and-records-as-users-meet-them.md)
- [TURN callers at peak load](turn-at-peak-load.md)
- [Two findings in the ledgers, and a refusal](two-findings-in-the-ledgers.md)
- [Two runs of the benchmark](two-runs-of-the-benchmark.md)
- [Void tokens, marks and stores, tried from outside](void-tokens-and-stores-tried-from-outside.md)
- [What breaks the first promise in the sweeps](what-breaks-the-first-promise-in-the-sweeps.md)
- [What each new constant and flag buys](what-each-new-constant-and-flag-buys.md)
- [What Meshline assumes about hosts, networks and standards](what-relays-assume-about-hosts.md)
- [What the fixes cost](what-the-fixes-cost.md)
- [What the check from outside found](what-the-outside-check-found.md)
- [What only the full size showed](what-the-planet-found.md)
- [How much of the sweep's failures comes from ledgers and grants](what-the-sweep-blames-on-ledgers.md)
- [What the sweep found](what-the-sweep-found.md)
- [What the sweeps still find](what-the-sweeps-still-find.md)
- [What the sweep with TURN callers still finds](what-the-turn-sweep-still-finds.md)
- [Where a big relay's recovery goes](where-a-big-relays-recovery-goes.md)
- [Where a packet's time goes, at the load where calls are refused](where-a-packets-time-goes.md)
- [Where a stalling host makes packets late](where-a-stalling-host-makes-packets-late.md)
- [Does recovery keep full relays overloaded?](whether-recovery-keeps-relays-overloaded.md)
- [Who held the late packets](who-held-the-late-packets.md)
- [Whole calls beside coturn, over veth](whole-calls-beside-coturn-over-veth.md)
- [Whole sites and only links under faults](whole-sites-and-only-links-under-faults.md)
- [Why the big relay's death was not survived](why-the-big-relay-was-not-survived.md)
- [Why the sweeps fail](why-the-sweeps-fail.md)

<!-- Written by scripts/journal_index.py. -->
