# systemd gave a relay up after five seconds

Status: mended

**Found by** a tester.

**How it showed.** A tester's relay had lost its directory, and its seeds started 15 s after it. It stayed down.

**Cause.** The unit restarts each second, and by default systemd allows five starts in ten.

**Fix.** `StartLimitIntervalSec=0`, in the store's unit too.

**Tests.** In `cli/tests/fleet/procedures.rs`: `systemd_never_gives_up_on_a_relay_or_a_store`, which only reads the units.
