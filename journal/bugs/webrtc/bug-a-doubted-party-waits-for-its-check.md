# A party whose address is in doubt can wait for its next check

Status: partly mended

**How it showed.** In stories that tried to break [the rule that only known streams are taken from such an address](../security/bug-any-stream-proves-a-party.md). Each was run at eight places between two of the party's checks.
The figures are the longest time from the end of the fault until both parties heard each other.

| what happens | without that rule | with it |
|---|---|---|
| A standby reaches neither the party nor the edge for 1 s. The edge dies 0.7 s after that is over | 0.1 s | 1.5 s |
| Another call's check comes to the standby with the party's address as its source. Then the edge dies | 0.1 s | 1.8 s |
| The party is cut off for 1 s, and the edge dies halfway through | 0.1 s | 2.2 s |
| The party is cut off for 1 s, and comes back with video in place of audio | 0.2 s | 2.2 s |

If the edge dies just as the party is cut off, the wait is up to 2.3 s with or without the rule. One fault alone took no longer than before.
By reading, the wait lasts until the party next checks that relay, which with many candidates can take 12 s.

**Cause.** A standby can come to doubt an address by itself, from challenges that go unanswered or from another call's check. The edge names the streams only when it has a doubt of its own, or the party moves.
So the standby drops the party's media as a stranger's. In the last case nobody has seen the stream.

**Fix.** Every lead names the streams, which mends the first three. A candidate gets one at least every 8 s.

**What is left.** For so long after a stream begins, a standby may not know it. And only a check can tell a new stream from a newcomer's.
The rule stays, since without it packets cross between calls for as long as the newcomer sends.

**Tests.** The three `…_waits_for_no_check` stories in `crates/core/relay/tests/stories/webrtc.rs`. `known_issue_a_party_that_comes_back_with_only_a_new_stream_waits_for_a_check` is expected to fail.

**Since then,** pages and sidecars [sign their echoes](../../decisions/clients/pages-and-sidecars-sign-their-echoes.md), and a signed echo lifts the doubt. What is left above holds for bare parties. The stories are in `signed_echoes.rs`.
