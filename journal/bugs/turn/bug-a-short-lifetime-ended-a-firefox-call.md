# A lifetime of 10 s ended a Firefox call through TURN

Status: mended

**Found by** a tester, with Firefox and pion. It came with [keeping calls through congestion](bug-a-congested-uplink-ended-a-turn-call.md), and was never released.

**How it showed.** Firefox refreshed its allocation while its uplink had a queue and its downlink had been cut for 3 s. The call died both ways, for good.

**Cause.** Any client that made a request while unheard was told a lifetime of 10 s from then on. Firefox refreshes 10 s early, and takes so short a lifetime for an error.

**Fix** (`turn/src/requests.rs`). Only a client that has sent no ICE check is told the short lifetime. The others are timed by their answers, once those pass again.

**What it cost.** A client of ICE that never answers again is timed only at its usual requests.

**Test** (TURN stories). `a_client_of_ice_that_refreshes_while_unheard_is_told_the_usual_lifetime`.
