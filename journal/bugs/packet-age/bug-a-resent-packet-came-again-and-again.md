# Once its stream had stopped, a resent packet came again and again

Status: mended

**Found by** a tester.

**How it showed.** A sender without RTX turned its camera off, and went on answering NACKs for one packet. That came 5 more times by ICE and 35 by TURN, up to 5 s old.

**Cause.** A stream that had only old packets for a second was taken to have begun again. TURN also forgot that a stream was RTP.

**Fix.** A stream begins again only if its old numbers go up at their pace, and are 10 s behind. TURN remembers for the whole call that it carries RTP. Rising numbers alone were not enough: an uplink's delayed copies have them too.

**What it cost.** A sender that sets both its counts back by under 10 s, with the same SSRC, is not heard until they have caught up.

**Tests.** `a_packet_that_is_resent_after_its_stream_has_stopped_comes_once` (TURN stories); `copies_that_come_in_order_are_not_a_stream_that_begins_again` (rtp). Among [the findings' cases](../../../tests/outside/findings/README.md): `ages/resent_after_a_stop.py stopped`.
