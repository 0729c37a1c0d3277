# A hang-up while offline was forgotten, and the next run rang

Status: mended

**Found by** a tester.

**How it showed.** A party with a state file hung up before it had reached an edge, and ended `hung_up`. Run again to collect its mail, it was admitted, and sent.

**Cause.** `Outside::qualify` took that goodbye out of each checkpoint, [so that an expired token could not hang up](bug-an-expired-token-sends-in-its-second-run.md).

**Fix.** The checkpoint keeps it as said from outside, as it does messages. It counts once an edge lets a run in, and is dropped when the edges say that the token has expired. A run that ends `superseded` drops an unanswered hang-up too, or the same command would then hang up its successor's call. The library syncs the state before it reports an end as `hung_up`, `refused` or `superseded`.

**What that broke.** A tester's device ended `hung_up` while offline, and its party went on from another. Run again, the first device ended that call.
Now a run that inherits a hang-up which nobody has heard is no fresh start. If the record names a run that began after the one that hung up, it ends `superseded` and drops the hang-up (`Control::review_hang_up`).

**Cost.** That sync, and two fields in the state. If the device that hung up had never written the record, [a relay must show](bug-a-fast-clock-lets-an-old-device-hang-up.md) which run was the later.
If the later run is gone too, it takes one more run to collect the mail.

**A hang-up that was repeated** in the new run was dropped with the inherited one, so a party could not settle though all was well (history 47010693). It now counts if a relay shows that the later run has been silent for 2.5 s (`a_hang_up_that_is_repeated_in_a_new_run_…`).
At first it always counted. But the end of input hangs `connect` up, so a command that was run again only to collect ended the live call, as a tester showed (`endings/runs.py collect`).

**Tests.** `a_hang_up_while_offline_holds_for_the_next_run` and `nor_does_a_replaced_devices_hang_up_count_…` with the two after it (the caller's stories), and `restarts/saved_hang_up.py`, `restarts/hang_ups.py offline` and `ringing` among [the findings' cases](../../../tests/outside/findings/README.md).

**Closed** as a true limit: [two runs with no witness](../../decisions/testing/twelve-limits.md#two-runs-with-no-witness).
