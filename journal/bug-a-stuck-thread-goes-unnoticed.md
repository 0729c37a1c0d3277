# A stuck lane or TURN worker left its relay half alive

Status: partly mended

**How it showed.** A TURN worker in an endless loop served nobody, while `/healthz` said `ok`. A stuck lane failed that check, but nothing ended the process.

**Cause.** The health check did not ask the workers, and only a panic ended a relay.

**Fix.** `/healthz` asks them too. Each thread counts its turns, and is woken once a second. If its count stands still for 15 of those wake-ups, the relay exits with 2. A pause of the whole process counts as one wake-up. At first a thread that was only starved was taken for stuck. So a wake-up at which the thread waits for a processor or for its memory counts only once it has had another 0.2 s of processor time.

**Cost.** An idle thread wakes once a second. A thread that spins on a starved host is noticed later, and one that waits for a disk for ever only fails `/healthz`.

**Test.** `crates/runtime/cli/tests/fleet/watchdog.rs`, which stops single threads with `ptrace`, and the test in `daemon/src/watchdog.rs`.

**What is left,** by reading. The watchdog allocates and logs, so a thread that is stuck while it holds the allocator's or the log's lock may stop it too.
The tests stop a thread only in its sleep, so none shows this. The cure, not tried, is a plain thread that does neither.
