# A crashed ephemeral host that returns with another site is refused

Status: mended

**Found by** a tester, on real processes. `cc437d93` has it too.

**How it showed.** `join --ephemeral` at the same address, with another site, said "listed already".

**Cause.** The registrar compared the address and the settings, but not the site.

**Fix.** Another site counts as a change too. The host gets a new key and name, and its old entry is taken out.

**Tests.** `an_ephemeral_host_returns_at_its_address_with_another_site` (fleet), and the case `operations/ephemeral_site.py site`.
