# A TURN client's address is sent its call for five minutes after it has left

Status: open

**Found by** a tester.

**How it showed.** A NAT gave the address to another user, whose Allocate got 437. It was sent every packet of the first call, until 299 s.

**Cause.** `deliver` (`turn/src/relaying.rs`) needs only a permission. `allocate` answers 437 and changes nothing, though another user has just proved the address to be its own.

**Still to try.** This is untried. Stop delivering when another login is shown at an allocation's address, until the owner makes a request. For a client of ICE, also stop when it is silent and its challenges go unanswered.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `stock/turn_wrong_party.py next-address`.
