# A party that restarts is not heard until its disk has synced

Status: open

**How it showed.** In [the check from outside](../../history/what-the-outside-check-broke.md#the-run-at-8b2e0c2) at `8b2e0c2`, three parties of two separate worlds restarted at about the same moment.
None printed `resumed` for over a second, and their calls were silent for 1.3 to 1.5 s. Their relays stalled for under 50 ms.
The disk was not measured then, so its part in those three is inferred. The same may have caused two earlier gaps of 1.1 s.

With 600 ms added to each sync of `connect`, `resumed` came after 1.25 s and the gap was 1.4 s, in two restarts of two. Without that it was 0.14 s. `84367a9` does the same.

**Cause.** `Call::join` writes the saved state to a new file, and syncs the file and its folder, before it opens its socket. A first join does so with its first checkpoint.
The earlier incarnation may have died before it synced that state, so messages must wait for this. Media need not.

**What a fix needs.** Media must start first, while nothing is sent or handed over that relies on the saved state. And `Call::join` could no longer report a disk that can't be written. None has been tried.

**Test.** `known_issue_a_party_that_restarts_is_not_heard_until_its_disk_has_synced`, in `crates/runtime/sdk/tests/slow_disk.rs`. With that write taken out, the party is heard.
