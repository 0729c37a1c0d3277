# Judging a change by rates, and not by pinned seeds

**Problem.** A pinned world that fails in one run of twenty passes on its own seed until some change shifts its timing. Three entries list worlds that flipped so.

**Choice.** Such a world is run on several *nudges*, which keep its calls and faults and change only its luck. Its test bounds how many may go wrong.
`home-by-one-link` has a gap of about 260 ms in one call on 1 nudge of 40, and its tests now allow 2 of 7.
