# A ringing party that restarts after its token's expiry is refused

Status: open

**Found by** a tester, 5 times of 5.

**How it shows.** `connect --state` rings beyond its token's expiry, is killed, and is run again. It is refused as `expired`, though it could have rung for ten minutes had it lived.
Nothing is lost: it collects its mail, and a new token lets it in.

**Cause.** The edge's proof that the party joined in time is not in the state file.

**Tried.** Nothing was built. To save the proof is a few lines, but it would undo [another fix](bug-an-expired-token-sends-in-its-second-run.md).
That one's cases (`endings/expired_again.py twice`, `carry` and `renewed`) kill a ringing party, run it again 7 to 20 s later with an expired token, and demand that nothing it says is sent.
[A page](../pages/bug-a-ringing-tab-that-crashed-was-refused.md) may return within a minute, so one of the two rules has to change.

**Test.** Expected to fail: `known_issue_a_ringing_party_that_restarts_…`, in the relay's `tokens.rs`.
