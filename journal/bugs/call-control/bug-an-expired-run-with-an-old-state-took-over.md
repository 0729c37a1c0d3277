# An expired run with an old state ended the live device

Status: mended

**Found by** a tester.

**How it showed.** A moved a call to a second device. After the token's expiry the first device's command was run again. It superseded the second, and got `StaleState`. The token could not join without that state, so the party could send no more.

**Cause.** A ticket let any run take over, so the wait for an expired token was never reached.

**Fix.** Such a run gives up its ticket if the record shows that the call goes on from a later state. The edges then judge its token, so it is refused, and collects only as a run without state would.

**Cost.** It can't carry the call on, even if the second device is gone. It goes by its own clock to know of the expiry: one that is behind keeps the old behaviour, and one that is ahead costs a redial.
It also waits the 63 s before it collects. History 22000555 with expiries fails for that: a rival's write lands just after its judge has taken the state for the latest, so the judge allows no wait. With the wait, the history holds.

**Tests.** `an_old_state_with_an_expired_token_does_not_replace_…` and the next (the caller's stories), and `restarts/expired_old_state.py` among [the findings' cases](../../../tests/outside/findings/README.md).
