# A flipped bit in a state file's key held up a join for 100 s

Status: mended

**Found by** a tester.

**How it showed.** A file of 1.8 MB held binary messages, and one bit of its key was flipped. `connect` took 100 s to say that it was damaged.

**Cause.** No record matched its checksum, so `last_record` looked for one at every byte, and hashed wherever four bytes made a length that fitted.

**Fix.** A record is written twice. If both copies have the same length and checksum, that length is trusted, and nothing is looked for inside them. The format is unchanged. Damage to a length or a checksum still costs the search of that one record.

**Tests.** `a_damaged_key_is_found_without_a_search_inside_each_record` (the library), and `restarts/state_key.py` among [the findings' cases](../../../tests/outside/findings/README.md).
