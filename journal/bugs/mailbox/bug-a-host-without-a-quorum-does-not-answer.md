# A cold start under load can take two minutes

Status: open

**Found by** [the check at peak load](../../experiments/checking-from-outside-at-peak-load.md), at `2cf4a198` and `f169e02a`.

**How it shows.** All three stores are killed under calls, and started again. The manual says that the cell serves 2.5 to 5 s later. But the guest was invited only 7.5, 7.6, 13, 15, 15 and once 111 s after the host had started etcd.
Nothing is acknowledged meanwhile. Media went on, and no mail was lost.

**Cause.** The host invites nobody until its etcd answers `GET /version` on the peer port (`starts_alone`, in `store/gate/hosting.rs`). etcd 3.7.5 accepted our own such requests, and left them unanswered, for as long as there was no invitation.
Why it does so was not traced. Most waits are multiples of about 7.4 s, so it may be held up by something that needs a quorum and times out.

**Smallest case.** Stores and relays share one core, under `meshline load` with 50 calls a second. Kill the stores for 3 s. The guest started after 1 s, after 6 s, and not within 16 s.

**Test.** `tests/outside/at_peak.py cores --store-fault 'kill all'`, which fails only if it takes a minute.
