# A stream that a WebRTC party added was taken for a newcomer's

Status: mended

**Found by** a tester.

**How it showed.** A party turned on video under an SSRC that another call used. With no fault, it was not seen for up to a minute or more.

**Cause.** [A stream that another call has named counts as a newcomer's](bug-a-newcomer-followed-another-calls-media.md) until the party's next check. Each packet of its own audio cleared that verdict, so a check seldom found one to lift.

**Fix.** If the party's own stream goes on from that address, the other stream is its own too.

**Tests.** `a_party_that_adds_another_calls_stream_to_its_own_is_heard`, and `stock/added.py`.
