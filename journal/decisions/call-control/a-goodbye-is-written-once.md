# A goodbye is written once, and edges tell of a denial

**The problem.** How a call had ended was worked out anew by each run, from what it happened to see. A second run [called a denial a hang-up](../../bugs/call-control/bug-a-second-run-forgets-a-denial.md) (4 of 4),
and [hid an acknowledgement](../../bugs/call-control/bug-a-second-run-hides-an-acknowledgement.md) (8 of 8). And the other party learned of a denial only from the denied party's goodbye.
If that app was dead or asleep, or the cell was down, it had only `interrupted` (3 of 3 each).

**The goodbye** has one `Cause`: hung up, hung up on, or refused. The first to be written wins, and the record's wins over a later run's own.
There is one amendment: a denial that cuts off a hang-up's last messages takes its place, or the other party would wait for them.

| to keep the other party's denial | |
|---|---|
| a new field in the state and the record | not needed |
| copy the refusal into one's own goodbye, as for a call that was never admitted | chosen. No format changes, and `61ee3f41` reads it |

| to keep an acknowledgement that came in time | |
|---|---|
| call a later run's record late only once it has taken another message | needs no field, but then hides the earlier messages' acknowledgements too |
| a late goodbye copies the receipt with which its party first ended (`ended_at`) | chosen. The largest record grew to 558 bytes, of 536, so it is left out if it does not fit. That only hides acknowledgements |

| to tell the other party | |
|---|---|
| each leg's state names its user, and the far edge looks that up | not built. It would survive the loss of the signal, and of the denied party's session, but every leg state and ticket would grow |
| the denied leg's edge sends one last leg state, as refused | chosen. The far edge passes it on as the status that `61ee3f41` already ends on. A page finds it in its status |

That signal is sent once, to the far edge and its standby. If it is lost, or the denied party has been gone for over 30 s, the other party learns of the denial from the goodbye, or ends as `lost`.

**Not built:** a read of the record after each receipt, in place of the one that leaves with the message. It would end [the last late acknowledgement](../../bugs/call-control/bug-settled-is-not-final.md),
which takes a replaced receiver that still runs, and a message that is held up. That message is delivered. Every acknowledgement would wait a round trip to the cell longer.
