# Over TCP, a TURN request was never answered if the client's downlink was held up

Status: partly mended

**Found by** a tester.

**How it showed.** A client that read nothing for 1.5 s never had its Refresh answered. Over TCP a client does not ask again.

**Cause.** Answers shared a queue of 64 with media, and were dropped when it was full.

**Fix.** 64 more places are for answers only. A relay that has yet to catch up still ignores a request over TCP, so its client waits for its own timeout.

**Tests.** `an_answer_is_queued_behind_any_amount_of_media` (daemon).
