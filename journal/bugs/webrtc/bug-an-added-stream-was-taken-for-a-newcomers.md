# A stream that a WebRTC party added was taken for a newcomer's

Status: mended

**Found by** a tester.

**How it showed.** A party turned on video under an SSRC that another call used. With no fault, it was not seen for up to a minute or more.

**Cause.** [A stream that another call has named counts as a newcomer's](bug-a-newcomer-followed-another-calls-media.md) until the party's next check. Each packet of its own audio cleared that verdict, so a check seldom found one to lift.

**Fix.** If the party's own stream goes on from that address for half a second, the other stream is its own too. At first one packet was enough, and a tester found that one which a real newcomer had overtaken then crossed two calls for 14 s.

**Tests.** `a_party_that_adds_another_calls_stream_to_its_own_is_heard`, `nor_does_it_if_it_overtakes_that_partys_last_packet`, `stock/added.py` and `stock/straggler.py`.
