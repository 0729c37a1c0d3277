# A WebRTC refusal renewed itself for ever between the candidates

Status: partly mended

**Found by** a tester.

**How it showed.** A party that was refused on a full link, and dialled again every second, was still refused 40 s after the link was empty. So was a user who was given the leg of one who had just been denied.

**Cause.** Each candidate keeps a refusal for 5 s from when it learns of it, and any that had it passed it on. So one whose time had ended got it back, and nobody asked for admission again. A denial was also kept for the leg, whoever came next.

**Fix.** Only the relay that decided passes a refusal on. A denial ends at a check of another user whom it does not bar, and a candidate takes one only for the incarnation that it knows.

**A second tester** found that the candidates' refusals then ended at different times, so that a party connected with few of them. A refusal now says how much of it is left.
And a successor who came within a second of the denial was still refused, or was cut off 4 s later, when the relay closed the denied user's session and with it hers. Her checks now wait until that user's leg has been ended, and the closing spares a later session.
A third found that they then waited for good after a denial that was undone within a second. A session now forgets that with its denial (`a_denial_that_is_undone_at_once_does_not_keep_a_later_user_from_the_leg`, `stock/undone.py`).

**What is left.** A party gives up each candidate that answers 403. It can so lack some if it dials just as a refusal ends, or if one was paused across the denial. A refusal that named its dial would end that, which has not been tried. Relays of earlier versions still renew refusals.

**It has grown worse since `6a4c57e6`.** In `stock/redial.py full RETRY=1.0`, parties dial again a second after each refusal, and most of them now get in with a single candidate.
The death of one edge then ended 5, 4 and 3 calls of 8 at `da657ad9`, and 3 and 5 at `0a16e932`. With `6a4c57e6`, run beside four of those, it ended 1, 0, 0 and 0.
The change that did it has not been found. A party that waits out the refusal's 5 s should not meet it. The case is not marked as open, so it fails the run.

**Tests.** Expected to fail: `stock/heir.py` with `PAUSE`. Its other case, `stock/redial.py`, `the_end_of_a_denied_users_session_does_not_end_her_successors`, `a_party_that_dials_again_and_again_is_admitted_once_there_is_capacity`, `a_users_denial_does_not_refuse_the_successor_who_comes_just_after_it`, and `stock/refusal.py`.
