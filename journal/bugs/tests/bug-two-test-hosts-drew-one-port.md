# Two hosts of a test drew the same port

Status: mended

**How it showed.** `a_relay_may_listen_elsewhere_than_it_advertises` failed once: `meshline fleet` said that a host was listed twice.

**Cause.** The tests' rig drew each port at random from 20,000, and drew 12396 twice.

**Fix.** Only the first is random, and the rest follow it. Meshline itself is unchanged.

**Test.** The same one, and the other fleet tests that use `ipv6()`.
