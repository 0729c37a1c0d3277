# A TURN client that had never met its peer reached the port's next owner

Status: mended

**Found by** a tester.

**How it showed.** A client bound an allocation that had just ended, and went on sending. The port's next owner, which had permitted that server's IP address for its own call, got the packets.

**Cause.** Until a pair had heard the far allocation, its hellos were good for any owner of the port.

**Fix** (`turn/src/overlay/hello.rs`). Such a hello states the pair's age, in tenths of a second, and a younger allocation ignores it.
An address is all that a client names, so one that first names a port after it has changed hands names the new owner.

**Cost.** A server of an earlier version understands only a pair's first hello. If it misses that, it joins when its own client names the address.

**Tests** (TURN stories). `nor_does_one_that_never_met_the_ports_last_owner`, `a_later_hello_still_reaches_the_allocation_that_was_named`.
