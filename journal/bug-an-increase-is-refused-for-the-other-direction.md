# An increase is refused because the other direction is full

Status: open

**Found by** a tester.

**How it showed.** A call had just been refused at the same edge for the way back. An increase on the nearly empty way out was refused 5 times of 5.

**Cause.** `on_own_way` (`routing/src/request.rs`) names a full link in the requester's direction, and `Shortages::note` caches it so for every call. By the code, a stranded call's video is shed for it too.

**Still to try.** This is untried. Cache the true direction with its rate, and have a new call check both.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `relays/increases.py other-way`.
