# An admitted TURN call was refused as a new one

Status: mended

**Found by** a tester, on real processes, at `cc437d93`.


**How it showed.** One of a call's servers was paused or cut off for 12 s. If the link had filled meanwhile, or the other server was drained, the call stayed silent while each Refresh succeeded. So did one that was idle for a minute at a drained relay.

**Cause.** A server hung up after 10 s without the far one, and the client's next packet opened a new call. A drained edge sent every new caller away, though an allocation can't move.

**Fix.** Both rules are gone. An admitted call lasts while its own client uses it. After 3 s without the far server it sends hellos again, and a far end that had closed rejoins on this end's admission.
A drained relay still refuses new allocations, and takes the calls of those that it has.
Resuming with the ticket was not built: the reservation would have been released in between, and given to another call.

**Cost.** A call whose far server is gone for good keeps its reservation until a minute after its client stops sending, within that user's quota.

**What is left.** [What a call has released by disuse](bug-a-turn-call-asks-anew-for-what-it-released.md) is still asked for as new.

**Tests.** `crates/core/turn/tests/stories/overlay/readmission.rs`. The cases are `turn/turn_readmission.py` and the holds of `turn/drain_and_stock_calls.py`.
