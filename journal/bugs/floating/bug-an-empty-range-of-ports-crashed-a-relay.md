# Following the relay's own advice crashes it

Status: mended.

**Found by** a tester of the design of the stock clients' code, in 0.3.0. [The report](../../experiments/a-review-of-the-stock-clients-code.md) has the method.

`floating_ports.py remedy`. A running relay, on a host with `ip_local_port_range = 1024 65535`, is given a floating address. It logs "list them in net.ipv4.ip_local_reserved_ports". The operator does so, and the relay takes the address.
**The first Allocate there ends the process:** `panicked at crates/core/turn/src/ports.rs:92: cannot sample empty range`.

`AllCommons::new` reads the range once, when TURN starts, and keeps `(1, 0)`. `check_floating` reads it again every 5 s, and is content. I ran one relay. Siblings that were set up alike have the same empty range, so each heir should die in turn.
For the same reason, the manual's way to get more than 4,536 ports needs a restart, which it does not say.

Mend: read the range when a term begins, and refuse with 508 if it is empty.

**Fix.** Each term reads the kernel's ranges when it begins, so more reserved ports count from the next move. With no port an Allocate gets 508.

**Tests.** `every_free_port_is_found_and_an_empty_range_is_an_error`. Among [the findings' cases](../../../tests/outside/findings/README.md): `seams/floating_ports.py remedy`.
