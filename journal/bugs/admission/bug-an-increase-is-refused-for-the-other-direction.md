# An increase is refused because the other direction is full

Status: mended

**Found by** a tester.

**How it showed.** A call had just been refused at the same edge for the way back. An increase on the nearly empty way out was refused 5 times of 5.

**Cause.** `on_own_way` (`routing/src/request.rs`) names a full link in the requester's direction, and `Shortages::note` caches it so for every call. By the code, a stranded call's video is shed for it too.

**Fix.** The cache keeps the rates of both directions of a refused request. It answers only for a request that asks for as much in each.

**Tests.** `an_increase_is_granted_although_calls_are_refused_for_the_other_direction` (relay), and `relays/increases.py other-way`.
