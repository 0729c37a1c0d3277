# A killed `meshline fleet` left an empty secret, and a store's new address stopped every run

Status: mended

**Found by** a tester.

**How it showed.** New relays were given an empty `turn.secret`. Separately, once a store's name had another address in DNS, every run was refused.

**Cause.** Only a missing secret was made. Only relays' names kept their first address.

**Fix.** An empty secret is made again, and `hosts.applied` notes the stores' addresses too.

**Tests.** `a_secret_that_a_killed_run_left_empty_is_made_again` (fleet). No test changes DNS.
