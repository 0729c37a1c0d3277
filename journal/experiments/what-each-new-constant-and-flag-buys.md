# What each new constant and flag buys

The aim was fewer constants and flags in the core than at `6a4c57e6`, new features included. **It is missed:** constants went from 1,364 to 1,531, and flags from 382 to 486.
This entry accounts for each that was added: 174 constants and 107 flags. 7 and 3 went.

A constant is a `const`, and a flag a `bool` field, outside tests in `crates/core`. One that kept its name or its comment counts as moved, and is not listed.
Names were sorted into mechanisms by their file and by the commit that added them. The figures are those of the linked entries, and were not measured again.

**A figure is that of the whole mechanism.** Hardly any constant was varied by itself, so this does not show that each value is the best, or that each flag is needed. The comment beside a name says why it has its value.

| mechanism | constants, flags | what it buys | evidence |
|---|---|---|---|
| Floating addresses | 42, 40 | An unchanged client on UDP outlives its relay. 13 calls of real stacks outlived every fault, where coturn lost all seven by TURN at the first kill ([trials](../decisions/operations/floating-addresses-on-a-host.md), [the rules](../decisions/clients/floating-addresses.md)). The seeded histories are also run with each safety rule left out. | measured |
| One watcher for each site | 14, 7 | A dark site's median gap for WebRTC fell from 511 ms to 168, and its usable calls rose from 12% to 87% ([figures](../decisions/failover/one-watcher-for-each-site.md)). | measured |
| Records' evidence | 10, 9 | 99.5% of 1,305 records agree with the judge, against 95% ([figures](../decisions/operations/evidence-where-no-meter-is.md#beside-the-judge)). | measured |
| A TURN call keeps its place | 12, 4 | On a full link, a change of network cost 65 s, and now 0.24 s. Assured checks alone took the gap from 1.32 s to 0.72 when all move ([figures](../decisions/clients/a-turn-call-keeps-its-place.md)). | measured |
| The ring of watchers | 12, 3 | A site of 60 with 3,000 calls sends 15,824 probes a second, and not 256,712. With stalls, a crash leaves 97% usable, and not 78% ([figures](../decisions/failover/two-watchers-for-each-relay.md)). | measured |
| Admitting a TURN call when it is used | 8, 5 | A call reserves once, and not 16 times. Before, 2 or 3 of 12 calls connected on a link with room for 30 ([figures](../decisions/clients/admitting-a-turn-call-when-it-is-used.md)). | measured |
| One record for a stock party | 8, 5 | Floating addresses need [this cut](../decisions/clients/one-record-for-a-stock-party.md), and [its layout](../decisions/speed/a-record-that-is-cheap-to-fetch.md) makes a WebRTC packet 5 to 9% cheaper. Several of these are old rules under new names. | measured |
| True link status | 6, 4 | The dashboard shows [a slow link](../bugs/records/bug-the-dashboard-said-a-slow-link-had-come-back.md), [a mended one](../bugs/records/bug-a-mended-link-stayed-lossy-or-on-trial.md) and [a new leader](../bugs/records/bug-the-dashboard-misled-about-a-call-and-a-site.md) as they are. | mends a bug; no rate measured |
| TURN video follows what is sent | 6, 1 | 720p lost 5.6 to 6.7%, and now none of 14,595 packets ([figures](../decisions/clients/admitting-a-turn-call-when-it-is-used.md#video)). | measured |
| Copies of video | 3, 3 | A one-way cut of a long link leaves 100% usable, and not 38%, for 6.6% more bytes ([figures](../decisions/failover/video-on-a-link-too-long-for-repair.md)). | measured |
| An heir that stalls | 1, 4 | Calls at a floating address outlive a crash beside stalls, which had silenced them for up to 6 s ([figures](../decisions/clients/floating-addresses-among-stalls.md)). An heir with no TURN server is reported. | measured |
| Dating a TURN pair's first packets | 3, 2 | [No late packet](../bugs/turn/bug-late-on-a-pair-at-another-allocation.md) when ICE changes its pair. | mends a bug; no rate measured |
| Sparing a full neighbour | 2, 3 | With its other changes, a dark site of two keeps 99.7 to 100% of its library calls, against under 2% ([figures](../bugs/failover/bug-a-full-sites-outage-is-heard.md)). | measured only with other changes |
| Asking for room before a move | 5, 0 | Drains of a full site leave 100% usable, against 87 and 71% ([figures](../decisions/clients/moving-a-browser-between-sites.md)). | measured |
| Booking rich audio | 4, 0 | Audio over 40 kbit/s, such as Firefox's, [is booked](../bugs/admission/bug-media-within-its-rate-is-over-its-reservation.md), and so is heard on a full link. | mends a bug; no rate measured |
| Asking less of the mailbox | 1, 3 | With the stores' changes, a cell holds a day of calls that ring ([figures](../decisions/mailbox/storing-less.md)). | measured only with other changes |
| Void tokens | 3, 1 | A denied user takes none of her successor's mail, and a removed issuer's party collects its own ([trials](../decisions/call-control/a-void-token-finishes-only-its-own-record.md)). | mends a bug; no rate measured |
| Records of reloads and freezes | 1, 2 | A reload is not blamed on the other party, [a freeze](../bugs/records/bug-a-freeze-of-slow-video-was-recorded-as-usable.md) is not called usable, and a length by two clocks says so. | mends a bug; no rate measured |
| Which site a TURN call uses | 2, 1 | 100% of the calls hit stay usable, against 86%, in one simulated run ([figures](../decisions/clients/which-site-a-turn-call-uses.md)). | measured |
| Pacing link state and probes for loss | 3, 0 | Leaders make 2 to 3 bundles a second on late hosts, and not 5 to 19 ([figures](../decisions/failover/two-watchers-for-each-relay.md#figures)). Probes [no longer keep a site late](../bugs/failover/bug-probes-for-loss-kept-a-site-late.md). | measured |
| Catching up after a takeover | 3, 0 | A big edge's death in a site of four left 91 to 98% usable, against 2 to 4% ([each part](../decisions/admission/catching-up-after-a-takeover.md#what-each-part-gains)). Slow offers save only signals. | measured |
| A new call's first frames | 3, 0 | A call that begins as a relay dies has no late first frames on a long path. | **no gain measured** |
| Two relays for a packet | 3, 0 | Two sites of eight admit 1.42 times the calls, or 1.57 when placed ([figures](../decisions/speed/two-relays-for-a-packet.md)). | measured |
| Rare RTP clocks | 3, 0 | Streams at 1, 96 and 192 kHz are dated, so their packets are neither late nor lost. | mends a bug; no rate measured |
| A mailbox that has restarted or gone | 1, 2 | No message repeats without its mark after a one-file mailbox is restored. A party whose cell was taken out is told at once. | mends a bug; no rate measured |
| werift's new nonce | 1, 1 | werift no longer stalls for 6 s, or loses its allocation, at a new nonce. | mends a bug; no rate measured |
| TURN on IPv6, and its list of servers | 1, 1 | [Clients on any network](../decisions/clients/turn-for-every-network.md) get an allocation, and a second server. | a feature; not measured |
| A false alarm at another site | 2, 0 | A one-way cut [does not silence calls within a site](../bugs/failover/bug-a-false-alarm-silenced-calls-within-a-site.md). | mends a bug; no rate measured |
| Memory for a takeover | 2, 0 | 11,000 page faults, and not 68,000 ([figures](../decisions/speed/a-takeover-on-warm-memory.md)). | measured |
| The first frame's shortcut | 2, 0 | 31 to 36% of video usable in five corridors. In the fault table its gain is [within chance](../decisions/failover/video-on-a-link-too-long-for-repair.md#what-is-left). | measured; weak |
| Naming a new stream at once | 1, 1 | Two bare ICE calls are not crossed when a NAT gives a port away just after a stream has begun. | mends a bug; no rate measured |
| A client's own report | 2, 0 | A record has a page's downlink loss to within 0.05 points ([trials](../decisions/operations/a-clients-own-report.md#trials)). | measured |
| For the tools | 0, 2 | `detours` is the known change that `sim compare` must find. `is_assured` lets each signal name its class with no catch-all. | **no gain measured** |
| A lone relay's first stall | 1, 0 | With time kept for it, a lone neighbour carries 79 to 100% of a dead relay's WebRTC calls, against none ([figures](../decisions/admission/time-for-a-lone-neighbour.md)). | measured only with other changes |
| Shedding TURN's packets early | 0, 1 | An overloaded lane [no longer loses nearly all its TURN packets](../bugs/turn/bug-an-overloaded-lane-lost-nearly-all-its-turn-packets.md). | mends a bug; no rate measured |
| TURN only within the fleet | 0, 1 | An unchanged app's relayed calls ride the overlay, where none of 38 did. A cut then cost 0.19 s, and 2.95 s through coturn ([figures](../decisions/clients/peers-in-the-fleet-only.md)). | measured |
| TURN on the lanes | 1, 0 | TURN has no threads of its own, and its time counts in admission. It is [no cheaper](../decisions/speed/turn-on-the-lanes.md#what-it-gained). | **no gain measured** |
| A leader that fails twice | 1, 0 | New calls [wait about 1 s, and not 5](../bugs/admission/bug-two-faults-of-a-leader-held-up-calls.md). | mends a bug; no rate measured |
| Telling wired callers | 1, 0 | Nine in ten of the library's callers notice by 80 ms, and not 128 ([figures](../decisions/admission/telling-wired-callers-and-putting-off-reviews.md)). | measured |
| A sidecar hears of a denial | 0, 1 | Its party [no longer stays admitted](../bugs/webrtc/bug-a-sidecar-stayed-admitted-after-a-denial.md). | mends a bug; no rate measured |

## Every name

A name that is listed twice is in two types of that file.

| mechanism | names, by file |
|---|---|
| Floating addresses | directory/replica: `lacks_rights`; directory/vote: `knows_floating`, `lacks_rights`; floating/address: `SLOW_INTERVAL`, `PATIENCE`, `PATIENCE_BY_RANK`, `UNCONTESTED`, `MOST_DOUBLINGS`, `SLOWEST_REPEAT`, `is_claiming`, `has_news`; floating/floor: `SLACK`, `OBSERVED`; floating/heir: `has_asked`; floating/holder: `SETTLED`, `ANNOUNCED`, `SLOWEST`, `BETWEEN_HEIRS`, `is_superseded`, `is_ready`, `is_asked`; floating/holding: `trusts_floors`, `is_failover`, `is_failover`; floating/lib: `PORT`, `is_fit`, `is_drained`, `is_shedding`; floating/message: `is_fit`, `is_claiming`, `is_ready`, `is_leased`, `vouches_for_floors`, `is_asked`; floating/probes: `INTERVAL`, `LEASE`, `HORIZON`, `SHOWN`, `has_title`; floating/seal: `VERSION`, `HEADER`, `REMOVED`; floating/siblings: `SILENCE`, `FRESH`, `FORGOTTEN`; floating/stream: `SEGMENT`, `WINDOW`, `MOST_EARLY`, `RETRANSMIT`; ice/floating: `MOST_SOURCES`, `LONGEST_PUT_OFF`, `WRITTEN_AT_ONCE`, `LOOK_EVERY`, `SILENT`, `HANDING_ON`, `is_failover`; ice/message: `has_heir`; ice/stun: `is_own_key`; party/state: `is_second`, `is_timed`, `is_in_doubt`, `was_admitted`, `is_used`, `is_ice`, `echoes`, `has_sent_data`, `follows_media`, `is_sidecar`, `is_controlled`, `signs_all`; turn/handover: `WRITTEN`, `OPENED_AT_ONCE`, `MOST_ANSWERS`, `MOST_COPIED`, `LOOK_EVERY`, `has_news`; turn/overlay/framing: `has_series`; turn/overlay/pair/handover: `TICKET_EVERY`, `MOST_DRIFT`; turn/peers: `is_floating`; wire/floating: `MOST_PER_RELAY`, `HEIRS` |
| One watcher for each site | ice/election/candidate: `CHALLENGE_INTERVAL`, `JITTER`; ice/session/first_answer: `PACE`, `SLACK`, `is_repeat`; relay/site_watch/detector: `JITTER`, `STEP`, `LONGEST_WAY_ROUND`, `FIRST_ANSWER`, `AMNESIA`, `WITNESSES`, `has_way_round`, `has_witnesses`, `is_upheld`; relay/site_watch/mod: `RENEWAL`, `PATIENCE`, `DISTRUST`, `JUST_HEARD`, `has_failed`, `has_failed`, `has_failed` |
| Records' evidence | edge/failover_loss: `DETECTION`; edge/stretch_end: `PACE_SHOWN`; record/downlink: `UNUSABLE_BELOW`, `IN_DOUBT_BELOW`, `FEWEST_MISSED`, `FEWEST_SENT`, `EXACT`; record/failover: `has_ended_soon`; record/length: `ROUNDING_MS`, `is_sure`; record/merge: `has_far_paused`; record/stretch: `is_provisional`, `has_paused`, `has_far_paused`; wire/reception/echoes: `OUTAGE`; wire/reception/mod: `has_paused`, `was_held`; wire/reception/series: `SHORTEST_PACKET_MS`, `has_paused` |
| A TURN call keeps its place | edge/admission: `WAIT_FOR_YIELD`; edge/embedded: `RECLAIM_WAIT`; turn/overlay/pair/call: `KEPT`; turn/overlay/refusals: `REMEMBERED`, `MOST`; turn/overlay/takeover: `LEFT`, `LEFT_IN_SESSION`, `SURELY_LEFT`, `REPEATS`, `RECLAIM`, `ABANDONED`, `is_ice`, `is_new_connection`, `is_first`; turn/users: `ASSURED_CHECKS`; wire/embedded: `is_assured` |
| The ring of watchers | forward/neighbours: `FEW_SIBLINGS`; ice/liveness: `JUST_CONFIRMED`; relay/sibling_watch/mod: `MISSED`, `REPORT_BURST`, `REPORT_PACE`, `STALL_MEMORY`, `FRESH`, `DOUBT`, `lacks_witness`, `are_lossy`; relay/sibling_watch/ring: `DUTY`, `REMINDER`, `ANSWER`; trunk/session/liveness: `HEARSAY`, `is_suspect` |
| Admitting a TURN call when it is used | turn/overlay/pair/call: `INVITE_EVERY`; turn/overlay/pair/mod: `has_had_hello`, `is_refused`; turn/overlay/post: `PIECE`; turn/overlay/usage: `IDLE`, `CONSENT`, `UNUSED`, `SETTLING`, `MOST_STREAMS`, `is_new_connection`, `is_established`, `is_closing`; wire/embedded: `NO_LEG` |
| One record for a stock party | ice/packets: `is_stun`; party/floor: `REPEAT`; party/last_mile: `AWAY_INTERVAL`, `SAMPLES`, `MOST_CHALLENGES`, `DOUBLING`, `USUAL_BYTES`; party/record/to_party: `is_lasting`; party/shaper: `is_overloaded`; party/terms: `is_edge`, `is_reserved`; relay/input: `ORIGINATING`; rtp/duplicates: `USUAL_BYTES` |
| True link status | forward/observe: `has_changed_edge`, `leading`, `taking_over`; relay/link_watch: `RISES`, `NEW_USUAL`, `NOTABLE_LOSS`, `is_slow`; trunk/measure/loss: `HARMFUL`, `CLEAN_RUN`; trunk/measure/round_trip: `SETTLES` |
| TURN video follows what is sent | turn/overlay/pair/mod: `MOST_WAITING_IN_CALL`; turn/overlay/video: `LONGEST_BURST`, `LONGEST_BURST_OF_DATA`, `TOLERATED`, `LONGEST_WAIT`, `is_held`; turn/terms: `USUAL_VIDEO_LIMIT` |
| Copies of video | edge/route_state: `is_video_doubled`; forward/flow/plan: `copies_video`; forward/links/spare: `LOADS`, `INCREASE`, `DECREASE`, `is_wanted` |
| An heir that stalls | floating/heir: `is_former_holder`; floating/holder: `has_answered`, `is_overdue`; floating/lib: `has_allocations`, `GRACE` |
| Dating a TURN pair's first packets | turn/overlay/first_packets: `FRESH`, `PATIENCE`; turn/overlay/last_mile: `has_succeeded`; turn/overlay/pair/mod: `NEXT_PACKET`, `is_dated` |
| Sparing a full neighbour | edge/balance: `lacks_room`; ice/election/fallback: `BUSY_FOR`, `WORTH_GOING`, `is_own`; ice/message: `is_busy` |
| Asking for room before a move | edge/drain: `SEARCH_FOR_ROOM`; edge/moves: `INVITED_FOR`; ice/election/moves: `ANSWER`, `ASK_AGAIN`, `WISH_LIFETIME` |
| Booking rich audio | edge/rich_audio: `FIRST`, `PACKET_TIME`; forward/flow/uplink: `PACKETS`; wire/embedded: `FRAMING` |
| Asking less of the mailbox | caller/control/notes: `has_joined`; caller/control/receiver/collecting: `RINGING_POLL`, `is_ringing`; caller/control/store_client/mod: `is_peer_vacant` |
| Void tokens | edge/vouching: `UNVOUCHED_AFTER`, `MOST_SHOWN`, `has_ticket`; wire/access: `BLANK` |
| Records of reloads and freezes | record/lib: `is_length_by_dates`; record/merge: `is_harmed_only_by_handshakes`; wire/reception/series: `FLOWED_MS` |
| Which site a TURN call uses | turn/overlay/choice: `HEAD_START`, `PRIORITY`; turn/overlay/last_mile: `has_accepted` |
| Pacing link state and probes for loss | leader/distribution: `NEWS_BURST`, `NEWS_PACE`; trunk/session/probe_budget: `LOCAL_SAMPLE_SPACING` |
| Catching up after a takeover | ice/election/candidate: `BUSY_OFFER_INTERVAL`; ice/election/succession: `REPEAT`, `CATCHING_UP` |
| A new call's first frames | edge/startup_copies: `LEAST_FOR_FIRST_FRAMES`, `LONG_PATH`, `FIRST_FRAME` |
| Two relays for a packet | forward/load/report: `HOT`; routing/gateways: `MESHED_SITE`; routing/placement: `MOST_TRIES` |
| Rare RTP clocks | rtp/age/clock_rate: `TEXT`, `STUDIO`, `RARE` |
| A mailbox that has restarted or gone | caller/control/store_client/mod: `is_reopened`; edge/client: `CELL_KNOWN_AFTER_S`; wire/mail: `is_reopened` |
| werift's new nonce | turn/allocation: `owes_retry`; turn/authenticator: `SOONER` |
| TURN on IPv6, and its list of servers | turn/ports: `is_second`; turn/server_list: `NEEDED` |
| A false alarm at another site | ice/election/edge: `JUST_STOPPED`, `QUIET_IF_DRAWN` |
| Memory for a takeover | relay/status: `MEMORY_FOR_A_LEG`, `MEMORY_FOR_TRANSIT` |
| The first frame's shortcut | forward/links/onset: `FIRST_FRAME`; forward/switch/detour: `SHORTCUT` |
| Naming a new stream at once | ice/election/whereabouts: `has_unnamed_stream`; ice/table: `MOST_NAMES` |
| A client's own report | record/client_report: `MOST_LOADS`, `MAY_LACK` |
| For the tools | forward/policy: `detours`; forward/signal: `is_assured` |
| A lone relay's first stall | relay/site_watch/detector: `FIRST_STALL` |
| Shedding TURN's packets early | turn/overlay/mod: `is_overloaded` |
| TURN only within the fleet | turn/terms: `is_fleet_only` |
| TURN on the lanes | turn/lib: `WORKER_HASH` |
| A leader that fails twice | leader/graceful_restart: `QUARTER` |
| Telling wired callers | edge/standby_watch: `CROWD` |
| A sidecar hears of a denial | ice/session/mod: `is_sidecar` |

## What it shows

Floating addresses and TURN, which stock clients needed, have 138 of the 281. [Switching off 13 older mechanisms](later-mechanisms-switched-off.md) had let us delete only one, so nothing offset them.
The first to try deleting are the first frame's shortcut, whose gain is within chance in the fault table, and the copies of a new call's first frames.
