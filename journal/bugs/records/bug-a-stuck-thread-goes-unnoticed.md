# A stuck lane or TURN worker left its relay half alive

Status: mended

**How it showed.** A TURN worker in an endless loop served nobody, while `/healthz` said `ok`. A stuck lane failed that check, but nothing ended the process.

**Cause.** The health check did not ask the workers, and only a panic ended a relay.

**Fix.** `/healthz` asks them too. Each thread counts its turns, and is woken once a second. If its count stands still for 15 of those wake-ups, the relay exits with 2. A pause of the whole process counts as one wake-up. At first a thread that was only starved was taken for stuck. So a wake-up at which the thread waits for a processor or for its memory counts only once it has had another 0.2 s of processor time.

The watchdog at first ran on the main thread, where it allocated and logged, so a lock that the stuck thread held could stop it too. Now it is a plain thread that does neither.
It gives the main thread 3 s to log the fault and exit, and then calls `_exit`.

**Cost.** One sleeping thread for each lane and worker. An idle thread wakes once a second. A thread that spins on a starved host is noticed later, and one that waits for a disk for ever only fails `/healthz`.

**Test.** `crates/runtime/cli/tests/fleet/watchdog.rs`, which stops single threads with `ptrace` (in one test the main thread too, as a lock would), and the test in `daemon/src/watchdog.rs`.
