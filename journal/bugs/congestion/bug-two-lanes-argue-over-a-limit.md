# Two lanes set and lifted one limit without end

Status: mended

**How it showed.** Seed 807239 of the random test that mixes kinds of party, one of 7,435 fresh seeds at `8b2e0c2`, failed with "the deadline of the network hardly moves on".
Two lanes of one relay exchanged over 38,000 reports on a thin link while no time passed. On a real clock they would do that until the measurement lapsed, about 0.4 s later.

**Cause.** One lane had measured the link's rate as its queue drained, and announced that whenever the link had no limit. The other lane was dropping audio, so it hurried its probing, and at once lifted the limit.
Each change is news, and news is sent without the usual spacing.

**Fix.** Each queue's measurement is announced once. A limit that is lifted after that stays lifted, until there is new evidence.

**Cost.** If a limit is lifted too soon, the link's senders must find it again.

**Test.** `two_senders_do_not_set_and_lift_one_limit_for_ever`, among the trunk's stories. It fails without the fix, and seed 807239 passes with it.
