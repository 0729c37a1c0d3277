# A cold start under load can take two minutes

Status: mended

**Found by** [the check at peak load](../../experiments/checking-from-outside-at-peak-load.md), at `2cf4a198` and `f169e02a`.

**How it shows.** All three stores are killed under calls, and started again. The manual says that the cell serves 2.5 to 5 s later. But the guest was invited only 7.5, 7.6, 13, 15, 15 and once 111 s after the host had started etcd.
Nothing is acknowledged meanwhile. Media went on, and no mail was lost.

**Cause.** The host invites nobody until its etcd answers `GET /version` on the peer port (`starts_alone`, in `store/gate/hosting.rs`). etcd 3.7.5 accepted our own such requests, and left them unanswered, for as long as there was no invitation.
We guessed that it waited for a quorum, since most waits were multiples of its request timeout. That was wrong.
A dump of its goroutines showed the request finished, in Go's `abortPendingRead`. etcd's peer connections set a new deadline at each read, which undoes the one by which Go ends a background read.
So the answer was sent, but the connection closed seconds later. The gate read until the close, and gave up after one second. On one core that race is lost nearly every time.

**Fix.** The gate stops reading at the answer's `Content-Length`.

**Smallest case.** Stores and relays share one core, under `meshline load` with 50 calls a second. Kill the stores for 3 s. The guest started after 1 s, after 6 s, and not within 16 s.

**Tests.** `an_answer_counts_although_etcd_keeps_the_connection_open`, and `tests/outside/at_peak.py cores --store-fault 'kill all'`, which fails only if it takes a minute.
