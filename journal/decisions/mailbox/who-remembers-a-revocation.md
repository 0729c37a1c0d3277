# Who remembers a revocation

## The problem

Only the stores knew which certificate a removed proxy had. So [a restore undid a revocation](../../bugs/security/bug-a-restore-undid-a-revocation.md): in three runs of three, all three stores answered the removed certificate.
The directory knows every removed relay, but not which were proxies, nor the serial numbers of certificates from before 0.3.0.

## The options

Only the last was built. The others were judged by reading.

| option | why not, or why |
|---|---|
| Revoke the derived serial number of every removed relay | It needs no memory. But an autoscaler removes a relay with each host. Each would restart all three stores, etcd reads the list at every handshake, and a tester saw notices stop fitting between 100,000 and 200,000 removals |
| The directory records removed proxies | It misses removals that were made before, and certificates made by hand. A relay of 0.3.0 also ends the directory's preamble at a table that it does not know |
| **Proxies remember what the cell has known** | It covers every kind of certificate, and needs no command. A new proxy learns from the stores, and new stores from any proxy |

## A trap

The first version had a proxy learn all that it read. The thief of a certificate can write notices, so he could have filled each honest proxy's beyond etcd's largest request, and no removal would have reached the stores again.
A proxy now learns at most 5,000 pairs from others. Those of the proxies that it has seen listed are always in its notice (`a_thiefs_notice_does_not_make_a_proxys_too_large_to_write`).

A proxy repeats who has which certificate, and not what is revoked. So what it revokes always follows from its own directory.

## The cost

A file `cell-N.certificates` beside each proxy's mark, one more read every 30 s, and two fields at the end of a notice, which 0.3.0 skips.
