# One TURN user locked all new clients out of a server

Status: mended

**How it showed.** One socket allocated and released 4,000 times a second. 77 of 100 other users then got 508 from an empty server.

**Cause.** A freed port rests for at least 10 s, and nothing limited how fast a user freed them.

**Fix.** A user may start twice its quota of allocations in 16 s.

**Cost.** A user who makes over 8 allocations a second, after a burst of 128, gets 486.

**Test.** `a_user_that_releases_its_allocations_can_not_use_up_the_ports`, in `crates/core/turn/tests/stories/quotas.rs`.
