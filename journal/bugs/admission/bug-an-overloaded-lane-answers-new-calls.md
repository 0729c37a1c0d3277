# An overloaded lane suspends admitted calls to answer new ones

Status: mended.

**Found by** the simulator's test at twice the work, when lanes began to keep [more slack](../../decisions/admission/slack-by-default.md#two-tests-that-assumed-the-old-limit).

**How it showed.** A full relay of WebRTC calls was left half the time that they use, while refused callers dialled again. It kept 30 to 36% of its calls usable, and the bar is 35%. With no redials it kept 43%, as 0.3.0 does.

**Cause.** The lane went on verifying, answering and challenging the checks of calls that it would refuse. Behind a backlog of 200 ms each new party sent many, and its echoes were too old to count.
Checks rose from 50 to 400 a second, and the suspended share from 53 to 66%.

**Fix.** While a lane suspends calls, it drops a check before verifying it if its address is unknown and its party has no ticket. A party that flees another relay has one, since it has checked this relay all along.
Three seeds keep 42 to 44% usable. TURN does the same for a client whose user has no call at the relay. It drops Allocate requests while the lane sheds anything.

[A rush of browsers](bug-a-rush-of-browsers-silenced-calls.md) has a rule of its own, which acts sooner but only on a party with no session. This one also stops a party that dials again.

**What it costs.** Such a party is not refused meanwhile. It goes on checking, and connects by another relay or once there is time.

**Tests.** `at_twice_the_work_whole_calls_give_way_and_the_rest_stay_usable` has the default policy again. `a_new_partys_checks_are_dropped_unread_and_not_those_of_a_call` is TURN's.
