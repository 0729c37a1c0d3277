# A crashed ephemeral host that returns with another site is refused

Status: open

**Found by** a tester, on real processes. `cc437d93` has it too.

**How it shows.** `join --ephemeral` at the same address, with another site, says "listed already".

**Cause.** The registrar compares the address and the settings, but not the site.

**Tried.** Nothing.

**Test.** Expected to fail: `operations/ephemeral_site.py site`.
