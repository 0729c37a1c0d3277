# The dashboard kept an old admin secret

Status: mended

**Found by** a tester, by reading.

**How it showed.** Once the relays had tokens from another secret, a running dashboard showed them as silent.

**Cause.** It read the file once.

**Fix.** It reads it for each request, and goes by the first secret while the file is unreadable.

**Limit.** Its visitors' password changes only at a restart, which the runbook now asks for.

**Tests.** `it_follows_the_admin_secret`.
