# A rejoin that etcd refused, and one lost disk, kept a cell down

Status: mended

**Found by** a tester.

**How it showed.** A tester restarted a store twice in a second, and then emptied another. That one's etcd exited with `error validating peerURLs` at every start.

**Cause.** etcd checks a change of membership when it applies it, so the log also holds those that it refused. The gate counted them, and named three members where etcd had two.

**Fix.** The gate skips what etcd skips: an identifier that is in use or was removed, an address that is in use, and a second learner. It can't ask etcd instead, since it chooses the guest while all three are stopped.

**Tests.** `a_learner_that_etcd_refuses_is_no_member` (mailbox).
