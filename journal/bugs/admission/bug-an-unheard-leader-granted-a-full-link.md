# A leader that nobody had heard granted a full link

Status: mended

**How it showed.** For 8 s nothing that a site's leader sent arrived. As that ended, on busy cores, it admitted one call too many.

**Cause.** It went on hearing its neighbours, so it kept its term, while the edges refreshed their reservations with its stand-in. Its ledgers emptied.
It could learn of its rival only by announcing itself, which nobody heard.

**Fix.** A leader that hears others, while every one of its trunks has been given up, starts its term over at each tick (`Neighbours::is_unheard`). So a whole resync follows its return.

**Tests.** `a_leader_that_nobody_has_heard_grants_nothing_as_it_comes_back` (relay), and `relays/does_not_fit.py unheard`.
