# The `ice` fuzz target stopped on a false alarm

Status: mended

**How it showed.** It failed within its first few inputs, with "a packet came late".

**Cause.** The attacker sent its own call's old packet again, from its own address, and its own other party was judged. No relay can tell such a packet from a new one, and a caller may spoil its own call.

**Fix.** Only the other call's parties are judged, as strictly as before.

**Cost.** The attacker's own parties are no longer checked.

**Test.** `tests/fuzz/corpus/ice/own-packet-replayed`, which `cargo test` replays.
