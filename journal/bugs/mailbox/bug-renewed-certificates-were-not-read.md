# A cell's renewed certificates were not read

Status: mended

**Found by** a tester.

**How it showed.** Certificates were replaced in good time. After the first ones' expiry a store was restarted, and stayed out: "both of the other stores must be up".

**Cause.** Gates and proxies read their PEM files once.

**Fix.** They read them again at most once a second, and use them if they have changed and fit together (`tls.rs`). etcd does the same for its certificate, but not for its authority.

**Cost.** Three small reads a second for each connection, and a new connection at each renewal.

**Tests.** `renewed_certificates_are_used_without_a_restart` (mailbox), and the case `databases/store_tls.py renewed`.
