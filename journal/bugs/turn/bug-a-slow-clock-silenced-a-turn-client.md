# A slow clock silenced a TURN client

Status: partly mended

**How it shows.** A pion app writes 20 ms of audio and then sleeps for 20 ms, which makes 48 packets a second. After 10 s all its audio and video are dropped as late, on an idle network.

**Cause.** pion, libdatachannel and werift ignore an unsigned challenge, so the server has only their timestamps. By those, a clock that is 4% slow is a queue that grows by 40 ms a second.

**Fix.** Every ICE agent answers its peer's checks, and both pass through the server. The time of such an answer now limits the wait that has built up (`Unconfirmed::on_answer`).
It also takes back what was forgiven as drift if the queue is real. Without that, the test's real queue delivered a packet late.

| other option | why not |
|---|---|
| Forgive 5% of drift | a queue that grows by 5% would deliver seconds late |
| Count the answer as a full echo | a new stream begins as old as the last echo, which may be 5 s |
| Learn the clock's rate from the answers | timestamps that stood still once would be learnt as drift, and hide a queue |
| Repeat the peer's last signed check as a challenge | it would make a dead peer seem alive, and the answers can't be told apart |

**What is left.** The last of those options [has since been built](../../decisions/clients/a-wait-is-forgiven-only-on-evidence.md), so a client of ICE is asked as soon as it seems to wait.
A client without ICE is still silenced [until its next request](bug-a-congested-uplink-ended-a-turn-call.md), and from then on is timed every 5 s if it heeds its lifetime. No fix is known that delivers nothing late.

**Tests.** `its_peers_checks_tell_a_slow_clock_from_a_growing_queue` (367 of 1,500 packets were heard before). `so_is_one_with_a_slow_clock_or_thin_video_which_is_then_timed_often_enough_to_stay_heard` bounds what is left.

Expected to fail, for what is left: `known_issue_a_slow_clock_silences_a_client_that_answers_nothing`.
