# A pause in a handshake left a trunk that was never found dead

Status: mended

**Found by** a tester.

**How it showed.** A party that was stopped for 5 s between its hello and the welcome kept a dead standby, and lost its call at the next crash. A relay that was paused so never found its leader dead. A handshake over a round trip of 3 s did the same.

**Cause.** The whole wait was taken for the round trip. That was longer than a trunk remembers its datagrams, so no acknowledgement was ever overdue.

**Fix.** A handshake counts for a second at most.

**Tests.** `a_caller_that_was_paused_in_its_handshake_finds_the_trunk_dead` (trunk). Relays share that code.
