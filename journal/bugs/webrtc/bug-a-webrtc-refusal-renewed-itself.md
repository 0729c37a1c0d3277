# A WebRTC refusal renewed itself for ever between the candidates

Status: partly mended

**Found by** a tester.

**How it showed.** A party that was refused on a full link, and dialled again every second, was still refused 40 s after the link was empty. So was a user who was given the leg of one who had just been denied.

**Cause.** Each candidate keeps a refusal for 5 s from when it learns of it, and any that had it passed it on. So one whose time had ended got it back, and nobody asked for admission again. A denial was also kept for the leg, whoever came next.

**Fix.** Only the relay that decided passes a refusal on. A denial ends at a check of another user whom it does not bar, and a candidate takes one only for the incarnation that it knows.

**A second tester** found that the candidates' refusals then ended at different times, so that a party connected with few of them. A refusal now says how much of it is left.
And a successor who came within a second of the denial was still refused, or was cut off 4 s later, when the relay closed the denied user's session and with it hers. Her checks now wait until that user's leg has been ended, and the closing spares a later session.
A third found that they then waited for good after a denial that was undone within a second. A session now forgets that with its denial (`a_denial_that_is_undone_at_once_does_not_keep_a_later_user_from_the_leg`, `stock/undone.py`).

**A fourth tester** found that a party which dials again gets in with a single candidate, if its dial straddles the end of the refusal. It gives up each candidate that answers 403. In `stock/redial.py full RETRY=1.0` the death of one edge then ended 3 to 5 calls of 8.
That was first taken for a regression since `6a4c57e6`, which fails in the same way [at another pause](../../experiments/the-media-path-under-cuts-and-restarts.md).
A refusal now names its dial, by the party's own ufrag. A check of another dial ends the refused session, and a candidate takes no refusal of a dial that is not its party's latest. The dial goes in a field that a lead already had.
With that the case's 16 parties had gaps of at most 0.06 s. A party that dials again at once now asks for admission each time, as one with the library does.

The longer refusal shifted the luck of `webrtc-roams-then-edge-dies` at seed 30, where a party roams 30 ms after its admission, before it has any stream. That is the known wait of a new address for a check: 9 of 60 nudges show it in 0.3.0, and 8 with this change. Later changes shifted the seed back.

**What is left.** A denial still belongs to the leg. A successor can lack a candidate that was paused across it. Relays of earlier versions name no dial, and the oldest still renew refusals.

**Tests.** Expected to fail: `stock/heir.py` with `PAUSE`. Its other case, `stock/redial.py`, `a_new_dial_is_refused_by_no_candidate_for_an_earlier_one_and_has_a_standby`, which sweeps its pause, `the_end_of_a_denied_users_session_does_not_end_her_successors`, `a_party_that_dials_again_and_again_is_admitted_once_there_is_capacity`, `a_users_denial_does_not_refuse_the_successor_who_comes_just_after_it`, and `stock/refusal.py`.
