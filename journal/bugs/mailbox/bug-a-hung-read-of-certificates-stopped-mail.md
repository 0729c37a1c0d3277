# A hung read of its certificate stopped a proxy's mail

Status: mended

**Found by** a tester. It came with [the fix for renewed certificates](bug-renewed-certificates-were-not-read.md), and was never released.

**How it showed.** Each `open` of the proxies' certificate took 20 s. No message was acknowledged, yet `meshline status` exited with 0.

**Cause.** `Current::get` read the PEM files under a lock, on the path of each request to etcd. The watch on the cell was held up too.

**Fix.** A thread reads the files. Requests take what it last made.

**Cost.** With TLS, one mostly sleeping thread for each of etcd's endpoints, and for each gate's settings.

**Tests.** `a_proxy_serves_while_a_read_of_its_certificate_hangs` (store), `a_renewal_counts_only_once_both_its_files_are_there` (mailbox), and the cases `databases/certificates.py hung` and `rekey`.
