# A TURN client reached a relay's own ports at its private address

Status: mended

**Found by** a tester.

**How it showed.** With a `private` address in a public range, the relay's port 3478 answered requests that were relayed to it.

**Cause.** Only each relay's `address` counted as the fleet's own.

**Fix.** Its `private` and `ipv6` addresses are forbidden too.

**Tests.** `a_relays_private_address_is_not_reached_though_it_is_in_a_public_range` (turn).
