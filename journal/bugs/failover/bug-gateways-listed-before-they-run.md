# Publishing relays before they were started could cut a link

Status: mended

**How it showed.** Eight relays were added to a site of four, and published first, as the runbook says. Every call over one link was silent until they were started.

**Cause.** A link's gateways were the first four or so by hash among all listed relays. If all of those were new, the running ones stopped serving it.

**Fix.** While fewer than two gateways at one end have been seen to run, the next running relays in rank stand in (`Gateways::substitutes`). Each end works that out from its own trunks,
and the former gateways have theirs already. No message or format changes.

**What it cost.** While a large site is started one relay at a time, the first ones open trunks over every link, and keep them.

Two sites that both start cold with all of a link's gateways missing have no such trunks, and that link stays down until one gateway runs. No call has been admitted on it.

**Test.** `relays_that_are_listed_before_they_run_take_no_link_from_those_that_do` in `relay/tests/stories/partial_failures.rs`.
