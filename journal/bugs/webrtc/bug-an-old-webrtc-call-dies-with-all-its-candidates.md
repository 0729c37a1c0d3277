# A WebRTC call that has outlasted its credential dies if all its candidates restart at once

Status: partly mended

**Found by** a tester.

**How it shows.** In a story, every relay restarts at the same moment. A call of a few seconds is admitted again. One whose credentials have expired is never heard again. On real processes that was 9 calls of 9, also when a fleet's only relay was stopped and started.

**Why.** A stock client carries no ticket, so its candidates hold it. With all of them gone, its check is the same as that of a party that comes too late, which must get no answer. A rolling restart keeps the ticket.

**Fix.** Every 2 s a relay writes its admitted legs, and the digests of their tokens, to a file beside its directory (`relay/admissions.rs`, `daemon/src/admissions.rs`). After a restart it treats them as parties that fell silent at that write: for about two minutes their credentials count, though they have expired or lost their issuer. A further restart does not prolong that. Denials apply as ever.

A tester found that relays which restarted with clocks two minutes ahead forgot their calls. The file now names the host's boot and its date. A run in the same boot so knows how far the clock was stepped, and dates the calls anew (`a_relay_that_restarts_with_its_clock_ahead_remembers_its_calls`, and the case `time/on_disk.py ahead`).

**Cost.** One synced write every 2 s while calls come and go, of about 35 bytes a party. Above 200 kB the interval grows, to keep to 100 kB/s.
A party that hung up while its relay was down can use its credential there until those two minutes are over.

**What is left.** If all its candidates lose their disks too, nothing shows that the call was admitted, and to let it in would be to ignore expiry. So it is if their hosts all reboot with clocks over two minutes ahead, which looks like an outage that long. Mint credentials that last as long as a call may. Pages that use the package [carry a voucher](../pages/bug-an-old-call-of-pages-died-with-the-fleet.md).

**Tests.** `a_webrtc_call_that_has_outlasted_its_credential_outlives_a_restart_of_all_its_candidates` (relay stories), and the case `stock/restart_after_expiry.py`.
Expected to fail: `known_issue_a_webrtc_call_that_has_outlasted_its_credential_dies_with_all_its_candidates_disks`.
