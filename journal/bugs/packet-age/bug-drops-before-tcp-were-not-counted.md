# Packets that grew late while they waited for a client's TCP were not counted

Status: mended

**Found by** a tester.

**How it showed.** After five stalls of a second, 637 packets had not come by TURN, and the relay's counters of drops had grown by 220. By ICE it was 666 and 522.

**Cause.** The connections' queues and `Expiry` had no counters.

**Fix.** TURN counts them in `late_dropped` or `overflows`, also for UDP. A lane counts them in its socket's `refused`. TURN's `delivered` still counts what was queued, and its description now says so.

**Tests.** `no_frame_is_written_behind_one_whose_acknowledgement_is_overdue` and `an_answer_is_queued_behind_any_amount_of_media` (daemon). Among [the findings' cases](../../../tests/outside/findings/README.md): `ages/tcp_uncounted.py turn` and `ice`.
