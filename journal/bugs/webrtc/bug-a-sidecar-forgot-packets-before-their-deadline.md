# A sidecar forgot packets before their deadline

Status: mended

**Cause.** Its filter of copies remembered a packet for 400 to 800 ms, whatever the call's deadline. So under a longer one, a copy that the network made could be in time and reach the server twice. It was found by reading.

**Fix.** It remembers for the credential's deadline, as an edge does.

**Test.** `a_copy_is_known_for_as_long_as_the_calls_deadline`.
