# A WebRTC refusal renewed itself for ever between the candidates

Status: mended

**Found by** a tester.

**How it showed.** A party that was refused on a full link, and dialled again every second, was still refused 40 s after the link was empty. So was a user who was given the leg of one who had just been denied.

**Cause.** Each candidate keeps a refusal for 5 s from when it learns of it, and any that had it passed it on. So one whose time had ended got it back, and nobody asked for admission again. A denial was also kept for the leg, whoever came next.

**Fix.** Only the relay that decided passes a refusal on. A denial ends at a check of another user whom it does not bar, and a candidate takes one only for the incarnation that it knows.

**Tests.** `a_party_that_dials_again_and_again_is_admitted_once_there_is_capacity`, `a_users_denial_does_not_refuse_the_successor_who_comes_just_after_it`, and `stock/refusal.py`.
