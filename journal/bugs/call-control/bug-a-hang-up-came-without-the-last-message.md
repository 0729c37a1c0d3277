# `peer_hung_up` came without the party's last message

Status: mended

**Found by** a tester.

**How it showed.** While B was offline, A resumed, sent "bye" and hung up. B had `peer_hung_up`, which says that every message has come, and no "bye".

**Cause.** A resumed party's new messages wait for word from the other, and a hang-up gives them up. The goodbye was then written as if they had never been. So was that of an old state, and that of a run without state behind messages that had found no space.

**Fix.** A goodbye names the last message that the app sent (`control/farewell.rs`), and later runs copy that. The receiver gives the event in one place, `Incoming::read_goodbye`, and only if it has had that message. Otherwise it ends just as soon, as `peer_hung_up`, without the event.

**An attempt that fell short.** At first only the goodbye named it. Five random histories in 1,500 then had a goodbye that reached only the other party, and was repeated by a run that knew of no message. So an answer now names that message too.

**Cost.** Up to 25 bytes in a goodbye. The messages are still given up, and counted as `unacknowledged`: to wait would hold up every such hang-up for a party that may never return. A receiver of 0.2.0 still gives the event.

**Tests.** `a_hang_up_does_not_wait_behind_messages_…`, `a_run_without_state_does_not_hide_…` and the histories' `judge_ending` (the caller's stories), and `restarts/hang_ups.py dropped` among [the findings' cases](../../../tests/outside/findings/README.md).
