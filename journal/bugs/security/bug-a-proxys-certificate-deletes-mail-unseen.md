# A proxy's certificate can delete acknowledged mail, and nobody is told

Status: open

**Found by** reading, and then shown on a real cell.

**How it shows.** A client of etcd deletes a call's ledger and its fragment. An honest proxy then answers the receiver just as if nothing had been sent.

**Cause.** Proxies keep the mailbox's rules themselves, and write etcd's keys directly. Every certificate of the cell may write any key, and none is ever revoked.

**Tried.** No fix was built. To let only stores delete would not do, since a proxy must write ledgers, and can overwrite one with an empty one.
The stores would have to check each write against the one before, or keep the rules themselves and close etcd to proxies.

**Meanwhile,** [replace the cell](../../../docs/operate/runbook.md#a-stolen-relay) of a stolen proxy, and take its waiting mail for lost.

**Test.** Expected to fail: `known_issue_a_proxys_access_deletes_acknowledged_mail_without_a_trace`.
