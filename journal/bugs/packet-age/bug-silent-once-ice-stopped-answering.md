# A TURN client fell silent when its ICE agent stopped answering

Status: no fix is possible. The fix below let packets through late, and was deleted: [an unknown age counts as old](../../decisions/clients/an-unknown-age-counts-as-old.md). Such a client is now unheard until its next echo.

**How it showed.** In a story, a client with a format of its own shut its ICE agent down during a call, and went on sending. None of its packets arrived after that.

**Cause.** Each packet was as old as the last challenge that had been answered.

**Fix** (`turn/src/overlay/last_mile.rs`). A queue holds echoes and packets in order. So if packets have followed 25 challenges and no echo has, the client is taken to have stopped answering. That rule then rests until its next echo.

**What it cost.** Such a client still loses about 2 s, or 25 packets if it sends seldom. An uplink that passes packets for 2 s and not one echo can deliver them late.
That needs no loss: a burst that takes the uplink over 2 s to pass holds every echo behind it. Until an echo comes, the server gets the same packets at the same times from both clients, so it must deliver for both or for neither.
A longer wait would only move the line. At `8b2e0c2` the whole of such a burst was delivered; now what comes in its first 2 s is dropped if it is late.

**Tests** (TURN stories). `a_client_with_a_format_of_its_own_is_not_heard_while_its_echoes_are_missing` and `a_deep_queue_is_not_taken_for_a_client_that_has_stopped_answering`.
