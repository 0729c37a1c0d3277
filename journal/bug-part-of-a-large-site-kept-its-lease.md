# Part of a large site kept its lease when it was cut off

Status: mended

**Found by** a tester.

**How it showed.** Two relays of a site of six were cut off together. They admitted a user after `deny` had said that they start no calls.

**Cause.** Neither was a gateway, so their leader went on advertising the link as up, and they counted every voter beyond it.

**Fix.** A link of a relay's own site is a way only while it hears one of its gateways. The same mistake was one hop on: a link of another site is a way only while that site has lost fewer relays than the link has gateways.

**Cost.** A relay does not count voters that it reaches only through a site that has lost four relays or so, though a way may exist.

**Tests.** `no_minority_of_a_fleet_with_large_sites_keeps_its_lease` (relay).
