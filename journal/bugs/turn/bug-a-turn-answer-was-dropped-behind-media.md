# Over TCP, a TURN request was never answered if the client's downlink was held up

Status: mended

**Found by** a tester.

**How it showed.** A client that read nothing for 1.5 s never had its Refresh answered. Over TCP a client does not ask again.

**Cause.** Answers shared a queue of 64 with media, and were dropped when it was full.

**Fix.** 64 more places are for answers only. A relay that has yet to catch up keeps each connection's latest request, for up to 4,096 connections, and answers it once it has.

**Tests.** `an_answer_is_queued_behind_any_amount_of_media` (daemon), and `a_request_over_tcp_is_answered_once_its_server_has_caught_up` (TURN stories).
