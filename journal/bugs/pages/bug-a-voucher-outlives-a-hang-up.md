# A voucher lets a call that has hung up be admitted again

Status: mended, unless an edge has yet to hear of the hang-up or all that knew of it have restarted

**Found by** a tester.

**How it showed.** A call's issuer was removed, and it hung up. 75 s later both parties started from copies of their state files, and were admitted. Their tokens should have been void.

**Cause.** [A voucher](../failover/bug-a-removed-issuers-call-is-lost.md) is good for five minutes, and `TicketSealer::honours` knows nothing of the hang-up. Its holder could also have kept the call up. A denial stops both.

**Fix.** An edge tells all of a caller's possible edges when the holder of such a token hangs up (`Ended`), and they remember that for as long as its vouchers last. They then refuse it as expired, unless its ticket is of a later date. It can still finish its hang-up and collect its mail.

**What is left.** An edge that has lost its disk and is not told again, or that the signal has yet to reach, still admits it, for five minutes at most. So does any edge if the caller's library is too old to [say that it had a goodbye](bug-a-lost-call-was-taken-for-a-hang-up.md). Refusing every lapsed ticket instead would need no memory, but would end honest calls that have given way or meet a wrong clock, so that was not built.

**Tests.** `a_voucher_does_not_bring_back_a_call_that_has_hung_up` (relay), and `media/revived_by_a_voucher.py` among [the findings' cases](../../../tests/outside/findings/README.md).

**Since `61ee3f41`.** A relay keeps those hang-ups in `directory.toml.hang-ups`, within 250 ms, and reads them before it serves. `nor_does_it_if_every_relay_has_restarted_since` and the case `revived_by_a_voucher.py restart` pass. `relays_that_have_also_lost_their_disks_take_it_for_five_minutes_at_most` bounds the rest.

**Since 0.2.0.** The signal was sent once, so an edge that was down or cut off never had it. It is now repeated each second until that edge answers (`EndNoted`), or the sender restarts (`nor_does_it_at_edges_that_were_down_when_the_call_hung_up`).
That costs one answer for each signal, and up to 256 repeats a second from a lane. A lane awaits 4,096 answers at most, and relays of 0.2.0 give none.

An edge that restarts may have lost its disk. So the edge that told it, or that it told, tells it again (`nor_does_it_at_edges_that_have_lost_their_disks_while_another_remembers`). That needs a trunk between the two, and the other must not have restarted too.
If every relay has lost its disk, no fix is possible: the caller then sends the same bytes as one whose call went on, and no relay holds anything else.

**Closed** as a true limit: [every copy is gone](../../decisions/testing/twelve-limits.md#every-copy-is-gone).
