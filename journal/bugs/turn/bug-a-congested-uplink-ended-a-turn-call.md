# A congested uplink, or timestamps that lagged, ended a TURN call

Status: mended

**Found by** a tester, on real processes. It came with [forgiving a wait only on evidence](../../decisions/clients/a-wait-is-forgiven-only-on-evidence.md).

**How it showed.** pion called GStreamer, and its uplink was congested for 12 s. All that it sent afterwards was dropped, and then its allocation ended. A client without ICE lost its allocation behind any queue of 10 s, and with no fault if its timestamps had stood still.

**Causes.**

1. A check stayed owed every answer that was lost, and was not repeated beyond seven. GStreamer sends no new checks, so the client could never be asked again, and its last RTT stood.
2. An allocation ended after 10 s of late packets. On UDP its client learns that only at its next request, so the end took its downlink and brought nothing sooner.

**Fix** (`turn/src/overlay/{peer_checks,last_mile}.rs`, `requests.rs`).

1. When every check is owed answers, they are written off once a packet comes that was sent 2 s after them.
   At first that was all, and a random story on TCP then delivered packets 3.9 s old, after both ways had stalled. So the peer must also have sent no new check for 6 s, and ages must have been steady for a second.
   A queue that timestamps have shown ends when they catch up.
2. Only an allocation on TCP is ended. The next request of a client that seems to wait gets a new nonce, and its retry times the uplink. One [without ICE](bug-a-short-lifetime-ended-a-firefox-call.md) that has gone unheard is then told a lifetime of 10 s, so that it asks often. It still has the usual one.

**What it cost.** One more round trip for such a request. A slow clock whose checks were all lost is heard about 2.5 s after the fault.
An answer that was written off could still come, if its check was held for over 2 s on the downlink while the uplink had a standing queue. It would then hide that queue until the next answer.

**Tests** (TURN stories). `a_check_whose_answers_were_lost_can_be_used_again`, `a_client_without_ice_whose_timestamps_stood_still_keeps_its_allocation_and_is_heard_after_a_refresh` and `it_keeps_it_behind_a_long_queue_too_which_no_refresh_hides`.
Among [the findings' cases](../../../tests/outside/findings/README.md): `ages/turn_silenced.py no-checks` and `no-ice`.
