# A hang-up while offline was forgotten, and the next run rang

Status: partly mended

**Found by** a tester.

**How it showed.** A party with a state file hung up before it had reached an edge, and ended `hung_up`. Run again to collect its mail, it was admitted, and sent.

**Cause.** `Outside::qualify` took that goodbye out of each checkpoint, [so that an expired token could not hang up](bug-an-expired-token-sends-in-its-second-run.md).

**Fix.** The checkpoint keeps it as said from outside, as it does messages. It counts once an edge lets a run in, and is dropped when the edges say that the token has expired. A run that ends `superseded` drops an unanswered hang-up too, or the same command would then hang up its successor's call. The library syncs the state before it reports an end as `hung_up`, `refused` or `superseded`.

**Cost.** A device that has ended `hung_up` while offline hangs up the call when it is run again, even if its party has gone on elsewhere (`restarts/saved_hang_up.py offline`). That sync, and a field in the state. 0.2.0 ignores it, and so forgets such a hang-up as before.

**Tests.** `a_hang_up_while_offline_holds_for_the_next_run` and `nor_does_a_replaced_devices_hang_up_count_…` (the caller's stories), and `restarts/hang_ups.py offline` and `ringing` among [the findings' cases](../../../tests/outside/findings/README.md).
